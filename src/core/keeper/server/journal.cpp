#include "core/keeper/server/journal.h"

#include <utility>

namespace lanternhall::keeper {
namespace {

constexpr Duration kRetryAfter = 500ms;
constexpr size_t kLatestRows = 100'000;
using Checksum = uint32_t;

// The name is covered too, so that a blob in the wrong place is noticed.
Checksum checksum_of(const CipherSuite& suite, ByteView bytes, ByteView name) {
  Secret key{};
  std::ranges::copy(name, key.begin());
  return static_cast<Checksum>(suite.short_hash(key, bytes));
}

}  // namespace

Journal::Journal(const CipherSuite& suite, Storage& storage) : suite_(suite), storage_(storage) {
  const std::optional<Bytes> stored = storage.meta();
  if (!stored || !stored->empty()) meta_ = decoded<Meta>(checked(stored, {})).value_or(Meta{});
  open_.after = meta_.last;
}

Meta& Journal::commit_meta() {
  hurry();
  meta_batch_ = open_batch();
  return meta_;
}

void Journal::begin_run(Run earliest) {
  std::vector<Cursor>& runs = commit_meta().runs;
  const Run after = std::max(meta_.era, runs.empty() ? 0 : runs.back().run);
  if (runs.size() == Meta::kMostRuns) runs.erase(runs.begin());
  runs.push_back({std::max(earliest, after + 1), meta_.last});
}

RowId Journal::common_with(const Cursor& cursor) const {
  const std::vector<Cursor>& runs = meta_.runs;
  if (runs.size() == Meta::kMostRuns && cursor.run < runs.front().run) return cursor.row;
  const auto found = std::ranges::find(runs, cursor.run, &Cursor::run);
  if (found == runs.end()) return 0;
  return std::min(cursor.row, found + 1 == runs.end() ? meta_.last : found[1].row);
}

std::optional<RecordId> Journal::record_of(RowId id) const {
  const RowId age = meta_.last - id;
  return age < latest_.size() ? std::optional(latest_[static_cast<size_t>(age)]) : std::nullopt;
}

RowId Journal::append(const RecordId& record, ByteView row) {
  latest_.push_front(record);
  if (latest_.size() > kLatestRows) latest_.pop_back();
  hurry();
  open_.rows.push_back(with_checksum(row, encode(++meta_.last)));
  open_bytes_ += row.size();
  meta_.bytes += row.size();
  return meta_.last;
}

void Journal::rewrite(RowId id, ByteView row, size_t freed) {
  hurry();
  open_.rewritten.emplace_back(id, with_checksum(row, encode(id)));
  open_bytes_ += row.size();
  meta_.bytes -= std::min<uint64_t>(freed, meta_.bytes);
}

void Journal::save_head(const RecordId& record, ByteView head) {
  hurry();
  open_.heads.emplace_back(record, with_checksum(head, record));
  open_bytes_ += head.size();
}

Bytes Journal::row_bytes(RowId id) {
  if (id == 0 || id > meta_.last) return {};
  if (id <= durable_row()) return checked(storage_.row(id), encode(id));
  const Batch& batch = id > open_.after ? open_ : *writing_;
  const Bytes& blob = batch.rows[id - batch.after - 1];
  return {blob.begin(), blob.end() - sizeof(Checksum)};
}

Bytes Journal::with_checksum(ByteView bytes, ByteView name) const {
  Bytes blob(bytes.size() + sizeof(Checksum));
  Writer out(blob);
  out.raw(bytes);
  out.fixed(checksum_of(suite_, bytes, name));
  return blob;
}

Bytes Journal::checked(std::optional<Bytes> blob, ByteView name) const {
  if (!blob || blob->size() < sizeof(Checksum)) return {};
  const auto checksum = Reader(ByteView(*blob).last(sizeof(Checksum))).fixed<Checksum>();
  blob->resize(blob->size() - sizeof checksum);
  return checksum == checksum_of(suite_, *blob, name) ? std::move(*blob) : Bytes{};
}

void Journal::poll(Time now, Alarm& alarm) {
  if (damaged_) return;
  if (retry_at_ <= now) {
    retry_at_ = kNever;
    storage_.write(writing_);
  }
  alarm.no_later_than(retry_at_);
  if (writing_ || !wanted_) return;
  Bytes scratch(sizeof(Meta) + 2 * sizeof(Cursor) * Meta::kMostRuns);
  open_.meta = with_checksum(encode_in(scratch, meta_), {});
  writing_ = std::make_shared<Batch>(std::exchange(open_, {.after = meta_.last}));
  open_bytes_ = 0;
  wanted_ = false;
  storage_.write(writing_);
}

void Journal::on_write_done(Time now, bool durable) {
  LANTERNHALL_REQUIRE(writing_);
  if (!durable) {
    retry_at_ = now + kRetryAfter;
    return;
  }
  writing_.reset();
  ++durable_;
}

}  // namespace lanternhall::keeper
