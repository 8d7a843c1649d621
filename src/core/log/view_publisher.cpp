#include "core/log/view_publisher.h"

namespace lanternhall::control {

// A root can check that a speaker knows of its last mute only if that run has joined.
bool ViewPublisher::may_send() const {
  return replica_.caught_up() ||
         (reentry_.may_speak() &&
          replica_.ledger().last_mute(replica_.id()) <= replica_.held_at_start.position);
}

void ViewPublisher::write_view(CallView& view) const {
  view.incarnation = replica_.attendance.incarnation();
  view.run_number = replica_.attendance.run_number(replica_.run().boot);
  view.generations_after = replica_.attendance.generations_after();
  view.may_send = may_send() && !replica_.freshness.is_in_doubt();
  view.waits = guests_.waits() && !replica_.caught_up();
  view.own_intent = replica_.attendance.own_intent();
  view.dismissed_until = replica_.attendance.dismissed_until();
  view.unmuted_at = unmutes_.own();
  view.chat_waits_since = outbox_.requests().chat_waits_since();
  view.transfer_done = transfers_.last_done();

  const KnownHost& host = replica_.host;
  view.host = host.id();
  view.likely_host = view.incarnation == 0 ? joiner_.likely_leader() : view.host;
  view.term = host.term();
  view.hosting = host.is_self();
  view.host_is_changing = replica_.store.term() > host.term();
  view.succession.assign(host.succession().begin(), host.succession().end());
  view.hosted_at = host.able_at();
  view.host_root = host.root();
  view.current_at = host.current_at();
  view.minority_since = host.minority_since();
  view.complete_at =
      std::max(replica_.freshness.complete_at(), outbox_.unsaved_orders().complete_at());

  view.last_position = replica_.store.last();
  view.applied_position = replica_.ledger().applied();
  view.ledger = &replica_.ledger();
  view.shows_roster = role_.shows_roster();
  view.silenced_ahead = outbox_.waiting_orders().silenced();
  view.speech_ahead = outbox_.waiting_orders().speech();
  view.speech_limited_ahead_by = outbox_.waiting_orders().speech_limited_by();
  view.sharing_ahead = outbox_.waiting_orders().sharing();
  event_push_.add_muted_to(view.silenced_ahead);
}

}  // namespace lanternhall::control
