#include "core/log/catch_up/catch_up.h"

#include "core/log/replica/access_list.h"

namespace lanternhall::control {
namespace {

constexpr Duration kLongestRead = 30s;  // with no new entry

bool is_of_another_branch(const keeper::Snapshot& snapshot, const Replica& replica) {
  const Position shared = std::min(snapshot.covers.position, replica.settled());
  return replica.store.differs(shared, Summary::of(snapshot.bytes).lineage.tag_at(shared));
}

// Under a council of members, a folder may hold committed events without having recorded that they
// are committed.
bool holds_no_events(const Replica& replica) {
  return replica.settled() == 0 && (replica.store.last() == 0 || replica.store.is_kept());
}

// These are the leaves, and the entries that a host writes by itself while a meeting runs out.
bool tells_only_of_leaving(EntryKind kind) {
  using enum EntryKind;
  return kind == kLeave || kind == kExpire || kind == kCouncil || kind == kStandIn ||
         kind == kCrowned || kind == kTransferred || kind == kNextMeeting || kind == kMuteEnded ||
         kind == kStoppedWaiting || kind == kChatDays;
}

}  // namespace

std::optional<Position> CatchUp::first_of_last_leaves() const {
  const LogStore& store = replica_.store;
  if (!store.is_kept()) return std::nullopt;
  Position shared = replica_.settled();
  while (shared > std::max(store.base(), Position{2}) &&
         tells_only_of_leaving(store.entry_at(shared).kind))
    --shared;
  return shared < replica_.settled() ? std::optional(shared + 1) : std::nullopt;
}

bool CatchUp::seek_fork(Position after) {
  if (seeks_fork()) return false;
  shared_through_ = after;
  return true;
}

// Skips the events that were lost when the call was reopened, because nobody present had them.
bool CatchUp::skip_what_the_keeper_lacks() {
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

bool CatchUp::skip_to(const std::optional<keeper::Snapshot>& given) {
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

Position CatchUp::read_after() const {
  return replica_.settled() - (replica_.settled() > 1 ? 1 : 0);
}

Position CatchUp::resume_after() const {
  if (shared_through_ != 0) return shared_through_;
  return std::max(read_after() + 1, std::min(taken_through_, replica_.store.last())) - 1;
}

void CatchUp::prepare_client() {
  replica_.keeper.take_reading();
  if (reads_whole_log_) replica_.keeper.open().read_whole_log();
}

void CatchUp::begin(bool may_skip) {
  prepare_client();
  replica_.keeper.open().read(resume_after());
  read_ = {replica_.now(), may_skip};
}

void CatchUp::begin_at_other_keeper() {
  keeper::Client& client = replica_.keeper.open();
  replica_.keeper.accept_any_keeper();
  has_met_other_keeper_ = true;
  client.read_whole_log();  // a snapshot would hide who has approved that keeper
  client.read(read_after());
  read_ = {.progressed_at = replica_.now(), .may_skip = true, .is_at_other_keeper = true};
}

bool CatchUp::poll(Time give_up_at, Alarm& alarm) {
  const Time now = replica_.now();
  const keeper::Client& client = replica_.keeper.open();
  if (const size_t count = replica_.keeper.reading().entries.size(); count > read_.entries) {
    read_.entries = count;
    read_.progressed_at = now;
  }
  const bool has_just_begun = now < read_.progressed_at + kOwnKeeperWithin;
  const bool hears_others = hears_only_others(client.view());
  // If members have told of a reopening, the keeper that this log names need not be waited for.
  const bool has_moved = !has_just_begun || !replica_.store.reaches_history(replica_.store.last());
  if (!read_.is_at_other_keeper && has_moved && hears_others) {
    begin_at_other_keeper();
  } else if (client.is_reading() && now < read_.progressed_at + kLongestRead &&
             (now < give_up_at || client.in_touch() ||
              ((read_.is_at_other_keeper || hears_others) && has_just_begun))) {
    alarm.no_later_than(now + kOwnKeeperWithin / 4);
    return true;
  } else if (!read_.is_at_other_keeper || !seeks_earlier_approval()) {
    return false;
  }
  alarm.no_later_than(now);
  return true;
}

bool CatchUp::has_met_other_keeper() const {
  return has_met_other_keeper_ || replica_.keeper.open().view().other_keeper;
}

bool CatchUp::is_trusted() {
  return !read_.is_at_other_keeper ||
         (approved_keeper_ && approved_keeper_ == replica_.keeper.open().view().keeper);
}

// A moderator's approval of a new keeper comes right after the reopener's log, which may be shorter
// than this peer's. In that case the log is read from the start to find it, and then the first read
// is repeated. Returns true if either read has begun.
bool CatchUp::seeks_earlier_approval() {
  keeper::Client& client = replica_.keeper.open();
  if (is_keeper_approved()) approved_keeper_ = client.view().keeper;
  if (read_.seeks_approval
          ? !is_trusted()
          : is_trusted() || client.view().status != keeper::AccessStatus::kAdmitted)
    return false;
  replica_.keeper.take_reading();
  read_.seeks_approval ? client.read(read_after()) : client.read_without_text(0);
  read_ = {replica_.now(), true, true, !read_.seeks_approval};
  return true;
}

// Whether a moderator whom this peer knows has reopened the call at the keeper that it has read.
bool CatchUp::is_keeper_approved() {
  const PeerConfig& config = replica_.context.config;
  const Bytes approval =
      keeper_approval_text(replica_.keeper.open().view().keeper.value_or(kAnyKeeper), config);
  const KeeperLink::Reading& reading = replica_.keeper.reading();
  const Ledger& known = replica_.whole_ledger();
  // This ledger is not trusted. It only supplies promotions, whose signatures are checked.
  Ledger later = reading.snapshot || reading.after == 0 ? replica_.ledger_of_reading() : known;
  Position position = reading.after;
  bool is_approved = false;
  for (const keeper::Entry& read : reading.entries) {
    const std::optional<Entry> entry = decode(read.body);
    if (++position == later.applied() + 1 && entry) later.apply(*entry);
    if (!entry || entry->kind != EntryKind::kKeeperApproval) continue;
    const MemberId signer = config.suite->member_id(entry->key);
    is_approved |=
        is_promoted(signer, promotions_of(signer, later, *config.suite), known, config) &&
        config.suite->verify(entry->key, approval, entry->signature);
  }
  return is_approved;
}

// A member that has lost its folder is owed the events since its join, which a snapshot may hide.
bool CatchUp::drop_late_snapshot() {
  const std::optional<keeper::Snapshot>& snapshot = replica_.keeper.reading().snapshot;
  Ledger ledger(replica_.transport);
  // The read may have begun before other members gave this peer its first events. The keeper then
  // sends a snapshot even if it has the entries, and only a second read can show that it lacks
  // them.
  if (reads_whole_log_ || !snapshot || snapshot->covers.position <= replica_.settled() ||
      (replica_.settled() > 0 && snapshot->follows_gap) ||
      !ledger.restore({snapshot->covers.position, snapshot->bytes}) ||
      !ledger.device(replica_.id())) {
    return false;
  }
  replica_.keeper.take_reading();
  reads_whole_log_ = true;
  return true;
}

// Release 0.5.0 left former guests out of an opening's list, so the keeper takes them for newcomers
// until a host has recalled them. A line that was stored without its text would stay so.
bool CatchUp::drop_withheld_reading() {
  const LogStore& store = replica_.store;
  const Device* own = replica_.whole_ledger().device(replica_.id());
  if (!own || replica_.whole_ledger().deed() ||
      store.tag_at(own->reads_after + 2) != TermTag::kUnknown)
    return false;
  const keeper::Withheld& withheld = replica_.keeper.open().view().withheld;
  const KeeperLink::Reading& reading = replica_.keeper.reading();
  const Position last = std::min(reading.last(), withheld.through);
  for (Position at = std::max({store.last(), reading.after, withheld.after}) + 1; at <= last;
       ++at) {
    const std::optional<Entry> entry = decode(reading.entries[at - reading.after - 1].body);
    if (!entry || !entry->is_blank) continue;
    replica_.keeper.take_reading();
    return true;
  }
  return false;
}

bool CatchUp::take_reading() {
  const bool fits = std::ranges::all_of(replica_.keeper.before_gaps(),
                                        [this](const auto& stretch) { return take(stretch); });
  const KeeperLink::Reading last = replica_.keeper.take_reading();
  other_branch_ = {};
  has_met_other_keeper_ = false;
  if (!fits || !take(last)) {
    note_other_branch(last);
    return false;
  }
  if (last.entries.empty()) return true;
  shared_through_ = 0;
  kicked_there_.reset();
  return true;
}

bool CatchUp::replaces_only_leaves(Position from) const {
  const std::optional<Position> first = first_of_last_leaves();
  const keeper::View& view = replica_.keeper.open().view();
  return first && *first <= from && view.kept >= from &&
         start_of(view.history) > start_of(replica_.store.seating().history);
}

// A backup lacks the deletions that came after it. So its text is left there until a reopening has
// gathered them.
bool CatchUp::may_have_been_deleted(const keeper::Entry& read, Position position) const {
  const keeper::Client& client = replica_.keeper.open();
  if (client.view().status != keeper::AccessStatus::kForgotten ||
      client.office() == keeper::Office::kElected || position <= replica_.settled() ||
      replica_.store.holds({read.term, position}))
    return false;
  const std::optional<Entry> entry = decode(read.body);
  return entry && has_text(entry->kind) && !entry->is_blank;
}

bool CatchUp::take(const KeeperLink::Reading& reading) {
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
    if (may_have_been_deleted(entry, position + 1)) return true;
    if (position > store.last() || entry.term < store.term_at(position) || !decode(entry.body))
      return position >= replica_.settled() || entry.term >= store.term_at(position);
    if (!replica_.take({entry.term, ++position}, entry.body)) {
      // The entry before it must have been read too, and so be known to be the same.
      if (position == reading.after + 1 || !replaces_only_leaves(position)) return false;
      has_applied_lost_leaves_ = position <= replica_.commit();
      if (has_applied_lost_leaves_) return false;
      store.truncate(position - 1);
      store.append(entry.term, entry.body);
    }
    replica_.raise_term(entry.term);
    taken_through_ = position;
  }
  return true;
}

void CatchUp::note_other_branch(const KeeperLink::Reading& reading) {
  const auto is_own = [this](Position position, TermTag tag) {
    return position <= replica_.settled() && !replica_.store.differs(position, tag);
  };
  Position position = reading.after;
  other_branch_.is_whole =
      reading.snapshot
          ? is_own(position, Summary::of(reading.snapshot->bytes).lineage.tag_at(position))
          : position <= shared_through_;
  if (reading.snapshot || position <= 1) kicked_there_.emplace();
  if (Ledger start(replica_.transport);
      reading.snapshot && start.restore({position, reading.snapshot->bytes})) {
    for (const auto& [id, device] : start.devices()) {
      if (device.presence == Presence::kKicked) kicked_there_->insert(id);
    }
  }
  bool is_shared = true;
  for (const keeper::Entry& read : reading.entries) {
    const std::optional<Entry> entry = decode(read.body);
    is_shared &= is_own(++position, entry ? entry->seating.tag : TermTag::kUnknown);
    if (is_shared && other_branch_.is_whole) shared_through_ = position;
    if (kicked_there_ && entry && !entry->targets.empty()) {
      if (entry->kind == EntryKind::kKick) kicked_there_->insert(entry->targets[0]);
      if (entry->kind == EntryKind::kUnban) kicked_there_->erase(entry->targets[0]);
    }
    if (is_shared || !entry || entry->kind == EntryKind::kLeave) continue;
    // A moderator who has only joined the other branch has not accepted it.
    if (is_request(entry->kind) || (entry->kind == EntryKind::kJoin &&
                                    !moderates(entry->author.member, replica_.whole_ledger())))
      other_branch_.members.try_emplace(entry->author.member,
                                        entry->kind == EntryKind::kJoin ? entry->name : "a member");
  }
}

}  // namespace lanternhall::control
