#include "core/log/meeting_end.h"

#include <utility>

namespace lanternhall::control {

void MeetingEnd::review_isolation() {
  using enum Isolation::Finding;
  const bool had_company = replica_.isolation.has_kept_company();
  const Isolation::Finding finding = replica_.isolation.review([this] {
    const Ledger& ledger = replica_.ledger();
    return ledger.in_session() && ledger.present(replica_.run()) &&
           farewells_.have_all_others_gone();
  });
  if (finding == kNothing || role_.is_stopped()) return;
  if (finding == kSlept || (finding == kBegan && replica_.attendance.has_attended()))
    replica_.context.driver.notify(MicrophoneMuted{});
  // A winner that has yet to host may be uploading a reopened log. If it already had no meeting
  // when it was elected, it has lost none since.
  const bool had_no_meeting =
      finding == kContinuing || (finding == kBegan && !replica_.attendance.has_attended());
  const bool has_led = role_.leader() != nullptr && (replica_.host.is_self() || !had_no_meeting);
  if (has_led) role_.step_down();
  // After a break, what the keeper last said is out of date, so the connection is closed. But a
  // peer that was only busy with a long read keeps it.
  const keeper::Client* client = replica_.keeper.client();
  const bool was_away = finding == kSlept || (client && !client->in_touch());
  if (has_led || (had_company && was_away)) replica_.keeper.close();
  if (finding != kAlone) on_left_over();
}

// The ledger does not list a run that came back in an outage.
bool MeetingEnd::is_left_over() const {
  const Device* own = replica_.ledger().device(replica_.id());
  return own && replica_.ledger().is_left_over({replica_.id(), own->boot}) &&
         (own->boot == replica_.run().boot || replica_.attendance.has_reentered());
}

void MeetingEnd::follow_ledger() {
  const std::optional<Rejoin>& rejoin = joiner_.rejoin();
  if (!is_left_over()) {
    if (rejoin) joiner_.set_rejoin({});
  } else if (!rejoin || rejoin->ended != replica_.ledger().meeting_ended()) {
    on_left_over();
  }
}

// Called when this run's meeting is over. None of its lines may go into the next meeting. If it was
// awake and on the roster until the meeting timed out, its waiting orders still count, as stored
// ones do. If it also kept hearing others, an outsider has only split the meeting in two, and its
// devices stay on.
void MeetingEnd::on_left_over() {
  const Ledger& ledger = replica_.ledger();
  if (role_.is_stopped() || replica_.attendance.is_leaving() || !is_left_over()) return;
  Rejoin rejoin = joiner_.rejoin().value_or(Rejoin{
      .stayed = true, .lines = replica_.caught_up() ? ledger.device(replica_.id())->lines : 0});
  // Once only, since the join that names this end may be stored already, and later requests with
  // it.
  if (std::exchange(rejoin.ended, ledger.meeting_ended()) != ledger.meeting_ended())
    outbox_.requests().give_up_for_next_meeting(rejoin);
  const bool has_company = replica_.isolation.has_kept_company();
  rejoin.stayed &= ledger.roster().find(replica_.id()) && ledger.owes_goodbye(replica_.id()) &&
                   (has_company || replica_.isolation.woke_at() == kLongAgo);
  if (!rejoin.stayed || !has_company) {
    replica_.context.driver.notify(MicrophoneMuted{});
    switched_off_at_ = replica_.now();
  }
  joiner_.set_rejoin(rejoin);
}

// Whether the member joined a later meeting than this peer's. Members who slept and woke together
// may have gone on talking, and a new child would be sent the last moment of that.
bool MeetingEnd::comes_after_own_meeting(MemberId member) const {
  constexpr Duration kMediaLingersFor = 600ms;  // sound stays playable for 400 ms of that
  const Device* device = replica_.ledger().device(member);
  // After so long with no host, this peer cannot know that a newcomer has not come to a later
  // meeting.
  if (!device)
    return !replica_.isolation.has_kept_company() ||
           replica_.host.age() > keeper::kMeetingEndsAfter;
  return replica_.now() - kMediaLingersFor < switched_off_at_ &&
         device->reads_after >= replica_.ledger().meeting_ended();
}

}  // namespace lanternhall::control
