#include "core/log/store/log_store.h"

#include <stdexcept>
#include <utility>

namespace lanternhall::control {
namespace {

constexpr uint64_t kFormatVersion = 2;
constexpr Duration kGatherFor = 2s;
constexpr Duration kWorthWaitingFor = 100ms;
constexpr Duration kRetryAfter = 500ms;
constexpr Duration kLongestWrite = 1s;  // more is a sleep
constexpr Duration kHungAfter = 4s;
constexpr Duration kSlowDiskHungAfter = 10s;
// A write with a mark takes two syncs, and the one before it may have taken one.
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

Bytes mark_of(const Reach& reach) {
  Bytes mark(3 * kLongestVarint);
  Writer out(mark);
  Encoder{out}(reach);
  mark.resize(out.size());
  return mark;
}

}  // namespace

LogStore::LogStore(Context& context, const StoredState& stored) : context_(context) {
  load(stored);
}

void LogStore::note_damage(const std::string& what) {
  failure_ = "the state folder is damaged: " + what;
}

void LogStore::load(const StoredState& stored) {
  const bool is_new = stored.header.empty() && !stored.holds_log();
  const std::optional<FirstFormat> first_format =
      is_new ? std::nullopt : load_header(stored.header);
  if (!failure_.empty()) return;
  if (stored.snapshot.covers > 0) forget_through(Summary::of(stored.snapshot.bytes));
  if (base() != stored.snapshot.covers || base_.end.term > term_) {
    return note_damage("its snapshot cannot be read");
  }
  // Earlier releases did not note their meetings, and a snapshot hides who was in them.
  if (base() > 0 && first_format) lineage_.note_meeting(reach_at(base()).written_in);
  oldest_ = stored.missing;
  const size_t covered = std::min<uint64_t>(base() - stored.left_out, stored.records.size());
  for (const Bytes& record : std::span(stored.records).subspan(covered)) {
    Reader in(record);
    const Term term = in.varint_up_to(term_);
    const ByteView body = in.rest();
    if (!in.ok() || term < term_at(last()) || !decode(body)) {
      return note_damage("log entry " + std::to_string(last() + 1) + " cannot be read");
    }
    add_record(term, body);
  }
  if (first_format) migrate(*first_format);
  if (last() == 0 && tenants_ == Tenants::unknown()) tenants_ = {};
  Reader mark(stored.mark);
  if (const auto reach = read_as<Reach>(mark); mark.ok()) mark_ = reach;
  durable_ = last();
  durable_tenants_ = tenants_;
  // Earlier releases wrote no marks, and a folder that has moved has left its own behind.
  mark_is_due_ = (first_format || stored.mark.empty()) && !is_forgetful() && !keeper_;
  write_due_ = mark_is_due_ ? context_.now : kNever;
}

std::optional<LogStore::FirstFormat> LogStore::load_header(ByteView header) {
  Reader in(header);
  const uint64_t version = in.varint();
  if (in.ok() && (version < 1 || version > kFormatVersion)) {
    failure_ = "the state folder has format " + std::to_string(version) +
               ", and this program reads format " + std::to_string(kFormatVersion);
    return std::nullopt;
  }
  Decoder{in}(term_, voted_for_);
  if (in.remaining() > 0) Decoder{in}(unshared_from_);
  std::optional<FirstFormat> first_format;
  if (version == 1) {
    first_format.emplace();
    if (in.remaining() > 0) first_format->led_two_in = in.varint();
    if (in.remaining() > 0) lineage_ = Lineage::read_unelected(in);
    if (in.remaining() > 0) Decoder{in}(first_format->known_commit, join_offset_);
  } else {
    Decoder{in}(join_offset_, wrote_last_, writer_had_);
    lineage_ = Lineage::read(in);
  }
  tenants_ = version > 1 && in.remaining() > 0 ? read_as<Tenants>(in) : Tenants::unknown();
  if (version > 1 && in.remaining() > 0) {
    kept_ = in.varint();
    const ByteView receipt = in.blob();
    receipt_.assign(receipt.begin(), receipt.end());
  }
  if (!in.ok()) note_damage("its header cannot be read");
  return first_format;
}

void LogStore::migrate(const FirstFormat& header) {
  // The earliest headers do not say who led, and let either of a pair resume with the other.
  wrote_last_ = council_.size() == 1 || header.led_two_in.value_or(end().term) == end().term;
  // Two voters commit nothing unless both have it.
  const bool by_both = third_ == kNobody && header.known_commit >= council_position_;
  writer_had_ = by_both ? std::min(header.known_commit, last()) : 0;
  ++header_;
}

Bytes LogStore::encode_header() const {
  Bytes header((11 + Tenants::kMost) * kLongestVarint + lineage_.most_bytes() + receipt_.size());
  Writer out(header);
  Encoder{out}(kFormatVersion, term_, voted_for_, unshared_from_, join_offset_,
               wrote_last_ && !outdated_, writer_had_);
  lineage_.write(out);
  Encoder{out}(tenants_);
  if (kept_ > 0) Encoder{out}(kept_, ByteView(receipt_));
  header.resize(out.size());
  return header;
}

void LogStore::set_vote(Term term, MemberId voted_for) {
  term_ = term;
  voted_for_ = voted_for;
  ++header_;
  note_change();
}

void LogStore::set_kept(Position position, const Bytes& receipt) {
  if (position <= kept_) return;
  kept_ = position;
  if (!receipt.empty()) receipt_ = receipt;
  ++header_;
  note_change();
}

void LogStore::set_unshared_from(Position position) {
  unshared_from_ = position;
  ++header_;
  note_change();
}

LogEnd LogStore::shared_end() const {
  const Position through =
      unshared_from_ == 0 ? last() : std::clamp(unshared_from_ - 1, base(), last());
  return {term_at(through), through};
}

void LogStore::cede() {
  if (unshared_from_ > base()) {
    truncate(shared_end().position);
    set_unshared_from(0);
  }
  note_new_end(Origin::kReceived);
}

// A log of release 0.3 may be ahead of its writer's intact folder.
void LogStore::set_outdated(bool outdated) {
  if (!wrote_last_ || writer_had_ || std::exchange(outdated_, outdated) == outdated) return;
  ++header_;
  hurry();
}

// The write that stores the entry stores the header too.
void LogStore::note_new_end(Origin origin) {
  const bool own = origin == Origin::kOwn;
  if (wrote_last_ != own || writer_had_ || outdated_) ++header_;
  wrote_last_ = own;
  outdated_ = false;
  writer_had_.reset();
}

void LogStore::on_let_in() {
  let_in_ = true;
  if (!is_forgetful() || keeper_) return;
  mark_ = {};
  mark_is_due_ = true;
  hurry();
}

void LogStore::set_tenants(const Tenants& tenants) {
  if (std::exchange(tenants_, tenants) == tenants) return;
  ++header_;
  note_change();
}

void LogStore::set_lineage(const Lineage& lineage) {
  lineage_ = lineage;
  ++header_;
  note_change();
}

void LogStore::raise_join_offset(uint64_t offset) {
  if (offset <= join_offset_) return;
  join_offset_ = offset;
  ++header_;
  note_change();
}

Reach LogStore::reach_at(Position position) const {
  const LogEnd end{term_at(position), position};
  return {lineage_.written_in(end), end};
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

void LogStore::append(Term term, ByteView body, Origin origin) {
  note_new_end(origin);
  add_record(term, body);
}

void LogStore::add_record(Term term, ByteView body) {
  const size_t total = bytes_through(last()) + body.size() + kFramingBytes;
  records_.push_back({term, total, Bytes(body.begin(), body.end())});
  if (entry_at(last()).kind == EntryKind::kCouncil) adopt_council(last());
  note_change();
}

void LogStore::truncate(Position keep) {
  if (keep < last()) note_new_end(Origin::kReceived);
  records_.resize(keep - base());
  durable_ = std::min(durable_, keep);
  if (writing_) writing_->through = std::min(writing_->through, keep);
  if (council_position_ <= keep) return;
  while (keep > base() && entry_at(keep).kind != EntryKind::kCouncil) --keep;
  adopt_council(keep);
}

void LogStore::adopt_council(Position position) {
  const bool covered = position == base();
  const Entry entry =
      covered ? Entry{.council = base_.council, .third = base_.third, .key = base_.keeper}
              : entry_at(position);
  council_ = entry.council;
  third_ = entry.third;
  keeper_ = is_kept(council_) ? std::optional(entry.key) : std::nullopt;
  council_position_ = covered ? base_.council_position : position;
  if (council_.size() > 1 && lineage_.note_meeting(reach_at(position).written_in)) ++header_;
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
    if (writing_->mark) mark_is_due_ = false;
    own_mark_ = writing_->mark.value_or(own_mark_);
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

bool LogStore::is_written() const {
  return durable_ == last() && vote_is_durable() && !snapshot_ && older_.empty() && !mark_is_due_;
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

// Only the last writer of a small council could resume from an old copy with nobody to refuse it,
// so the mark has to pass each such state. Until it is let in, a run cannot know that it has: such
// a copy may be from before there were marks, or be ahead of this folder.
std::optional<LogStore::Mark> LogStore::next_mark() const {
  const Mark mark{reach_at(last()), let_in_ && !(wrote_last_ && is_small(council_))};
  const bool wanted = !mark.is_final || !own_mark_.is_final || mark.reach < own_mark_.reach;
  if (keeper_ || is_forgetful() || !(mark_is_due_ || (wanted && durable_ < last())))
    return std::nullopt;
  return mark;
}

void LogStore::write_changes() {
  DiskWrite write{.id = ++last_write_,
                  .snapshot = snapshot_,
                  .keep = durable_,
                  .skip = base() - std::min(durable_, base()),
                  .older = {oldest_, {older_.rbegin(), older_.rend()}}};
  if (!vote_is_durable()) write.header = encode_header();
  const std::optional<Mark> mark = next_mark();
  if (mark) write.mark = mark_of(mark->reach);
  for (Position position = durable_ + write.skip + 1; position <= last(); ++position) {
    write.append.push_back(record_of(term_at(position), body_at(position)));
  }
  writing_ =
      Write{write.id, header_, last(), context_.now, std::nullopt, older_.size(), mark, tenants_};
  if (snapshot_) writing_->snapshot = Summary::of(snapshot_->bytes);
  write_due_ = kNever;
  context_.driver.write(std::move(write));
}

}  // namespace lanternhall::control
