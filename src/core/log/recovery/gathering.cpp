#include "core/log/recovery/gathering.h"

#include "core/log/replica/access_list.h"

namespace lanternhall::control {
namespace {

constexpr Duration kAskAgainAfter = 200ms;
// A program that has just started needs this long to meet those who are there.
constexpr Duration kMetWithin = 2s;

Canvass canvass_by(Replica& replica) {
  return {replica.stamp(),
          promotions_of(replica.id(), replica.whole_ledger(), *replica.context.config.suite)};
}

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

bool Gathering::canvass(Alarm& alarm) {
  if (has_canvassed_) return true;
  const Time now = replica_.now();
  bool awaits_any = now < replica_.started + kMetWithin;
  for (const Contact& contact : replica_.transport.contacts()) {
    if (answers_.contains(contact.id)) continue;
    awaits_any |=
        now - std::max(contact.last_heard, began_ - kIdlePatience + kPatience) < kIdlePatience;
    if (now >= due_) replica_.post.send(contact.id, canvass_by(replica_));
  }
  if (now >= due_) {
    replica_.transport.seek_members();
    due_ = now + kAskAgainAfter;
  }
  alarm.no_later_than(due_);
  has_canvassed_ = !awaits_any || now - began_ >= kHostIsGoneAfter;
  return has_canvassed_;
}

void Gathering::on_holdings(MemberId from, const Holdings& holdings) {
  if (!has_canvassed_ && replica_.time_of(holdings.stamp) >= began_) answers_[from] = holdings;
}

bool Gathering::fits(const Holdings& holdings) const {
  const Position shared = std::min(replica_.settled(), holdings.end.position);
  return !replica_.store.differs(shared, holdings.lineage.tag_at(shared));
}

bool Gathering::holds_other_branch(MemberId member) const {
  const auto answer = answers_.find(member);
  return answer != answers_.end() && !fits(answer->second) &&
         start_of(answer->second.history) >= start_of(replica_.store.seating().history);
}

bool Gathering::has_all_of(MemberId member) const {
  const auto answer = answers_.find(member);
  return answer != answers_.end() && fits(answer->second) &&
         answer->second.end <= replica_.store.end();
}

bool Gathering::has_found_later_branch() const {
  return std::ranges::any_of(answers_, [this](const auto& answer) {
    return start_of(answer.second.history) > start_of(replica_.store.seating().history) &&
           !fits(answer.second);
  });
}

bool Gathering::is_worth_collecting() const {
  return has_plan_ || std::ranges::any_of(answers_, [this](const auto& answer) {
           return answer.second.end > replica_.store.end() && fits(answer.second);
         });
}

void Gathering::plan() {
  const Holdings own = replica_.holdings();
  const Holdings* newest = &own;
  newest_ = kNobody;
  for (const auto& [member, holdings] : answers_) {
    if (replica_.leader.is_self() || holdings.end <= newest->end ||
        holdings.end.position < own.settled || !fits(holdings))
      continue;
    newest = &holdings;
    newest_ = member;
  }
  end_ = newest->end.position;
  // How far a log is known to be part of the newest.
  const auto shared = [&](const Holdings& log) -> Position {
    const TermTag last = log.lineage.tag_at(log.end.position);
    if (&log == newest || (last != TermTag::kUnknown && log.end.position <= end_ &&
                           last == newest->lineage.tag_at(log.end.position)))
      return log.end.position;
    const TermTag tag = newest->lineage.tag_at(log.settled);
    const bool agrees = tag == TermTag::kUnknown ? log.history == newest->history
                                                 : tag == log.lineage.tag_at(log.settled);
    return agrees && log.settled <= end_ ? log.settled : 0;
  };
  committed_ = own.settled;
  sources_.clear();
  for (const auto& [member, holdings] : answers_) {
    const std::vector<Source> more = sources_in(member, holdings, shared(holdings));
    if (more.empty()) continue;
    committed_ = std::max(committed_, holdings.settled);
    sources_.insert(member == newest_ ? sources_.end() : sources_.begin(), more.begin(),
                    more.end());
  }
  for (const auto& [member, holdings] : answers_) {
    if (holdings.history >= newest->history || shared(holdings) > 0 ||
        newest->lineage.tag_at(holdings.settled) != TermTag::kUnknown)
      continue;
    for (Source source : sources_in(member, holdings, std::min(holdings.settled, end_))) {
      source.is_doubted = true;
      sources_.insert(sources_.begin(), source);
    }
  }
  replica_.commit_through(std::max(own.settled, std::min(committed_, shared(own))));
  replica_.older_entries.salvaged = {};
  progress_at_ = due_ = replica_.now();
}

std::vector<Gathering::Source> Gathering::sources_in(MemberId member, const Holdings& log,
                                                     Position shared) {
  std::vector<Source> sources;
  const auto add = [&](Position after, Position through, Position snapshot) {
    const Stretch held{std::max(after, log.oldest), std::min(through, shared)};
    if (held.after < held.through)
      sources.push_back({member, held, snapshot, held.after == 0 && log.last_gap > 0});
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

// The next fetch from this source, if any. It first narrows the source's range to exclude the
// entries that are already here.
std::optional<Fetch> Gathering::question_for(Source& source, Position stored) const {
  const Salvaged& salvaged = replica_.older_entries.salvaged;
  const Position oldest = replica_.store.oldest();
  // The last committed entry is asked for too, since logs of earlier releases have no tags.
  const auto is_wanted = [&](Position position) {
    if (given_.entries.contains(position)) return false;
    // Any later entry may be the one that proves the earlier ones to be of this branch.
    if (source.is_doubted && !given_.entries.empty()) return true;
    const bool is_newer = position > oldest && position >= replica_.settled();
    return !salvaged.entries.contains(position) &&
           (is_newer ? newest_ != kNobody : position <= oldest && position >= stored);
  };
  Fetch fetch{.purpose = Fetch::Purpose::kSalvageSnapshot, .snapshot = source.snapshot};
  const bool follows_gap = source.held.after > 0 && is_wanted(source.held.after);
  if (follows_gap && source.snapshot != 0 && !salvaged.snapshots.contains(source.snapshot)) {
    const auto lacking = std::ranges::find_if(parts_, &Bytes::empty);
    fetch.wanted.push_back({static_cast<Position>(lacking - parts_.begin()), kMostSnapshotParts});
    return fetch;
  }
  source.snapshot = 0;
  Stretch& held = source.held;
  while (held.after < held.through && !is_wanted(held.after + 1)) ++held.after;
  Stretch hole{held.after, held.after};
  while (hole.through < held.through && is_wanted(hole.through + 1)) ++hole.through;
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

void Gathering::on_part(MemberId from, const SnapshotPart& part) {
  if (!is_asked(from) || part.covers != sources_.back().snapshot || part.bytes.empty()) return;
  parts_.resize(part.parts);
  Bytes& kept = parts_[part.number];
  on_answer(part.answer, kept.empty());
  kept.assign(part.bytes.begin(), part.bytes.end());
  if (std::ranges::any_of(parts_, &Bytes::empty)) return;
  StoredSnapshot snapshot{part.covers};
  for (const Bytes& bytes : parts_)
    snapshot.bytes.insert(snapshot.bytes.end(), bytes.begin(), bytes.end());
  sources_.back().snapshot = 0;
  if (Ledger(replica_.transport).restore(snapshot))
    given_.snapshots[part.covers] = std::move(snapshot);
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
          has_entry(summary, ledger, position, held, holder, answers_.at(holder).history))
        through = position;
    }
  };
  for (const auto& [covers, start] : replica_.snapshots.starts()) consult(*start);
  for (const auto& [covers, start] : replica_.older_entries.salvaged.snapshots) consult(start);
  return through;
}

void Gathering::finish_with(const Source& source) {
  if (source.is_doubted) {
    const Position through = corroborated();
    given_.entries.erase(given_.entries.upper_bound(through), given_.entries.end());
    given_.snapshots.erase(given_.snapshots.upper_bound(through), given_.snapshots.end());
  }
  Salvaged& salvaged = replica_.older_entries.salvaged;
  Salvaged given = std::exchange(given_, {});
  salvaged.snapshots.merge(given.snapshots);
  source.is_beginning ? salvaged.add_beginning(std::move(given.entries))
                      : salvaged.entries.merge(given.entries);
}

bool Gathering::collect(Position stored, Alarm& alarm) {
  const Time now = replica_.now();
  if (!std::exchange(has_plan_, true)) plan();
  for (; !sources_.empty(); sources_.pop_back()) {
    const MemberId source = sources_.back().member;
    if (now >= due_) {
      std::optional<Fetch> fetch = question_for(sources_.back(), stored);
      if (!fetch || now - progress_at_ >= kHostIsGoneAfter) {
        progress_at_ = now;
        parts_.clear();
        finish_with(sources_.back());
        continue;
      }
      // The number differs from those of the fetcher's questions, and from those of any earlier
      // gathering.
      fetch->question = question_ = std::max<uint64_t>(question_ + 1, replica_.stamp().count());
      fetch->datagrams = kMostDatagramsInAnAnswer;
      replica_.post.send(source, *fetch);
      has_progressed_ = false;
      due_ = now + std::max(kAskAgainAfter, replica_.post.timeout(source));
    }
    alarm.no_later_than(due_);
    return false;
  }
  alarm.no_later_than(now + kAskAgainAfter);
  return extend_log();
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
        return answers_.contains(contact.id) && wrote_last(contact.boot);
      });
  Position keep = store.last();
  while (is_running && keep > replica_.settled() && store.tag_at(keep) == last) --keep;
  if (store.is_kept() && store.seating_at(keep).is_kept()) store.truncate(keep);
}

bool Gathering::extend_log() {
  const LogStore& store = replica_.store;
  Salvaged& salvaged = replica_.older_entries.salvaged;
  for (Position next = replica_.settled(); newest_ != kNobody && next <= end_; ++next) {
    if (const auto found = salvaged.entries.extract(next)) {
      const keeper::Entry& entry = found.mapped();
      if (entry.term < store.term_at(next - 1) || !replica_.take({entry.term, next}, entry.body)) {
        answers_.erase(newest_);
        plan();
        return false;
      }
      replica_.raise_term(entry.term);
      replica_.commit_through(std::min(next, committed_));
    } else if (next > replica_.settled()) {
      const auto bridge = salvaged.snapshots.lower_bound(next);
      if (bridge == salvaged.snapshots.end()) break;
      if (!skip_to(bridge->second)) return false;
      next = bridge->first;
    }
  }
  return true;
}

// After the skip the store no longer offers its old entries. The keeper must still get them, so
// they are salvaged first.
bool Gathering::skip_to(const StoredSnapshot& snapshot) {
  if (!replica_.apply_settled() || !replica_.salvage_own_log(replica_.settled())) return false;
  replica_.skip_to(snapshot);
  return true;
}

}  // namespace lanternhall::control
