// The part of KeeperElection that decides whether its winner begins a new meeting.

#include "core/log/election/keeper_election.h"

namespace lanternhall::control {
namespace {

using keeper::kMeetingEndsAfter;

// After an outage, those who have gone on meeting reach the keeper by then. With more,
// recovery could pass its 6 s.
constexpr Duration kMembersReturnWithin = 4500ms;
constexpr Duration kHostReturnsWithin = 2s;  // it calls its servers about once a second
constexpr Duration kLongestOutage = 1h;      // so that the first to come next week does not wait

}  // namespace

// Servers cannot tell that their own network was down, as it may have been until this run came.
bool KeeperElection::awaits_last_host(Alarm& alarm) {
  keeper::Client& client = replica_.keeper.open();
  const keeper::View& view = client.view();
  const Time turn = std::min(first_answered_at_, replica_.now()) + kHostReturnsWithin;
  const bool is_listed = replica_.store.last() >= view.end.position &&
                         replica_.whole_ledger().roster().find(replica_.id());
  if (replica_.now() >= turn || view.is_closed || view.host_silence < kMeetingEndsAfter - 1s ||
      view.host_silence >= kLongestOutage || is_listed)
    return false;
  client.refresh();
  alarm.no_later_than(next_try_ = std::min(turn, replica_.now() + kBetweenBallots / 2));
  return true;
}

// It may not be polled for a while, and would then take its sleep for an outage that had gone on.
void KeeperElection::on_woken() {
  woke_at_ = replica_.now();
  if (unanswered_since_ != kNever) unanswered_since_ = outage_ended_at_ = woke_at_;
}

void KeeperElection::note_outage() {
  const keeper::Client* client = replica_.keeper.client();
  const Time now = replica_.now();
  if (unanswered_since_ < now - kOwnKeeperWithin) outage_ended_at_ = now;
  if (client && client->in_touch()) first_answered_at_ = std::min(first_answered_at_, now);
  unanswered_since_ = client && !client->in_touch() ? std::min(unanswered_since_, now) : kNever;
}

// A keeper that has lost the call has lost its latest word of a host too.
bool KeeperElection::had_host_lately() const {
  const auto is_late = [&](Duration date) {
    return date != Duration{} &&
           std::chrono::abs(replica_.wall_clock() - date) < keeper::kMeetingEndsAfter;
  };
  if (is_late(replica_.store.hosted_at())) return true;
  for (Position at = replica_.store.last(); at > replica_.store.base(); --at) {
    const Duration date = static_cast<int64_t>(replica_.store.entry_at(at).time_ms) * 1ms;
    if (date != Duration{}) return is_late(date);
  }
  return false;
}

bool KeeperElection::finds_meeting_over() const {
  const Gathering* gathering = reopening_.gathering();
  const auto is_meeting = [](const auto& answer) { return answer.second.is_meeting; };
  if (gathering && std::ranges::any_of(gathering->answers(), is_meeting)) return false;
  // Those who are not here may all have left since, in entries that are lost.
  const auto is_here = [&](const Member& member) {
    return member.id == replica_.id() || gathering->answers().contains(member.id);
  };
  if (gathering && !replica_.attendance.has_attended() && had_host_lately() &&
      std::ranges::any_of(replica_.whole_ledger().roster().members(), is_here))
    return false;
  const keeper::Client& client = *replica_.keeper.client();
  return solitude_.finds_meeting_over(
      replica_.attendance.has_joined() ? client.vacancy() : client.view().host_silence,
      client.view().uptime);
}

// Members who meet out of the keeper's reach look like members who have gone. So a winner who would
// end their meeting gives them time, if an outage has just ended or it may have slept through one.
bool KeeperElection::lets_members_go_first() {
  if (replica_.store.seats_members() || !finds_meeting_over()) return false;
  const Time now = replica_.now();
  const keeper::View& view = replica_.keeper.client()->view();
  const Ledger ledger =
      replica_.store.last() == 0 ? replica_.ledger_of_reading() : replica_.whole_ledger();
  const auto is_other = [this](const Member& member) { return member.id != replica_.id(); };
  if (ledger.applied() >= view.end.position &&
      (!ledger.in_session() || std::ranges::none_of(ledger.roster().members(), is_other))) {
    return false;
  }
  const bool has_restarted = view.uptime < 2 * kMembersReturnWithin;
  // A lone server holds all ballots for a while after its start, and takes those members' first.
  if (has_restarted && view.servers == 1) return false;
  const Time back =
      std::max(has_restarted ? now - view.uptime : outage_ended_at_, solitude_.woke_at());
  if (now >= back + kMembersReturnWithin) return false;
  replica_.keeper.take_reading();
  replica_.keeper.open().stay_connected(true);
  wait(Obstacle::kNone, back + kMembersReturnWithin - now);
  return true;
}

// The keeper withholds all text from a stranger while there is no host, and the meeting may yet go
// on.
bool KeeperElection::reads_as_latecomer() {
  const KeeperLink::Reading& reading = replica_.keeper.reading();
  const auto is_own_join = [this](const keeper::Entry& read) {
    const std::optional<Entry> entry = decode(read.body);
    return entry && entry->kind == EntryKind::kJoin && entry->author.member == replica_.id();
  };
  return replica_.keeper.client()->view().host_silence >= kMeetingEndsAfter &&
         !replica_.whole_ledger().account(replica_.id()) &&
         !(reading.snapshot && replica_.ledger_of_reading().account(replica_.id())) &&
         std::ranges::none_of(reading.entries, is_own_join);
}

// A newcomer needs the roster that earlier meetings left, but neither shows nor stores their chat.
void KeeperElection::skip_earlier_meetings(Position committed) {
  LogStore& store = replica_.store;
  Ledger ledger = replica_.ledger();
  while (ledger.applied() < std::min(committed, store.last()))
    ledger.apply(store.entry_at(ledger.applied() + 1));
  const StoredSnapshot snapshot = ledger.snapshot(store.term_at(ledger.applied()));
  if (snapshot.covers > store.base() && replica_.restore(snapshot)) store.start_from(snapshot);
}

}  // namespace lanternhall::control
