#include "core/log/recovery/gathering.h"

#include <functional>

#include "core/log/replica/access_list.h"

namespace lanternhall::control {
namespace {

constexpr Duration kAskAgainAfter = 200ms;
// A program that has just started needs this long to meet those who are there.
constexpr Duration kMetWithin = 2s;

// Whether the log behind a snapshot has an entry that `holder` knows to be committed. It then has
// all before it too.
bool has_entry(const Summary& summary, const Ledger& ledger, Position position,
               const keeper::Entry& held, MemberId holder, HistoryId history) {
  if (position > summary.end.position || held.term > summary.end.term) return false;
  if (held.term == summary.end.term || history == summary.seating.history) return true;
  const Entry entry = decode_trusted(held.body);
  const Device* author = ledger.device(entry.author.member);
  if (!author || author->boot != entry.author.boot) return false;
  if (entry.kind == EntryKind::kJoin) return author->incarnation == position;
  // Another run may have sent its request again in a later history. This one knew it to be done.
  return is_request(entry.kind) && entry.author.member == holder &&
         (entry.seen != 0 ? ledger.has_judged(entry) : entry.number <= author->last_request);
}

}  // namespace

bool has_joined_elsewhere(Replica& replica) {
  const auto is_elsewhere = [&](const Ledger& ledger) {
    const Device* own = ledger.device(replica.id());
    return own && own->boot != replica.run().boot && !replica.store.tenants().include(own->boot);
  };
  return replica.whole_ledger().present(replica.run())
             ? is_elsewhere(ledger_through(replica.settled(), replica))
             : is_elsewhere(replica.whole_ledger());
}

void Gathering::begin_round(bool is_forced) {
  is_forced_ = is_forced;
  step_ = Step::kCanvassing;
  began_ = replica_.now();
  due_ = kLongAgo;
  sources_.clear();
  for (auto& [member, answer] : answers_) answer.is_fresh = false;
}

bool Gathering::canvass(Alarm& alarm) {
  if (step_ != Step::kCanvassing) return true;
  const Time now = replica_.now();
  bool awaits_any = now < replica_.started + kMetWithin;
  for (const Contact& contact : replica_.transport.contacts()) {
    const auto answer = answers_.find(contact.id);
    if (answer != answers_.end() && answer->second.is_fresh) continue;
    awaits_any |=
        now - std::max(contact.last_heard, began_ - kIdlePatience + kPatience) < kIdlePatience;
    if (now < due_) continue;
    replica_.post.send(contact.id, Canvass{replica_.stamp(),
                                           promotions_of(replica_.id(), draft_.ledger(),
                                                         *replica_.context.config.suite),
                                           this_release(), !is_forced_});
  }
  if (now >= due_) {
    replica_.transport.seek_members();
    due_ = now + kAskAgainAfter;
  }
  alarm.no_later_than(due_);
  if (awaits_any && now - began_ < kHostIsGoneAfter) return false;
  step_ = Step::kPlanning;
  return true;
}

void Gathering::on_holdings(const RunId& from, const Holdings& holdings) {
  if (step_ != Step::kCanvassing || replica_.time_of(holdings.stamp) < began_) return;
  Answer& answer = answers_[from.member];
  // An answer from an emptier folder of that member does not undo what the other one has said.
  if (holdings.end.position < answer.log.settled) return;
  answer = {holdings, from.boot, true, answer.is_exhausted && holdings.end == answer.log.end};
}

bool Gathering::take_backup() {
  const LogStore& store = replica_.store;
  const Position settled = replica_.settled();
  std::deque<KeeperLink::Reading> stretches = replica_.keeper.before_gaps();
  stretches.push_back(replica_.keeper.reading());
  const keeper::View& view = replica_.keeper.open().view();
  Backup backup{{.history = view.history, .lineage = store.lineage()}};
  Holdings& log = backup.log;
  log.lineage.truncate(settled);
  for (KeeperLink::Reading& stretch : stretches) {
    if (stretch.snapshot) {
      StoredSnapshot snapshot{stretch.after, std::move(stretch.snapshot->bytes)};
      if (!Ledger(replica_.transport).restore(snapshot)) return false;
      log.lineage = Summary::of(snapshot.bytes).lineage;
      log.end = {stretch.snapshot->covers.term, stretch.after};
      log.settled = stretch.after;
      if (backup.pieces.entries.empty() && backup.pieces.snapshots.empty())
        log.last_gap = stretch.after;
      backup.pieces.snapshots[stretch.after] = std::move(snapshot);
    }
    Position position = stretch.after;
    for (keeper::Entry& read : stretch.entries) {
      const std::optional<Entry> entry = decode(read.body);
      if (!entry || (++position <= settled && !agrees_with(store, position, read))) return false;
      if (entry->kind == EntryKind::kCouncil && position > settled)
        log.lineage.note(position, entry->seating.tag);
      log.end = {read.term, position};
      backup.pieces.entries[position] = std::move(read);
    }
  }
  if (!fits_own_log(log)) return false;
  log.settled = std::max(log.settled, std::min(view.kept, log.end.position));
  backup_ = std::move(backup);
  replica_.keeper.take_reading();
  return true;
}

bool Gathering::fits_own_log(const Holdings& holdings) const {
  const Position shared = std::min(replica_.settled(), holdings.end.position);
  return !replica_.store.differs(shared, holdings.lineage.tag_at(shared));
}

bool Gathering::fits_draft(const Holdings& holdings) const {
  const Position shared = std::min(committed_, holdings.end.position);
  return fits_own_log(holdings) &&
         !newest_.lineage.differs(shared, holdings.lineage.tag_at(shared));
}

bool Gathering::holds_other_branch(MemberId member) const {
  const auto answer = answers_.find(member);
  return answer != answers_.end() && !fits_draft(answer->second.log) &&
         start_of(answer->second.log.history) >= start_of(draft_.ledger().seating().history);
}

bool Gathering::has_more(MemberId member) const {
  const auto found = answers_.find(member);
  if (found == answers_.end()) return false;
  const auto& [log, run, is_fresh, is_exhausted] = found->second;
  const LogEnd end = draft_.end();
  return !is_exhausted || (fits_draft(log) && (log.end > end || log.settled > end.position));
}

bool Gathering::is_from_folder_of(const Device& device, const Answer& answer) const {
  const Holdings& log = answer.log;
  const Position join = device.incarnation;
  // The very run that joined may have yet to be sent its join. But one that names nothing, though
  // its join was committed, may just not take this peer for a moderator.
  if (answer.run == device.boot && (log.end.position > 0 || join > committed_)) return true;
  return !log.joined_elsewhere && log.end.position >= join &&
         !newest_.lineage.differs(join, log.lineage.tag_at(join));
}

// A host that had been replaced may have written a later join, which then counts for nothing.
bool Gathering::has_heard_last_folder_of(const Device& device) const {
  const MemberId id = device.member.id;
  const auto found = answers_.find(id);
  if (id != replica_.id() && found == answers_.end()) return false;
  Answer answer =
      id == replica_.id() ? Answer{replica_.holdings(), replica_.run().boot} : found->second;
  if (id == replica_.id()) answer.log.joined_elsewhere = has_joined_elsewhere(replica_);
  const Device* committed = draft_.committed_ledger().device(id);
  return is_from_folder_of(device, answer) && (!committed || is_from_folder_of(*committed, answer));
}

bool Gathering::has_found_later_branch() const {
  return std::ranges::any_of(answers_, [this](const auto& answer) {
    const Holdings& log = answer.second.log;
    return answer.second.is_fresh && !fits_own_log(log) &&
           start_of(log.history) > start_of(replica_.store.seating().history);
  });
}

Position Gathering::shared(const Holdings& log) const {
  const Position end = newest_.end.position;
  const TermTag last = log.lineage.tag_at(log.end.position);
  if (last != TermTag::kUnknown
          ? log.end.position <= end && last == newest_.lineage.tag_at(log.end.position)
          : log.end == newest_.end && log.history == newest_.history)
    return log.end.position;
  const TermTag tag = newest_.lineage.tag_at(log.settled);
  const bool agrees = tag == TermTag::kUnknown ? log.history == newest_.history
                                               : tag == log.lineage.tag_at(log.settled);
  return agrees && log.settled <= end ? log.settled : 0;
}

// An imported log takes nothing from others, since no tags tell apart the branches that release 0.3
// left.
void Gathering::choose_newest(const Holdings& own) {
  const Holdings before = std::exchange(newest_, own);
  holder_of_newest_ = kNobody;
  const auto consider = [&](MemberId holder, const Holdings& log) {
    if (replica_.leader.is_self() || replica_.store.imported() || log.end <= newest_.end ||
        log.end.position < own.settled || !fits_own_log(log))
      return;
    newest_ = log;
    holder_of_newest_ = holder;
  };
  if (backup_) consider(kKeeperId, backup_->log);
  for (const auto& [member, answer] : answers_) consider(member, answer.log);
  if (before.end == newest_.end && shared(before) == before.end.position) return;
  // What was fetched for another log stays only as far as this one shares it.
  const Position keep = std::max(shared(before), replica_.store.oldest());
  draft_.cut(keep);
  for (auto& [member, answer] : answers_)
    answer.is_exhausted &= !answer.is_fresh && answer.log.settled <= keep;
}

// The newest log may begin after the uncommitted entries of this one, or after the backup.
void Gathering::take_what_is_at_hand(const Holdings& own) {
  const LogStore& store = replica_.store;
  Salvaged& pieces = draft_.pieces;
  for (Position at = own.settled + 1; holder_of_newest_ != kNobody && at <= shared(own); ++at) {
    const ByteView body = store.body_at(at);
    pieces.entries.try_emplace(at, keeper::Entry{store.term_at(at), {body.begin(), body.end()}});
  }
  if (!backup_) return;
  const Position through = shared(backup_->log);
  const auto& [entries, snapshots] = backup_->pieces;
  // The last committed entry is left for the newest log's holder to give: see is_wanted().
  if (through > own.settled)
    pieces.entries.insert(entries.upper_bound(own.settled), entries.upper_bound(through));
  pieces.snapshots.insert(snapshots.begin(), snapshots.upper_bound(through));
  committed_ = std::max(committed_, std::min(backup_->log.settled, through));
}

void Gathering::plan() {
  const Holdings own = replica_.holdings();
  planned_for_ = {own.end, own.settled};
  choose_newest(own);
  committed_ = own.settled;
  take_what_is_at_hand(own);
  sources_.clear();
  passed_over_.clear();
  std::vector<Source> doubted;
  for (const auto& [member, answer] : answers_) {
    const Holdings& log = answer.log;
    const Position through = replica_.store.imported() ? 0 : shared(log);
    committed_ = std::max(committed_, std::min(log.settled, through));
    if (answer.is_exhausted) continue;
    const std::vector<Source> more = sources_in(member, answer, through);
    sources_.insert(member == holder_of_newest_ ? sources_.end() : sources_.begin(), more.begin(),
                    more.end());
    if (log.history >= newest_.history || through > 0 || replica_.store.imported() ||
        newest_.lineage.tag_at(log.settled) != TermTag::kUnknown)
      continue;
    for (Source source : sources_in(member, answer, std::min(log.settled, newest_.end.position))) {
      source.is_doubted = true;
      doubted.insert(doubted.begin(), source);
    }
  }
  sources_.insert(sources_.begin(), doubted.begin(), doubted.end());
  // Those that cannot be asked come last, when the others may have given all that they hold.
  std::stable_partition(sources_.begin(), sources_.end(), std::mem_fn(&Source::is_out_of_reach));
  progress_at_ = due_ = replica_.now();
}

std::vector<Gathering::Source> Gathering::sources_in(MemberId member, const Answer& answer,
                                                     Position shared) {
  const Holdings& log = answer.log;
  std::vector<Source> sources;
  const auto add = [&](Position after, Position end, Position snapshot) {
    const Position through = std::min(end, shared);
    if (const Stretch withheld{after, std::min(through, log.oldest)};
        withheld.after < withheld.through)
      sources.push_back({.member = member, .held = withheld, .is_out_of_reach = true});
    if (const Stretch held{std::max(after, log.oldest), through}; held.after < held.through) {
      sources.push_back(
          {member, held, snapshot, held.after == 0 && log.last_gap > 0, false, !answer.is_fresh});
    }
  };
  Position after = 0;
  Position next = 0;
  for (size_t left = log.starts.size(); left > 0 && next < log.last_gap; --left) {
    next = log.starts[left - 1];
    add(after, std::min(next, log.last_gap), after);
    after = next;
  }
  add(log.last_gap, shared, next);
  return sources;
}

// The last committed entry is asked for too, since logs of earlier releases have no tags.
bool Gathering::is_wanted(Position position, Position stored) const {
  // A peer with no log begins where the backup lets it.
  const Position oldest =
      replica_.store.last() == 0 && backup_ ? backup_->log.last_gap : replica_.store.oldest();
  if (draft_.has_entry(position)) return false;
  if (position <= oldest) return position >= stored;
  if (position == replica_.settled() && holder_of_newest_ == kKeeperId) return false;
  return position >= replica_.settled() && holder_of_newest_ != kNobody;
}

// The next fetch from this source, if any. It first narrows the source's range to exclude the
// entries that are already here.
std::optional<Fetch> Gathering::question_for(Source& source, Position stored) const {
  const auto lacks = [&](Position position) {
    if (given_.entries.contains(position)) return false;
    // Any later entry may be the one that proves the earlier ones to be of this branch.
    return (source.is_doubted && !given_.entries.empty()) || is_wanted(position, stored);
  };
  Fetch fetch{.purpose = Fetch::Purpose::kSalvageSnapshot, .snapshot = source.snapshot};
  const bool follows_gap = source.held.after > 0 && lacks(source.held.after);
  if (follows_gap && source.snapshot != 0 && !draft_.has_snapshot(source.snapshot)) {
    const auto lacking = std::ranges::find_if(parts_, &Bytes::empty);
    fetch.wanted.push_back({static_cast<Position>(lacking - parts_.begin()), kMostSnapshotParts});
    return fetch;
  }
  source.snapshot = 0;
  Stretch& held = source.held;
  while (held.after < held.through && !lacks(held.after + 1)) ++held.after;
  Stretch hole{held.after, held.after};
  while (hole.through < held.through && lacks(hole.through + 1)) ++hole.through;
  if (hole.through == hole.after) return std::nullopt;
  fetch.purpose = Fetch::Purpose::kSalvage;
  fetch.wanted.push_back(hole);
  return fetch;
}

bool Gathering::is_asked(MemberId member) const {
  return !sources_.empty() && sources_.back().member == member;
}

void Gathering::on_salvage(MemberId from, const Salvage& salvage) {
  if (!is_asked(from)) return;
  Source& source = sources_.back();
  if (salvage.entries.empty() && salvage.answer.question == question_ && !has_progressed_) {
    source.held.through = source.held.after;  // its gap begins here
    due_ = replica_.now();
  }
  auto& entries = given_.entries;
  const size_t before = entries.size();
  Position position = salvage.after;
  for (Reader in(salvage.entries); in.remaining() > 0 && position < source.held.through;) {
    const Term term = in.varint();
    const ByteView body = in.blob();
    entries.try_emplace(++position, keeper::Entry{term, {body.begin(), body.end()}});
  }
  on_answer(salvage.answer, entries.size() > before);
}

bool Gathering::on_part(MemberId from, const SnapshotPart& part) {
  if (!is_asked(from) || part.covers != sources_.back().snapshot || part.bytes.empty())
    return false;
  parts_.resize(part.parts);
  Bytes& kept = parts_[part.number];
  on_answer(part.answer, kept.empty());
  kept.assign(part.bytes.begin(), part.bytes.end());
  if (std::ranges::any_of(parts_, &Bytes::empty)) return true;
  StoredSnapshot snapshot{part.covers};
  for (const Bytes& bytes : parts_)
    snapshot.bytes.insert(snapshot.bytes.end(), bytes.begin(), bytes.end());
  sources_.back().snapshot = 0;
  if (Ledger(replica_.transport).restore(snapshot))
    given_.snapshots[part.covers] = std::move(snapshot);
  return true;
}

void Gathering::on_answer(const InAnswer& answer, bool of_use) {
  const Time now = replica_.now();
  if (of_use) {
    has_progressed_ = true;
    progress_at_ = now;
    due_ = now + kAskAgainAfter;
  }
  if (answer.last && answer.question == question_ && has_progressed_) due_ = now;
}

Position Gathering::corroborated() const {
  const MemberId holder = sources_.back().member;
  Position through = 0;
  const auto consult = [&](const StoredSnapshot& snapshot) {
    Ledger ledger(replica_.transport);
    if (given_.entries.empty() || !ledger.restore(snapshot)) return;
    const Summary summary = Summary::of(snapshot.bytes);
    for (const auto& [position, held] : given_.entries) {
      if (position > through &&
          has_entry(summary, ledger, position, held, holder, answers_.at(holder).log.history))
        through = position;
    }
  };
  for (const auto& [covers, start] : replica_.snapshots.starts()) consult(*start);
  for (const auto& [covers, start] : replica_.older_entries.salvaged.snapshots) consult(start);
  for (const auto& [covers, start] : draft_.pieces.snapshots) consult(start);
  return through;
}

void Gathering::finish_with(const Source& source) {
  if (source.is_doubted) {
    const Position through = corroborated();
    given_.entries.erase(given_.entries.upper_bound(through), given_.entries.end());
    given_.snapshots.erase(given_.snapshots.upper_bound(through), given_.snapshots.end());
  }
  Salvaged& salvaged = draft_.pieces;
  Salvaged given = std::exchange(given_, {});
  salvaged.snapshots.merge(given.snapshots);
  source.is_beginning ? salvaged.add_beginning(std::move(given.entries))
                      : salvaged.entries.merge(given.entries);
}

bool Gathering::ask_sources(Position stored, Alarm& alarm) {
  const Time now = replica_.now();
  for (; !sources_.empty(); sources_.pop_back()) {
    Source& source = sources_.back();
    if (now >= due_) {
      std::optional<Fetch> fetch = question_for(source, stored);
      const bool has_stalled = now - progress_at_ >= kHostIsGoneAfter;
      if (has_stalled) {
        for (Source& other : sources_) other.is_out_of_reach |= other.member == source.member;
      }
      if (!fetch || source.is_out_of_reach) {
        if (fetch) passed_over_.insert(source.member);
        progress_at_ = now;
        parts_.clear();
        finish_with(source);
        continue;
      }
      // The number differs from those of the fetcher's questions, and from those of any earlier
      // gathering.
      fetch->question = question_ = std::max<uint64_t>(question_ + 1, replica_.stamp().count());
      fetch->datagrams = kMostDatagramsInAnAnswer;
      replica_.post.send(source.member, *fetch);
      has_progressed_ = false;
      due_ = now + std::max(kAskAgainAfter, replica_.post.timeout(source.member));
    }
    alarm.no_later_than(due_);
    return false;
  }
  return true;
}

bool Gathering::collect(Position stored, Alarm& alarm) {
  while (step_ < Step::kCollected) {
    if (std::exchange(step_, Step::kCollecting) == Step::kPlanning) plan();
    if (!ask_sources(stored, alarm)) return false;
    step_ = Step::kPlanning;
    // Members may have sent this peer more of the log in the usual way meanwhile.
    if (planned_for_ != std::pair(replica_.store.end(), replica_.settled())) continue;
    if (holder_of_newest_ == kNobody) {
      draft_.keep_own_log(committed_);
    } else if (!draft_.assemble(newest_.end.position, committed_)) {
      holder_of_newest_ == kKeeperId ? backup_.reset() : void(answers_.erase(holder_of_newest_));
      newest_ = {};
      continue;
    }
    for (auto& [member, answer] : answers_) answer.is_exhausted = !passed_over_.contains(member);
    step_ = Step::kCollected;
  }
  return true;
}

bool Gathering::write(Alarm& alarm) {
  step_ = Step::kWriting;
  if (draft_.write(committed_)) return true;
  alarm.no_later_than(replica_.now() + kAskAgainAfter);
  return false;
}

// The keeper's later history may have replaced the last leaves of the draft since.
bool Gathering::has_written_all() const {
  const LogStore& store = replica_.store;
  const Ledger& ledger = replica_.whole_ledger();
  return std::ranges::all_of(answers_, [&](const auto& answer) {
    const Holdings& log = answer.second.log;
    const Device* device = ledger.device(answer.first);
    return log.settled <= store.last() || !fits_draft(log) ||
           start_of(log.history) < start_of(store.seating().history) ||
           (device && ledger.person_of(*device).banned());
  });
}

// A host that is still running has reported everything that it ever acknowledged, so its later
// entries are dropped. They would otherwise keep indexes that a later host may have given to other
// events. Their authors will offer them again.
void Gathering::drop_what_was_never_acknowledged() {
  LogStore& store = replica_.store;
  const TermTag last = store.tag_at(store.last());
  const auto wrote_last = [&](BootId run) { return last == tag_of(store.end().term, run); };
  const bool is_running =
      wrote_last(replica_.run().boot) ||
      std::ranges::any_of(replica_.transport.contacts(), [&](const Contact& contact) {
        const auto answer = answers_.find(contact.id);
        return answer != answers_.end() && answer->second.is_fresh && wrote_last(contact.boot);
      });
  Position keep = store.last();
  while (is_running && keep > replica_.settled() && store.tag_at(keep) == last) --keep;
  if (store.is_kept() && store.seating_at(keep).is_kept()) store.truncate(keep);
}

}  // namespace lanternhall::control
