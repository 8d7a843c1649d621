#include "core/log/store.h"

#include <stdexcept>

namespace lanternhall::control {
namespace {

constexpr uint64_t kFormatVersion = 1;
constexpr Duration kGatherFor = 2s;
constexpr Duration kRetryAfter = 500ms;
constexpr Duration kLongestWrite = 1s;  // more is a sleep
constexpr size_t kLongestVarint = 10;
constexpr size_t kFramingBytes = kLongestVarint + 2;  // an entry's term and length

[[noreturn]] void throw_damaged(const std::string& what) {
  throw std::runtime_error("the state folder is damaged: " + what);
}

}  // namespace

Store::Store(Context& context, const StoredState& stored) : context_(context) {
  if (!stored.header.empty() || !stored.records.empty()) load_header(stored.header);
  for (const Bytes& record : stored.records) {
    Reader in(record);
    const Term term = in.varint_up_to(term_);
    const ByteView body = in.rest();
    if (!in.ok() || term < term_at(last()) || !decode(body)) {
      throw_damaged("log entry " + std::to_string(last() + 1) + " cannot be read");
    }
    append(term, body);
  }
  durable_ = last();
  write_due_ = kNever;
}

void Store::load_header(ByteView header) {
  Reader in(header);
  const uint64_t version = in.varint();
  if (in.ok() && version != kFormatVersion) {
    throw std::runtime_error("the state folder has format " + std::to_string(version) +
                             ", and this program reads format " + std::to_string(kFormatVersion));
  }
  Decoder{in}(term_, voted_for_);
  if (in.remaining() > 0) Decoder{in}(unshared_from_);
  if (in.remaining() > 0) Decoder{in}(led_two_in_);
  if (in.remaining() > 0) Decoder{in}(lineage_);
  if (!in.ok()) throw_damaged("its header cannot be read");
}

Bytes Store::encode_header() const {
  Bytes header(5 * kLongestVarint + sizeof(Lineage) * 2);
  Writer out(header);
  Encoder{out}(kFormatVersion, term_, voted_for_, unshared_from_, led_two_in_, lineage_);
  header.resize(out.size());
  return header;
}

void Store::set_vote(Term term, MemberId voted_for) {
  term_ = term;
  voted_for_ = voted_for;
  ++header_;
  note_change();
}

void Store::set_unshared_from(Position position) {
  unshared_from_ = position;
  ++header_;
  note_change();
}

void Store::set_led_two_in(Term term) {
  if (term == led_two_in_) return;
  led_two_in_ = term;
  ++header_;
  note_change();
}

void Store::set_lineage(const Lineage& lineage) {
  lineage_ = lineage;
  ++header_;
  note_change();
}

Term Store::term_at(Position position) const {
  return position == 0 ? 0 : records_[position - 1].term;
}

size_t Store::bytes_between(Position after, Position through) const {
  if (through <= after) return 0;
  return records_[through - 1].total_bytes - (after == 0 ? 0 : records_[after - 1].total_bytes);
}

Position Store::last_within(size_t bytes, Position after, Position through) const {
  Position position = after;
  while (position < through && bytes_between(after, position + 1) <= bytes) ++position;
  return position;
}

Position Store::pack(Position after, Position through, Writer& out) const {
  through = last_within(out.room(), after, through);
  for (Position position = after + 1; position <= through; ++position) {
    out.varint(term_at(position));
    out.blob(body_at(position));
  }
  return through;
}

void Store::append(Term term, ByteView body) {
  const size_t total = bytes_between(0, last()) + body.size() + kFramingBytes;
  records_.push_back({term, total, Bytes(body.begin(), body.end())});
  if (entry_at(last()).kind == EntryKind::kCouncil) adopt_council(last());
  note_change();
}

void Store::truncate(Position keep) {
  records_.resize(keep);
  durable_ = std::min(durable_, keep);
  if (writing_) writing_->through = std::min(writing_->through, keep);
  if (council_position_ <= keep) return;
  while (keep > 0 && entry_at(keep).kind != EntryKind::kCouncil) --keep;
  adopt_council(keep);
}

void Store::adopt_council(Position position) {
  const Entry entry = position == 0 ? Entry{} : entry_at(position);
  council_ = entry.council;
  third_ = entry.third;
  council_position_ = position;
}

void Store::note_change() { write_due_ = std::min(write_due_, context_.now + kGatherFor); }

void Store::on_write_done(WriteId write, bool durable) {
  if (!writing_ || writing_->id != write) return;
  failing_ = !durable;
  write_time_ = std::min(context_.now - writing_->began, kLongestWrite);
  if (durable) {
    durable_ = writing_->through;
    durable_header_ = writing_->header;
  } else {
    retry_at_ = context_.now + kRetryAfter;
    hurry();
  }
  writing_.reset();
}

void Store::poll(Alarm& alarm) {
  if (writing_) return;
  if (durable_ == last() && vote_is_durable()) write_due_ = kNever;
  if (const Time due = std::max(write_due_, retry_at_); context_.now < due) {
    return alarm.no_later_than(due);
  }
  DiskWrite write{.id = ++last_write_, .keep = durable_};
  if (!vote_is_durable()) write.header = encode_header();
  for (Position position = durable_ + 1; position <= last(); ++position) {
    Bytes& record = write.append.emplace_back(kLongestVarint + body_at(position).size());
    Writer out(record);
    out.varint(term_at(position));
    out.raw(body_at(position));
    record.resize(out.size());
  }
  writing_ = Write{write.id, header_, last(), context_.now};
  write_due_ = kNever;
  context_.driver.write(std::move(write));
}

}  // namespace lanternhall::control
