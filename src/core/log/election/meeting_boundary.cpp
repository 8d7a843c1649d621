#include "core/log/election/meeting_boundary.h"

namespace lanternhall::control {
namespace {

constexpr Duration kOutageAfter = 2s;
// After an outage, members who have gone on meeting reach the keeper within this time. A longer
// wait could take recovery past its limit of 6 s.
constexpr Duration kMembersReturnWithin = 4500ms;
// On average, since a peer with no answer calls again about once a second.
constexpr Duration kEndIsNoticedAfter = 500ms;
constexpr Duration kHostReturnsWithin = 2s;  // it calls again each second while it has no answer
constexpr Duration kLongestOutage = 1h;      // so that the first to come next week does not wait

// Everyone else on the roster has said goodbye.
bool is_alone(const Ledger& ledger, MemberId self) {
  return std::ranges::all_of(ledger.roster().members(), [&](const Member& one) {
    return one.id == self || ledger.has_said_goodbye(one.id);
  });
}

bool awaits_people(const Ledger& ledger) {
  return std::ranges::any_of(ledger.roster().members(), [&](const Member& one) {
    return !one.is_service && !ledger.has_said_goodbye(one.id);
  });
}

}  // namespace

void MeetingBoundary::review() {
  const keeper::Client* client = replica_.keeper.client();
  const Time now = replica_.now();
  if (unanswered_since_ < now - kOutageAfter) outage_ended_at_ = now;
  if (client && client->in_touch()) first_answered_at_ = std::min(first_answered_at_, now);
  unanswered_since_ = client && !client->in_touch() ? std::min(unanswered_since_, now) : kNever;

  // The keeper tells nothing about hosts to a peer that it shuts out.
  const keeper::AccessStatus status =
      client ? client->view().status : keeper::AccessStatus::kUnknown;
  const bool has_answer =
      status == keeper::AccessStatus::kNoRecord || status >= keeper::AccessStatus::kInDoubt;
  const bool hears_host = replica_.host.age() < kHostIsGoneAfter;
  if (hears_host || (has_answer && client->view().end != keepers_end_)) {
    has_answer_ = is_dormant_ = false;
    meeting_silence_ = {};
  }
  if (hears_host || !has_answer) return;
  const keeper::View& view = client->view();
  keepers_end_ = view.end;
  has_answer_ = true;
  meeting_silence_ = std::max(meeting_silence_, view.meeting_silence);
  // A server that has lost a part of the log may also have lost its record of later hosts.
  is_dormant_ = status == keeper::AccessStatus::kAdmitted && (is_dormant_ || view.is_dormant);
}

// A sleeping peer is not polled, and must not take its sleep for an outage that has gone on all
// that time.
void MeetingBoundary::on_woken() {
  if (unanswered_since_ != kNever) unanswered_since_ = outage_ended_at_ = replica_.now();
}

// A host may have logged this run's join, and been replaced before it could say so.
bool MeetingBoundary::has_stayed(const Ledger& ledger) const {
  const Isolation& isolation = replica_.isolation;
  if (replica_.attendance.has_joined()) return isolation.has_kept_company();
  return isolation.has_kept_company(Isolation::Witness::kRestartedPerson) ||
         (ledger.present(replica_.run()) && isolation.found_at() == kLongAgo);
}

// Those who chatted may have gone while this peer was cut off, or while it was restarting. After 30
// s with no host, the chat is withheld whatever the reason.
bool MeetingBoundary::vouches_for_backlog(const Ledger& ledger) const {
  const Isolation& isolation = replica_.isolation;
  return !isolation.waits_alone() && !isolation.has_missed_others() &&
         (ledger.present(replica_.run()) ||
          isolation.has_kept_company(Isolation::Witness::kPerson));
}

// A member that restarts within 30 s has never left the roster, and that is how a page reloads. Its
// meeting goes on if the keeper has timed the break, and its folder shows no goodbye.
bool MeetingBoundary::has_restarted_in_time(const Ledger& ledger) const {
  return has_answer_ && !is_vacant() && replica_.store.was_in_meeting() &&
         ledger.roster().find(replica_.id()) && replica_.isolation.found_at() == kLongAgo;
}

// Anyone who has joined since may have held another meeting, or gone on with that one.
bool MeetingBoundary::have_all_left(const Ledger& ledger) const {
  const Position left_at = replica_.store.all_left_at();
  return left_at != 0 && std::ranges::all_of(ledger.devices(), [&](const auto& each) {
           return each.second.incarnation <= left_at;
         });
}

Boundary MeetingBoundary::decide(bool backer_has_stayed, bool holds_orders) {
  review();
  const Ledger& ledger = replica_.whole_ledger();
  if (ledger.devices().empty()) return Boundary::kNone;
  const bool goes_on = backer_has_stayed || has_stayed(ledger);
  const keeper::Client* client = replica_.keeper.client();
  const bool had_only_services = ledger.keeps_orders_for_the_absent() && client &&
                                 client->view().is_long_vacant &&
                                 client->view().end.position == ledger.applied();
  if (have_all_left(ledger) || (!goes_on && (is_dormant_ || had_only_services)))
    return Boundary::kOrders;
  if (!ledger.in_session()) return Boundary::kMeeting;
  // If this run is left over from an earlier meeting, the company that it has kept says nothing
  // about the current one.
  if (!goes_on) return decide_unsure(ledger, holds_orders);
  const bool is_vouched_for = backer_has_stayed || vouches_for_backlog(ledger);
  return is_vouched_for && !ledger.is_left_over(replica_.run()) ? Boundary::kNone
                                                                : Boundary::kBacklog;
}

// The log's last meeting is in session, and this peer has not been with it throughout.
Boundary MeetingBoundary::decide_unsure(const Ledger& ledger, bool holds_orders) const {
  // It has heard nobody for long, but has been awake, and that meeting is still its own.
  if (holds_orders && replica_.isolation.woke_at() == kLongAgo && ledger.present(replica_.run()))
    return Boundary::kBacklog;
  const keeper::Client* client = replica_.keeper.client();
  const Duration silence = std::max(meeting_silence_, client ? client->vacancy() : Duration{});
  // Everyone on the roster may have left since, in entries that the keeper has lost.
  if (client && client->view().status == keeper::AccessStatus::kForgotten)
    return Boundary::kMeeting;
  if (replica_.is_service() && silence < kLongestOutage && awaits_people(ledger))
    return Boundary::kBacklog;
  // Voters elect without the keeper, and none of them has had a host for 30 s.
  const bool voters_were_away = !replica_.store.is_kept() && replica_.attendance.has_joined();
  if (silence >= keeper::kMeetingEndsAfter || voters_were_away) return Boundary::kMeeting;
  // Anyone else on the roster may have ended the meeting during the restart, by an order that was
  // never stored, or may have closed its tab at the same moment.
  if (has_restarted_in_time(ledger))
    return ledger.roster().members().size() == 1 ? Boundary::kNone : Boundary::kBacklog;
  const bool all_have_gone =
      is_alone(ledger, replica_.id()) &&
      (!ledger.roster().find(replica_.id()) || ledger.has_said_goodbye(replica_.id()));
  return all_have_gone ? Boundary::kMeeting : Boundary::kBacklog;
}

// Servers cannot tell that their own network was down until just now. So a run that was not in the
// meeting gives those who were a moment to reach them first.
Time MeetingBoundary::last_host_awaited_until() {
  const keeper::View& view = replica_.keeper.open().view();
  if (view.is_closed || view.meeting_silence >= kLongestOutage) return kLongAgo;
  const Ledger& ledger = replica_.whole_ledger();
  const bool is_vacant = view.meeting_silence >= keeper::kMeetingEndsAfter;
  const bool is_current = replica_.store.last() >= view.end.position || !is_vacant;
  const bool is_listed = is_current && ledger.roster().find(replica_.id());
  const bool was_last_host = view.host.member == replica_.id();
  // A former member also waits if it would end the meeting of others, who may have gone on without
  // it.
  const bool ends_a_meeting = is_vacant && !has_stayed(ledger) && !is_alone(ledger, replica_.id());
  if ((is_listed || was_last_host) && !ends_a_meeting) return kLongAgo;
  return std::min(first_answered_at_, replica_.now()) + kHostReturnsWithin;
}

Time MeetingBoundary::members_awaited_until() {
  if (replica_.isolation.has_kept_company()) return kLongAgo;
  const keeper::View& view = replica_.keeper.open().view();
  const Ledger ledger =
      replica_.store.last() == 0 ? replica_.ledger_of_reading() : replica_.whole_ledger();
  if (has_stayed(ledger) || has_restarted_in_time(ledger)) return kLongAgo;
  const auto is_other = [this](const Member& member) { return member.id != replica_.id(); };
  if (ledger.applied() >= view.end.position &&
      (!ledger.in_session() || std::ranges::none_of(ledger.roster().members(), is_other)))
    return kLongAgo;
  const bool has_restarted = view.uptime < 2 * kMembersReturnWithin;
  // A lone server holds all ballots for a while after it starts, and prefers those of members who
  // stayed, so no further wait is needed.
  if (has_restarted && view.servers == 1) return kLongAgo;
  const Time back =
      has_restarted ? replica_.now() - view.uptime : outage_ended_at_ - kEndIsNoticedAfter;
  return std::max(back, replica_.isolation.woke_at()) + kMembersReturnWithin;
}

bool MeetingBoundary::has_read_as_stranger() {
  const KeeperLink::Reading& reading = replica_.keeper.reading();
  const auto is_own_join = [this](const keeper::Entry& read) {
    const std::optional<Entry> entry = decode(read.body);
    return entry && entry->kind == EntryKind::kJoin && entry->author.member == replica_.id();
  };
  return !replica_.whole_ledger().device(replica_.id()) &&
         !(reading.snapshot && replica_.ledger_of_reading().device(replica_.id())) &&
         std::ranges::none_of(reading.entries, is_own_join);
}

void MeetingBoundary::skip_earlier_events(Position committed) {
  const Ledger& whole = replica_.whole_ledger();
  if (whole.devices().empty() || whole.device(replica_.id())) return;
  LogStore& store = replica_.store;
  Ledger ledger = replica_.ledger();
  while (ledger.applied() < std::min(committed, store.last()))
    ledger.apply(store.entry_at(ledger.applied() + 1));
  const StoredSnapshot snapshot = ledger.snapshot(store.term_at(ledger.applied()));
  if (snapshot.covers > store.base() && replica_.restore(snapshot)) store.start_from(snapshot);
}

}  // namespace lanternhall::control
