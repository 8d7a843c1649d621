// The part of KeeperElection that reads the keeper's log, and takes it into this peer's.

#include "core/log/election/keeper_election.h"
#include "core/log/replica/access_list.h"

namespace lanternhall::control {
namespace {

constexpr Duration kBetweenReads = 2s;

bool is_of_another_branch(const keeper::Snapshot& snapshot, const Replica& replica) {
  const Position shared = std::min(snapshot.covers.position, replica.settled());
  return replica.store.differs(shared, Summary::of(snapshot.bytes).lineage.tag_at(shared));
}

// Where members vote, a folder need not have noted how much of its log is committed.
bool holds_no_events(const Replica& replica) {
  return replica.settled() == 0 && (replica.store.last() == 0 || replica.store.is_kept());
}

}  // namespace

// The call was reopened, and nobody who was there had all of its events.
bool KeeperElection::skip_what_the_keeper_lacks() {
  for (auto& earlier = replica_.keeper.before_gaps(); !earlier.empty(); earlier.pop_front()) {
    const KeeperLink::Reading& stretch = earlier.front();
    if (!skip_to(stretch.snapshot)) return false;
    if (!take(stretch)) return true;  // take_reading() then says so
    if (!stretch.entries.empty() &&
        replica_.store.holds({stretch.entries.back().term, stretch.last()}))
      replica_.commit_through(stretch.last());
  }
  return skip_to(replica_.keeper.reading().snapshot);
}

bool KeeperElection::skip_to(const std::optional<keeper::Snapshot>& given) {
  LogStore& store = replica_.store;
  if (!given || holds_no_events(replica_) || given->covers.position <= replica_.settled() ||
      store.holds({given->covers.term, given->covers.position}) ||
      is_of_another_branch(*given, replica_)) {
    return true;
  }
  if (!store.is_kept()) {
    if (given->covers.position <= store.last()) return true;
    // Only a voter is sent entries before they are committed.
    if (!replica_.has_seat(replica_.id())) replica_.commit_through(store.last());
  }
  if (!replica_.apply_settled()) return false;
  const StoredSnapshot snapshot{given->covers.position, given->bytes};
  Ledger later(replica_.transport);
  if (!later.restore(snapshot)) return true;
  if (!store.is_kept()) store.set_kept(store.last(), {});  // so that the disk keeps a voter's too
  replica_.skip_to(snapshot);
  return true;
}

// One short of where the last reading ended, so that a difference shows.
Position KeeperElection::resume_after() const {
  if (shared_through_ != 0) return shared_through_;
  return std::max(read_after() + 1, std::min(taken_through_, replica_.store.last())) - 1;
}

bool KeeperElection::is_catching_up() const {
  const KeeperLink::Reading& read = replica_.keeper.reading();
  return std::holds_alternative<Reading>(state_) && !read.snapshot &&
         read.after + read.entries.size() > replica_.store.last();
}

void KeeperElection::catch_up(bool may_skip) {
  if (replica_.now() < next_read_) return;
  // Its ballot will never be answered.
  if (std::holds_alternative<Standing>(state_) && !is_reopening() &&
      hears_only_others(replica_.keeper.open().view()))
    wait(obstacle_, {});
  if (!std::holds_alternative<Waiting>(state_)) return;
  replica_.keeper.take_reading();
  keeper::Client& client = replica_.keeper.open();
  if (reads_whole_log_) client.read_whole_log();
  client.read(resume_after());
  state_ = Reading{replica_.now() + kLongestRead, may_skip};
}

void KeeperElection::read_abroad() {
  keeper::Client& client = replica_.keeper.open();
  replica_.keeper.accept_any_keeper();
  client.read_whole_log();  // a snapshot would hide who has vouched for that keeper
  client.read(read_after());
  state_ = Reading{replica_.now() + kLongestRead, true, true};
}

// The signature follows the reopener's log, which may be shorter than this one. True while it is
// sought.
bool KeeperElection::seeks_earlier_vouch(const Reading& reading) {
  keeper::Client& client = replica_.keeper.open();
  const keeper::View& view = client.view();
  if (is_vouched_for()) vouched_keeper_ = view.keeper;
  const bool is_found = vouched_keeper_ && vouched_keeper_ == view.keeper;
  if (reading.seeks_vouch ? !is_found : is_found || view.standing != keeper::Standing::kAdmitted)
    return false;
  replica_.keeper.take_reading();
  reading.seeks_vouch ? client.read(read_after()) : client.read_without_text(0);
  state_ = Reading{replica_.now() + kLongestRead, true, true, !reading.seeks_vouch};
  return true;
}

KeeperElection::Outcome KeeperElection::step(const Reading& reading, Alarm& alarm) {
  const Time now = replica_.now();
  keeper::Client& client = replica_.keeper.open();
  if (const size_t count = replica_.keeper.reading().entries.size(); count > reading.entries) {
    state_ = Reading{now + kLongestRead, reading.may_skip, reading.is_abroad, reading.seeks_vouch,
                     count};
    alarm.no_later_than(now);
    return {};
  }
  const bool has_just_begun = now < reading.ends - kLongestRead + kOwnKeeperWithin;
  // Members have told of a reopening, so the keeper that this log names need not be waited for.
  const bool has_moved = !has_just_begun || !replica_.store.reaches_history(replica_.store.last());
  if (!reading.is_abroad && has_moved && hears_only_others(client.view())) {
    read_abroad();
    alarm.no_later_than(now);
    return {};
  }
  if (client.is_reading() && now < reading.ends &&
      (now < turn() || client.in_touch() ||
       ((reading.is_abroad || hears_only_others(client.view())) && has_just_begun))) {
    alarm.no_later_than(std::min(reading.ends, now + kTurn));
    return {};
  }
  if (reading.is_abroad && seeks_earlier_vouch(reading)) {
    alarm.no_later_than(now);
    return {};
  }
  const keeper::View& view = client.view();
  const bool is_admitted = view.standing == keeper::Standing::kAdmitted;
  const bool is_trusted = !reading.is_abroad || (vouched_keeper_ && vouched_keeper_ == view.keeper);
  const bool is_of_use = is_trusted && (seats_members() || !drop_late_snapshot());
  if (is_of_use && !reads_as_latecomer() && !seats_members() && reading.may_skip && is_admitted &&
      !skip_what_the_keeper_lacks()) {
    alarm.no_later_than(now + kDiskTurn);
    return {};
  }
  next_read_ = now + kBetweenReads;
  state_ = Waiting{};
  alarm.no_later_than(now);
  if (reads_as_latecomer()) {
    replica_.keeper.take_reading();
    read_through_ = {client.view().history, client.view().end};
    return {};
  }
  Outcome outcome;
  if (is_of_use && seats_members()) {
    if (!client.is_reading()) outcome = take_news(reading.may_skip);
  } else if (is_of_use) {
    // A server that lags may hold entries that were never committed, so its log proves nothing.
    const KeeperLink::Reading& read = replica_.keeper.reading();
    const bool is_proof = is_admitted && view.kept >= replica_.settled() && !read.entries.empty() &&
                          read.entries.back().term == view.end.term;
    const bool was_reopened_short =
        is_admitted && view.end.position < replica_.settled() &&
        start_of(view.history) > start_of(replica_.store.seating().history);
    const bool reaches_this_log = !read.entries.empty() && read.last() >= replica_.settled();
    const bool fits = take_reading();
    const bool goes_on_from_this_log = fits && reaches_this_log;
    if (!goes_on_from_this_log && view.standing >= keeper::Standing::kForgotten &&
        !client.is_reading() && begins_to_seek_fork()) {
      next_read_ = now;
      catch_up();
      return {};
    }
    has_checked_branch_ = goes_on_from_this_log || !is_usurped();
    if (was_reopened_short || (!fits && (is_proof || !has_checked_branch_)))
      return Verdict::kForked;
    if (fits && is_admitted && replica_.store.holds({view.end.term, view.end.position}))
      replica_.commit_through(std::min(view.kept, view.end.position));
  }
  if (reading.is_abroad) replica_.keeper.close();
  return outcome;
}

bool KeeperElection::is_vouched_for() {
  const PeerConfig& config = replica_.context.config;
  const Bytes vouched =
      vouched_part(replica_.keeper.open().view().keeper.value_or(kAnyKeeper), config);
  const KeeperLink::Reading& reading = replica_.keeper.reading();
  const Ledger& known = replica_.whole_ledger();
  // Only its warrants are of use, and those are checked.
  Ledger later = reading.snapshot || reading.after == 0 ? replica_.ledger_of_reading() : known;
  Position position = reading.after;
  bool is_vouched = false;
  for (const keeper::Entry& read : reading.entries) {
    const std::optional<Entry> entry = decode(read.body);
    if (++position == later.applied() + 1 && entry) later.apply(*entry);
    if (!entry || entry->kind != EntryKind::kVouch) continue;
    const MemberId signer = config.suite->member_id(entry->key);
    is_vouched |= is_promoted(signer, promotions_of(signer, later, *config.suite), known, config) &&
                  config.suite->verify(entry->key, vouched, entry->signature);
  }
  return is_vouched;
}

// A member that has lost its folder is owed the events since its join, which a snapshot may hide.
bool KeeperElection::drop_late_snapshot() {
  const std::optional<keeper::Snapshot>& snapshot = replica_.keeper.reading().snapshot;
  Ledger ledger(replica_.transport);
  if (reads_whole_log_ || !snapshot || replica_.settled() > 0 ||
      !ledger.restore({snapshot->covers.position, snapshot->bytes}) ||
      !ledger.account(replica_.id())) {
    return false;
  }
  replica_.keeper.take_reading();
  reads_whole_log_ = true;
  return true;
}

bool KeeperElection::take_reading() {
  const bool fits = std::ranges::all_of(replica_.keeper.before_gaps(),
                                        [this](const auto& stretch) { return take(stretch); });
  const KeeperLink::Reading last = replica_.keeper.take_reading();
  joined_other_branch_.clear();
  has_read_whole_branch_ = false;
  if (!fits || !take(last)) {
    note_other_branch(last);
    return false;
  }
  if (!last.entries.empty()) shared_through_ = 0;
  return true;
}

bool KeeperElection::take(const KeeperLink::Reading& reading) {
  LogStore& store = replica_.store;
  if (const auto& snapshot = reading.snapshot; snapshot && holds_no_events(replica_)) {
    const StoredSnapshot stored{snapshot->covers.position, snapshot->bytes};
    if (!replica_.restore(stored)) return true;
    replica_.raise_term(snapshot->covers.term);
    store.truncate(0);
    store.start_from(stored);
  } else if (snapshot && is_of_another_branch(*snapshot, replica_)) {
    return false;
  } else if (snapshot && !store.holds({snapshot->covers.term, snapshot->covers.position})) {
    return snapshot->covers.position > replica_.settled();
  }
  Position position = reading.after;
  // What was read before may never have been committed.
  if (std::exchange(taken_through_, 0) > replica_.settled() && !reading.snapshot &&
      position >= replica_.settled() &&
      (reading.entries.empty() || !store.holds({reading.entries.front().term, position + 1}))) {
    return true;
  }
  for (const keeper::Entry& entry : reading.entries) {
    if (position > store.last() || entry.term < store.term_at(position) || !decode(entry.body))
      return position >= replica_.settled() || entry.term >= store.term_at(position);
    if (!replica_.take({entry.term, ++position}, entry.body)) return false;
    replica_.raise_term(entry.term);
    taken_through_ = position;
  }
  return true;
}

}  // namespace lanternhall::control
