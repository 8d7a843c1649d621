#include "core/log/replica/freshness.h"

#include "core/log/replica/replica.h"

namespace lanternhall::control {

void Freshness::on_woken() {
  woke_at_ = replica_.now();
  unserved_since_ = kNever;
  begin_doubt();
}

void Freshness::begin_doubt() {
  doubted_since_ = replica_.now();
  company_since_ = kNever;
  is_out_of_touch_ = true;
}

// Where members are the council, chat cannot be deleted.
void Freshness::note_unheard_moderators() {
  if (!replica_.store.is_kept()) return;
  // An owner moderates from the moment that it first joins. Until then it has no id here.
  if (replica_.ledger().deed() && replica_.ledger().owner() == kNobody)
    unheard_moderators_.insert(kNobody);
  for (const auto& [id, device] : replica_.ledger().devices()) {
    if (id == replica_.id() || !device.is_appointed()) continue;
    const Contact* contact = replica_.transport.find(id);
    if (!contact || contact->last_heard <= replica_.now() - kHostIsGoneAfter)
      unheard_moderators_.insert(id);
  }
}

void Freshness::on_host_word(Position commit, Time as_of) {
  if (replica_.ledger().applied() < awaited_.commit) return;
  complete_at_ = complete_at();
  awaited_ = {commit, as_of};
}

void Freshness::review(bool is_meeting, Alarm& alarm) {
  const Time now = replica_.now();
  const bool is_unserved = replica_.keeper.client() && !is_served_by_keeper();
  unserved_since_ = is_unserved ? std::min(unserved_since_, now) : kNever;
  if (now - replica_.host.current_at() < kHostIsGoneAfter || !replica_.attendance.has_attended()) {
    doubted_since_ = company_since_ = kNever;
    is_out_of_touch_ = false;
    return unheard_moderators_.clear();
  }
  const Time heard_at = replica_.transport.anyone_heard_at();
  if (heard_at <= now - kHostIsGoneAfter) begin_doubt();
  note_unheard_moderators();
  if (!is_in_doubt() && is_served_by_keeper() && !is_behind_keeper()) {
    is_out_of_touch_ = false;
    unheard_moderators_.clear();
  }
  // What a peer hears just after it wakes may have waited in its socket since before its sleep.
  if (heard_at <= std::max(doubted_since_, replica_.context.thawed_at)) return;
  if (company_since_ == kNever) {
    company_since_ = unserved_since_ = now;
    replica_.keeper.open().refresh();
  }
  // This peer's meeting may have ended, and the keeper is about to elect a host that will say so.
  if (!is_meeting && replica_.store.is_kept() && is_served_by_keeper() && !keeper_hears_host())
    company_since_ = now;
  // By that time, a host or the keeper's log will have told this peer what it has missed.
  const bool awaits_more = !lacks_keeper() && (is_behind_keeper() || !is_meeting);
  const Time due = company_since_ + (awaits_more ? kHostIsGoneAfter : kServersAnswerWithin);
  if (now < due) return alarm.no_later_than(due);
  doubted_since_ = company_since_ = kNever;
}

Time Freshness::complete_at() const {
  if (replica_.host.is_self()) return replica_.host.able_at();
  const bool reached = replica_.ledger().applied() >= awaited_.commit;
  return std::max(complete_at_, reached ? awaited_.as_of : kLongAgo);
}

bool Freshness::has_slept() const { return replica_.host.current_at() < woke_at_; }

bool Freshness::is_served_by_keeper() const {
  const keeper::Client* client = replica_.keeper.client();
  return client && client->in_touch() && client->view().status == keeper::AccessStatus::kAdmitted;
}

bool Freshness::is_behind_keeper() const {
  const Position held =
      replica_.attendance.has_joined() ? replica_.ledger().applied() : replica_.store.last();
  return is_served_by_keeper() && held > 0 && held < replica_.keeper.client()->view().kept;
}

bool Freshness::keeper_hears_host() const {
  return is_served_by_keeper() && replica_.keeper.client()->view().host_silence < kHostIsGoneAfter;
}

bool Freshness::lacks_keeper() const {
  return unserved_since_ <= replica_.now() - kServersAnswerWithin;
}

bool Freshness::is_uninformed() const {
  const keeper::Client* client = replica_.keeper.client();
  // A keeper with a new key knows nothing of the door, and the members must find each other to
  // reopen the call.
  const bool answers = client && (client->in_touch() || client->view().other_keeper);
  return (is_out_of_touch_ || !replica_.attendance.has_joined()) && !answers;
}

Time Freshness::door_known_at() const {
  const LogStore& store = replica_.store;
  if (replica_.attendance.has_joined()) return replica_.host.current_at();
  // A new call has no door yet, and voters must find each other before any can learn more.
  const bool founds = replica_.context.config.creates_call && replica_.settled() == 0;
  if (founds || (store.last() > 0 && !store.is_kept())) return replica_.now();
  const keeper::Client* client = replica_.keeper.client();
  const bool has_answer = client && client->view().status != keeper::AccessStatus::kUnknown;
  // With a host in the call, the rendezvous shows where the members are.
  const bool is_sure = has_answer && (!is_behind_keeper() || keeper_hears_host());
  return is_sure ? replica_.now() : replica_.host.current_at();
}

}  // namespace lanternhall::control
