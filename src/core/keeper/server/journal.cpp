#include "core/keeper/server/journal.h"

#include <utility>

#include "core/keeper/server/chain.h"
#include "core/keeper/server/checksum.h"

namespace lanternhall::keeper {
namespace {

constexpr Duration kSlowWrite = 50ms;
constexpr Duration kLongestRest = 500ms;
constexpr Duration kRetryAfter = 500ms;
constexpr size_t kLatestRows = 100'000;

}  // namespace

Journal::Journal(const CipherSuite& suite, Storage& storage) : suite_(suite), storage_(storage) {
  const std::optional<Bytes> stored = storage.meta();
  if (!stored || !stored->empty()) meta_ = decoded<Meta>(checked(stored, {})).value_or(Meta{});
  open_.after = meta_.last;
  // A lost or old Meta would have rows written over.
  if (storage.row(meta_.last + 1) != Bytes{}) damaged_ = true;
  if (!meta_.is_of_store_2) return;
  meta_.calendar = Calendar(static_cast<int64_t>(meta_.minute) * 1min);
  if (meta_.runs.size() == Meta::kMostRuns) meta_.unlisted_before = meta_.runs.front().run;
}

Meta& Journal::commit_meta() {
  hurry();
  meta_batch_ = open_batch();
  return meta_;
}

void Journal::begin_run(Duration date, uint32_t step) {
  std::vector<Cursor>& runs = commit_meta().runs;
  const Run after =
      std::max({meta_.era, meta_.outlived, meta_.lost_through, runs.empty() ? 0 : runs.back().run});
  runs.push_back({std::max<Run>(date.count(), after + 1 + step), meta_.last});
  if (runs.size() <= Meta::kMostRuns) return;
  const auto kept = runs.begin() + EarlierRuns::kMost;
  const EarlierRuns earlier{{runs.begin(), kept}, meta_.earlier_runs};
  meta_.earlier_runs = append({}, encode(Row{{}, earlier}));
  runs.erase(runs.begin(), kept);
}

RowId Journal::common_with(const Cursor& cursor) {
  if (cursor.run < meta_.unlisted_before) return cursor.row;
  RowId end = meta_.last;
  for (EarlierRuns some{meta_.runs, meta_.earlier_runs};;) {
    for (auto run = some.runs.rbegin(); run != some.runs.rend(); end = run++->row) {
      if (run->run <= cursor.run) return run->run == cursor.run ? std::min(cursor.row, end) : 0;
    }
    if (some.earlier == 0) return 0;
    Row next = row<Row>(some.earlier);
    auto* earlier = std::get_if<EarlierRuns>(&next.body);
    if (!earlier) return 0;
    some = std::move(*earlier);
  }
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
  rewritten_[id] = open_.rewritten.emplace_back(id, with_checksum(row, encode(id))).second;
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
  if (const auto found = rewritten_.find(id); found != rewritten_.end())
    return checked(found->second, encode(id));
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
  if (!blob || !content_of(suite_, *blob, name)) return {};
  blob->resize(blob->size() - sizeof(Checksum));
  return std::move(*blob);
}

void Journal::poll(Time now, Alarm& alarm) {
  if (damaged_) return;
  if (retry_at_ <= now) {
    retry_at_ = kNever;
    storage_.write(writing_);
  }
  alarm.no_later_than(retry_at_);
  if (writing_ || !(wanted_ || wanted_soon_)) return;
  if (!wanted_ && now < rests_until_) return alarm.no_later_than(rests_until_);
  write_began_ = now;
  Bytes scratch(2 * sizeof(Meta) + Calendar::kMostBytes + 2 * sizeof(Cursor) * Meta::kMostRuns);
  open_.meta = with_checksum(encode_in(scratch, meta_), {});
  writing_ = std::make_shared<Batch>(std::exchange(open_, {.after = meta_.last}));
  open_bytes_ = 0;
  wanted_ = wanted_soon_ = false;
  storage_.write(writing_);
}

void Journal::on_write_done(Time now, bool durable) {
  LANTERNHALL_REQUIRE(writing_);
  if (!durable) {
    retry_at_ = now + kRetryAfter;
    return;
  }
  for (const auto& [id, row] : writing_->rewritten) {
    const auto found = rewritten_.find(id);
    if (found != rewritten_.end() && found->second == row) rewritten_.erase(found);
  }
  if (const Duration took = now - write_began_; took >= kSlowWrite)
    rests_until_ = now + std::min(took, kLongestRest);
  writing_.reset();
  ++durable_;
}

}  // namespace lanternhall::keeper
