#include "core/log/election/members_council.h"

#include "core/log/replica/quorum.h"

namespace lanternhall::control {
namespace {

constexpr Duration kQuickestLook = 100ms;

// Whether this peer was the only voter under an earlier release, and its folder shows that it has
// not gone on elsewhere.
bool resumes_alone(const Replica& replica) {
  const LogStore& store = replica.store;
  return store.imported() && store.imported()->wrote_last && !store.is_forgetful() &&
         store.council().size() == 1 && seat_of(store.council(), replica.id());
}

// `next` is the keeper's entry after `shared`. If it begins a later term of the same voters, they
// elected its host without the rest of this log, which was therefore never committed.
bool was_replaced_by_successor(const LogStore& store, Position shared, const keeper::Entry& next) {
  const std::optional<Entry> entry = decode(next.body);
  const Seating before = store.seating_at(shared);
  return entry && entry->kind == EntryKind::kCouncil && next.term > store.end().term &&
         before.members() > 1 && start_of(entry->seating.history) == start_of(before.history) &&
         std::ranges::is_permutation(entry->seating.council, before.council, {}, &RunId::member,
                                     &RunId::member);
}

}  // namespace

// A keeper has an imported log only together with the entries of whoever imported it.
bool MembersCouncil::has_news() const {
  const LogStore& store = replica_.store;
  const keeper::View& view = replica_.keeper.client()->view();
  return view.status == keeper::AccessStatus::kAdmitted &&
         (store.imported() || start_of(view.history) > start_of(store.history()) ||
          LogEnd{view.end.term, view.end.position} > store.end());
}

// Restarted voters ask the keeper before they elect a host from their folders, since a moderator
// may have reopened the call meanwhile. An imported call may also have forked.
bool MembersCouncil::lets_folders_vote() const {
  const keeper::Client* client = replica_.keeper.client();
  if (!client) return false;
  const keeper::AccessStatus status = client->view().status;
  if (replica_.store.imported()) return status == keeper::AccessStatus::kNoRecord;
  if (status == keeper::AccessStatus::kUnknown)
    return replica_.now() - replica_.started >= kOwnKeeperWithin;
  return !has_news();
}

MembersCouncil::Move MembersCouncil::look(bool may_stand, Alarm& alarm) {
  const Time now = replica_.now();
  const KnownLeader& leader = replica_.leader;
  const bool has_joined = replica_.attendance.has_joined();
  // The keeper is not asked before this, since most elections are over by then and need no server.
  const Time look_at = leader.suspect_at() + (has_joined ? Turns::kLookAfter : Duration{});
  const keeper::Client* open = replica_.keeper.client();
  const bool was_reopened =
      open && start_of(open->view().history) > start_of(replica_.store.history());
  if (now < look_at && wanted_term_ == 0 && !was_reopened) {
    if (leader.is_close() && replica_.store.seating().counts_keeper()) {
      replica_.keeper.open().stay_connected(true);
    } else if (leader.is_heard() && has_joined) {
      replica_.keeper.close();
    }
    alarm.no_later_than(look_at);
    return Move::kNone;
  }
  keeper::Client& client = replica_.keeper.open();
  const keeper::View& view = client.view();
  client.stay_connected(true);
  if (now >= next_look_) {
    client.refresh();
    if (!has_joined && now >= turns_.leader_named_at() + Turns::kLookAfter)
      replica_.transport.seek_members();
    next_look_ = now + std::clamp((now - look_at) / 8, kQuickestLook, kSlowestLook);
  }
  alarm.no_later_than(next_look_);
  // The members may have lifted the ban without the keeper knowing yet, so the ban counts only if a
  // host has written to the keeper lately.
  const bool is_fresh =
      client.in_touch() &&
      view.host_silence < std::min(now - look_at - 2 * kSlowestLook, kHostIsGoneAfter);
  if (view.status == keeper::AccessStatus::kBanned && (view.is_closed || is_fresh) &&
      now >= std::max(look_at, turns_.leader_named_at()) + Turns::kLookAfter)
    return Move::kStopAsKicked;
  const bool is_admitted = view.status == keeper::AccessStatus::kAdmitted;
  const bool is_new = view.status == keeper::AccessStatus::kNoRecord && replica_.store.imported();
  if (is_admitted && wanted_term_ != 0 && may_stand) return Move::kAskForVote;
  if (has_news() && !catch_up_.has_examined_keepers_log()) {
    // If members name a host, they will bring the same entries as the keeper, unless the keeper's
    // are of another history.
    const bool is_due = now >= turns_.leader_named_at() + Turns::kLookAfter ||
                        start_of(view.history) != start_of(replica_.store.history());
    return is_due ? Move::kCatchUp : Move::kNone;
  }
  if (hears_only_others(view) && !leader.is_heard() &&
      now >= std::max({catch_up_.next_read(), look_at, replica_.started}) + kOwnKeeperWithin)
    return Move::kReadAtOtherKeeper;
  if (is_new && resumes_alone(replica_) && may_stand && !replica_.attendance.is_leaving())
    return Move::kImport;
  return Move::kNone;
}

// Members may have acknowledged any event in a folder, and another history need not have it.
bool MembersCouncil::would_lose_events() const {
  const LogStore& store = replica_.store;
  const keeper::View& view = replica_.keeper.client()->view();
  // A keeper that has voted for a reopening reports kForgotten.
  const auto least =
      store.imported() ? keeper::AccessStatus::kForgotten : keeper::AccessStatus::kAdmitted;
  if (!replica_.store.seats_members() || replica_.attendance.has_joined() || view.status < least ||
      start_of(view.history) == start_of(store.history())) {
    return false;
  }
  const KeeperLink::Reading& reading = replica_.keeper.reading();
  Position position = reading.entries.empty() ? view.end.position : reading.after;
  for (const keeper::Entry& entry : reading.entries) {
    const bool differs = position >= store.base() && position < store.last() &&
                         (store.term_at(position + 1) != entry.term ||
                          !is_same_entry(store.body_at(position + 1), entry.body));
    if (differs && was_replaced_by_successor(store, position, entry)) return false;
    if (differs) break;
    ++position;
  }
  if (position < store.base()) return true;
  while (position++ < store.last()) {
    if (store.entry_at(position).kind != EntryKind::kCouncil) return true;
  }
  return false;
}

MembersCouncil::Move MembersCouncil::take_reading(bool may_skip) {
  LogStore& store = replica_.store;
  const keeper::View& view = replica_.keeper.open().view();
  const KeeperLink::Reading& reading = replica_.keeper.reading();
  if (catch_up_.drop_late_snapshot()) {
    catch_up_.read_again_after({});
    return Move::kNone;
  }
  catch_up_.note_keepers_log_examined();
  if (would_lose_events()) {
    const Device* own = replica_.whole_ledger().device(replica_.id());
    if (!store.imported() || !own || !own->member.appointed()) return Move::kStopAsForked;
    return Move::kHoldOut;
  }
  const bool was_reopened = start_of(view.history) > start_of(store.history());
  // One server may hold entries that a later host has replaced.
  if (reading.entries.empty() ||
      (!was_reopened &&
       LogEnd{reading.entries.back().term, reading.after + reading.entries.size()} <= store.end()))
    return Move::kNone;
  // With no host, no member would give this peer what the keeper lacks.
  if ((may_skip || view.host_silence >= kIdlePatience) && !catch_up_.skip_what_the_keeper_lacks()) {
    catch_up_.examine_keepers_log_again();
    catch_up_.read_again_after({});
    return Move::kNone;
  }
  // If the host that could fill the gap turns out to be gone, the keeper's log is needed again.
  if (reading.snapshot && reading.after > store.last() && store.last() > 0)
    catch_up_.examine_keepers_log_again();
  if (!catch_up_.take_reading()) return was_reopened ? Move::kStopAsForked : Move::kNone;
  if (!store.holds({view.end.term, view.end.position})) {
    if (was_reopened) store.follow_history(view.history);  // a member may have what lies between
  } else if (replica_.attendance.has_joined()) {
    replica_.commit_through(std::min(view.kept, view.end.position));
  }
  return Move::kNone;
}

// A newcomer who cannot be elected must not store the last meeting's chat. It keeps only a ledger,
// to name the voters that it waits for.
bool MembersCouncil::begins_to_wait_as_stranger() {
  if (replica_.store.last() > 0) return false;
  auto ledger = std::make_unique<Ledger>(replica_.ledger_of_reading());
  keepers_ledger_.reset();
  if (ledger->seating().members() == 0 || ledger->device(replica_.id())) return false;
  catch_up_.note_keepers_log_examined();
  keepers_ledger_ = std::move(ledger);
  replica_.keeper.take_reading();
  return true;
}

Holdup MembersCouncil::holdup() const {
  const Time now = replica_.now();
  const keeper::Client* client = replica_.keeper.client();
  if (!client || replica_.leader.is_heard() || now - turns_.leader_named_at() < kIdlePatience)
    return {};
  if (client->view().status == keeper::AccessStatus::kBanned) return {Obstacle::kBanned};
  const Ledger& ledger =
      replica_.store.seats_members() ? replica_.whole_ledger() : *keepers_ledger_;
  const Seating& seating = ledger.seating();
  std::vector<std::string> absent;
  Tally present(seating);
  for (const MemberId id : electors(seating)) {
    const Contact* voter =
        id == replica_.id() ? &replica_.transport.self() : replica_.transport.find(id);
    const Device* device = ledger.device(id);
    if (voter && (id == replica_.id() || now - voter->last_heard < kIdlePatience)) {
      present.add({id, voter->boot}, true, false);
    } else {
      absent.push_back(device ? device->member.name : "a member");
    }
  }
  std::ranges::sort(absent);
  const bool needs_keeper = !present.elects() || seating.is_imported();
  present.add_keeper();
  const bool has_quorum = present.elects() || resumes_alone(replica_);
  const keeper::View& view = client->view();
  if (has_quorum && needs_keeper && !client->in_touch()) return {why_unanswered(view)};
  if (has_quorum && needs_keeper && !seating.is_imported() &&
      view.status != keeper::AccessStatus::kAdmitted)
    return {Obstacle::kKeeperForgot};
  if (present.seated_majority() || resumes_alone(replica_) || (seating.is_ceded && has_quorum))
    return {};
  return {Obstacle::kVotersAbsent, std::move(absent)};
}

}  // namespace lanternhall::control
