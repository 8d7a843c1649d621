#include "core/log/store/log_store.h"

#include <stdexcept>
#include <utility>

namespace lanternhall::control {
namespace {

constexpr uint64_t kFormatVersion = 5;
constexpr uint64_t kLastWithoutExtensions = 4;
constexpr Duration kGatherFor = 2s;
constexpr Duration kWorthWaitingFor = 100ms;
constexpr Duration kRetryAfter = 500ms;
constexpr Duration kLongestWrite = 1s;  // a longer one means that the machine slept
constexpr Duration kHungAfter = 4s;
constexpr Duration kSlowDiskHungAfter = 10s;
// A write may take two syncs where the one before it took one.
constexpr double kSlowerIsHung = 2.5;
constexpr size_t kMostUnwrittenOlder = 256;
constexpr size_t kLongestVarint = 10;
constexpr size_t kFramingBytes = kLongestVarint + 2;  // an entry's term and length

Bytes record_of(Term term, ByteView body) {
  Bytes record(kLongestVarint + body.size());
  Writer out(record);
  out.varint(term);
  out.raw(body);
  record.resize(out.size());
  return record;
}

}  // namespace

LogStore::LogStore(Context& context, const StoredState& stored) : context_(context) {
  load(stored);
}

void LogStore::note_damage(const std::string& what) {
  failure_ = "the state folder is damaged: " + what;
}

void LogStore::note_later_rules() {
  failure_ = "a later release of Lanternhall has written this call's log, so upgrade to join";
}

void LogStore::load(const StoredState& stored) {
  const bool is_new = stored.header.empty() && !stored.holds_log();
  const std::optional<OldHeader> old = is_new ? std::nullopt : load_header(stored.header);
  if (!failure_.empty()) return;
  if (stored.snapshot.covers > 0) forget_through(Summary::of(stored.snapshot.bytes));
  if (base() != stored.snapshot.covers || base_.end.term > term_) {
    return note_damage("its snapshot cannot be read");
  }
  oldest_ = stored.missing;
  const size_t covered = std::min<uint64_t>(base() - stored.left_out, stored.records.size());
  for (const Bytes& record : std::span(stored.records).subspan(covered)) {
    Reader in(record);
    const Term term = in.varint_up_to(term_);
    const ByteView body = in.rest();
    if (!in.ok() || term < term_at(last()) || !decode(body)) {
      if (names_later_rules(body)) return note_later_rules();
      return note_damage("log entry " + std::to_string(last() + 1) + " cannot be read");
    }
    append(term, body);
  }
  if (old) {
    imported_ = old->judge({end(), council_position_, seating_}, stored.mark);
    join_offset_ = old->join_offset();
    tenants_ = old->tenants();
  }
  if (last() == 0 && tenants_ == Tenants::unknown()) tenants_ = {};
  durable_ = last();
  durable_tenants_ = tenants_;
}

std::optional<OldHeader> LogStore::load_header(ByteView header) {
  Reader in(header);
  const uint64_t version = in.varint();
  if (in.ok() && (version < 1 || version > kFormatVersion)) {
    failure_ = "the state folder has format " + std::to_string(version) +
               ", and this program reads format " + std::to_string(kFormatVersion);
    return std::nullopt;
  }
  Decoder{in}(term_, voted_for_);
  std::optional<OldHeader> old;
  if (version <= OldHeader::kLastVersion) {
    old.emplace(version, in);
  } else {
    Decoder{in}(join_offset_, tenants_, imported_, kept_);
    const ByteView receipt = in.blob();
    receipt_.assign(receipt.begin(), receipt.end());
    if (in.remaining() > 0) Decoder{in}(reentry_);
    // Format 4 has mutes up to its last four bytes, which are a date that is no longer used.
    const bool is_extended = version > kLastWithoutExtensions;
    Reader mutes(is_extended ? in.blob() : in.rest());
    while (mutes.remaining() > (is_extended ? 0 : sizeof(uint32_t))) {
      auto& [author, number] = mutes_ahead_.emplace_back();
      Decoder{mutes}(author, number);
    }
    if (!mutes.ok()) in.fail();
    if (is_extended)
      Decoder{in}.extensions(extension<15>(is_in_meeting_), extension<110>(all_left_at_));
  }
  if (!in.ok()) note_damage("its header cannot be read");
  return old;
}

Bytes LogStore::encode_header() const {
  Bytes header((18 + Tenants::kMost + 2 * mutes_ahead_.size()) * kLongestVarint + receipt_.size());
  Writer out(header);
  Encoder{out}(kFormatVersion, term_, voted_for_, join_offset_, tenants_, imported_, kept_,
               ByteView(receipt_), reentry_);
  const size_t mutes = out.size();
  for (const auto& [author, number] : mutes_ahead_) Encoder{out}(author, number);
  out.close_blob(mutes);
  Encoder{out}.extensions(extension<15>(is_in_meeting_), extension<110>(all_left_at_));
  header.resize(out.size());
  return header;
}

void LogStore::set_vote(Term term, MemberId voted_for) {
  // Terms never fall, or a replaced host could be followed again.
  LANTERNHALL_REQUIRE(term >= term_);
  term_ = term;
  voted_for_ = voted_for;
  vote_header_ = ++header_;
  note_change();
}

void LogStore::set_kept(Position position, const Bytes& receipt) {
  if (position <= kept_) return;
  kept_ = position;
  holds_back_ &= position < last();
  if (!receipt.empty()) receipt_ = receipt;
  ++header_;
  if (is_kept()) note_change();  // a write of its own could hold up a voter's next one
}

void LogStore::set_tenants(const Tenants& tenants) {
  if (std::exchange(tenants_, tenants) == tenants) return;
  vote_header_ = ++header_;
  note_change();
}

HistoryId LogStore::history() const {
  return std::max(followed_, imported() ? imported()->history : seating_.history);
}

bool LogStore::reaches_history(Position position) const {
  return start_of(followed_) <= start_of(seating_.history) &&
         (openings_.empty() || openings_.back().position <= position);
}

HistoryId LogStore::history_claiming(Position position, Position commit) const {
  HistoryId history = 0;
  for (const Opening& opening : openings_) {
    if (opening.follows != 0 && opening.follows < position && opening.position <= commit)
      history = opening.history;
  }
  return history;
}

void LogStore::raise_join_offset(uint64_t offset) {
  if (offset <= join_offset_) return;
  join_offset_ = offset;
  ++header_;
  note_change();
}

void LogStore::set_reentry(uint64_t number) {
  reentry_ = number;
  vote_header_ = ++header_;
  note_change();
}

void LogStore::set_in_meeting(bool is_in_meeting) {
  if (std::exchange(is_in_meeting_, is_in_meeting) == is_in_meeting) return;
  ++header_;
  note_change();
}

void LogStore::note_all_left_at(Position applied) {
  all_left_at_ = applied;
  ++header_;
  note_change();
}

uint64_t LogStore::last_mute_ahead(BootId author) const {
  const auto last = std::ranges::find(mutes_ahead_, author, &std::pair<BootId, uint64_t>::first);
  return last == mutes_ahead_.end() ? 0 : last->second;
}

void LogStore::note_mute_ahead(BootId author, uint64_t number) {
  constexpr size_t kMostAuthors = 64;
  std::erase_if(mutes_ahead_, [&](const auto& mute) { return mute.first == author; });
  if (mutes_ahead_.size() >= kMostAuthors) mutes_ahead_.erase(mutes_ahead_.begin());
  mutes_ahead_.emplace_back(author, number);
  ++header_;
  note_change();
}

Term LogStore::term_at(Position position) const {
  return position > base() ? record_at(position).term : position == base() ? base_.end.term : 0;
}

bool LogStore::holds(const LogEnd& entry) const {
  if (entry.position < base()) return entry.term <= base_.end.term;
  return entry.position <= last() && term_at(entry.position) == entry.term;
}

size_t LogStore::bytes_through(Position position) const {
  return position == base() ? base_bytes_ : record_at(position).total_bytes;
}

size_t LogStore::bytes_between(Position after, Position through) const {
  if (through <= after) return 0;
  return after < base() ? SIZE_MAX : bytes_through(through) - bytes_through(after);
}

Position LogStore::first_within(size_t bytes, Position after, Position through) const {
  Position first = through;
  while (first > after && bytes_between(first - 1, through) <= bytes) --first;
  return first;
}

Position LogStore::pack(Position after, Position through, Writer& out) const {
  for (; after < through && bytes_between(after, after + 1) <= out.room(); ++after) {
    out.varint(term_at(after + 1));
    out.blob(body_at(after + 1));
  }
  return after;
}

void LogStore::append(Term term, ByteView body) {
  const size_t total = bytes_through(last()) + body.size() + kFramingBytes;
  records_.push_back({term, total, Bytes(body.begin(), body.end())});
  if (const Entry entry = entry_at(last()); entry.kind == EntryKind::kCouncil) {
    const Seating& next = entry.seating;
    if (start_of(next.history) > start_of(seating_.history))
      openings_.push_back({last(), next.history_follows, next.history});
    adopt_council(last());
  }
  note_change();
}

void LogStore::truncate(Position keep) {
  // What a snapshot covers is committed, and so is never replaced.
  LANTERNHALL_REQUIRE(base() <= keep && keep <= last());
  records_.resize(keep - base());
  durable_ = std::min(durable_, keep);
  if (all_left_at_ > keep) note_all_left_at(0);
  if (kept_ > keep) {
    kept_ = keep;
    ++header_;
  }
  if (writing_) writing_->through = std::min(writing_->through, keep);
  if (council_position_ <= keep) return;
  lineage_.truncate(keep);
  std::erase_if(openings_, [keep](const Opening& opening) { return opening.position > keep; });
  adopt_council(last_council_through(keep));
}

// base() if the snapshot covers it.
Position LogStore::last_council_through(Position position) const {
  while (position > base() && entry_at(position).kind != EntryKind::kCouncil) --position;
  return std::max(position, base());
}

Seating LogStore::seating_at(Position position) const {
  if (position >= council_position_) return seating_;
  position = last_council_through(position);
  return position == base() ? base_.seating : entry_at(position).seating;
}

void LogStore::adopt_council(Position position) {
  const bool covered = position == base();
  seating_ = covered ? base_.seating : entry_at(position).seating;
  council_position_ = covered ? base_.council_position : position;
  if (covered) lineage_ = base_.lineage;
  lineage_.note(position, seating_.tag);
}

void LogStore::forget_through(const Summary& summary) {
  const Position through = summary.end.position;
  if (through <= base()) return;
  if (!records_.empty()) {
    base_bytes_ = bytes_through(through);
    records_.erase(records_.begin(), records_.begin() + static_cast<ptrdiff_t>(through - base()));
  }
  base_ = summary;
  if (council_position_ <= through) adopt_council(through);
}

void LogStore::start_from(const StoredSnapshot& snapshot) {
  oldest_ = snapshot.covers;
  forget_through(Summary::of(snapshot.bytes));
  compact(snapshot);
}

void LogStore::skip_to(const StoredSnapshot& snapshot) {
  truncate(std::max(kept(), base()));
  records_.clear();
  start_from(snapshot);
}

void LogStore::compact(const StoredSnapshot& snapshot) {
  snapshot_ = snapshot;
  // A disk that stays full is left with a gap, rather than have memory grow.
  if (failing()) {
    forget_through(Summary::of(snapshot.bytes));
    if (durable_ < base()) note_gap();
  }
  hurry();
}

// A voter fetches what comes before oldest(), and so closes the gap once there is room.
void LogStore::note_gap() {
  oldest_ = base();
  older_.clear();
  if (writing_) writing_->older = 0;
}

bool LogStore::takes_older() const {
  return oldest_ > 0 && !failing() && older_.size() < kMostUnwrittenOlder;
}

void LogStore::add_older(Position after, ByteView entries) {
  std::vector<Bytes> records;
  for (Reader in(entries); after + records.size() < oldest_;) {
    const Term term = in.varint();
    records.push_back(record_of(term, in.blob()));
  }
  oldest_ -= records.size();
  std::move(records.rbegin(), records.rend(), std::back_inserter(older_));
  hurry();
}

void LogStore::note_change() { write_due_ = std::min(write_due_, context_.now + kGatherFor); }

Position LogStore::secure(Position wanted, Alarm& alarm) {
  if (wanted <= durable_) return wanted;
  hurry();
  const Time given_up_at = (writing_ ? writing_->began : context_.now) + kWorthWaitingFor;
  if (failed_ || write_time_ > kWorthWaitingFor || context_.now >= given_up_at) return wanted;
  alarm.no_later_than(given_up_at);
  return durable_;
}

Duration LogStore::write_time() const { return std::min(write_time_, kLongestWrite); }

bool LogStore::failing() const {
  if (failed_ || !writing_) return failed_;
  return context_.now - writing_->began >
         std::clamp(scaled(write_time_, kSlowerIsHung), kHungAfter, kSlowDiskHungAfter);
}

void LogStore::on_write_done(WriteId write, bool durable) {
  if (!writing_ || writing_->id != write) return;
  failed_ = !durable;
  write_time_ = context_.now - writing_->began;
  if (durable) {
    durable_ = writing_->through;
    durable_header_ = writing_->header;
    durable_tenants_ = writing_->tenants;
    older_.erase(older_.begin(), older_.begin() + static_cast<ptrdiff_t>(writing_->older));
    if (writing_->snapshot) {
      forget_through(*writing_->snapshot);
      if (snapshot_->covers == writing_->snapshot->end.position) snapshot_.reset();
    }
  } else {
    retry_at_ = context_.now + kRetryAfter;
    hurry();
  }
  writing_.reset();
}

void LogStore::hold_back_uncommitted() {
  if (std::exchange(holds_back_, true) || (writing_ ? writing_->through : durable_) <= writable())
    return;
  durable_ = std::min(durable_, writable());
  if (writing_) writing_->through = writable();
  ++header_;  // so that there is something to write
  hurry();
}

void LogStore::write_at_most(std::optional<Position> position) {
  if (std::exchange(write_limit_, position) && !position) note_change();
}

Position LogStore::writable() const {
  const Position end =
      holds_back_ && is_kept() ? std::max({kept(), council_position_, base()}) : last();
  return std::min(end, std::max(write_limit_.value_or(end), base()));
}

bool LogStore::is_written() const {
  return durable_ >= writable() && durable_header_ == header_ && !snapshot_ && older_.empty();
}

void LogStore::flush() {
  if (!is_written()) write_changes();
}

void LogStore::poll(Alarm& alarm) {
  if (writing_) return;
  if (is_written()) write_due_ = kNever;
  if (const Time due = std::max(write_due_, retry_at_); context_.now < due) {
    return alarm.no_later_than(due);
  }
  write_changes();
}

void LogStore::write_changes() {
  DiskWrite write{.id = ++last_write_,
                  .snapshot = snapshot_,
                  .keep = durable_,
                  .skip = base() - std::min(durable_, base()),
                  .older = {oldest_, {older_.rbegin(), older_.rend()}}};
  if (durable_header_ != header_) write.header = encode_header();
  for (Position position = durable_ + write.skip + 1; position <= writable(); ++position) {
    write.append.push_back(record_of(term_at(position), body_at(position)));
  }
  writing_ =
      Write{write.id,      header_, std::max(durable_, writable()), context_.now, std::nullopt,
            older_.size(), tenants_};
  if (snapshot_) writing_->snapshot = Summary::of(snapshot_->bytes);
  write_due_ = kNever;
  context_.driver.write(std::move(write));
}

}  // namespace lanternhall::control
