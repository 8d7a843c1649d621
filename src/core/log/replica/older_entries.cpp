#include "core/log/replica/older_entries.h"

#include <utility>

namespace lanternhall::control {
namespace {

constexpr size_t kBytesInARead = 1'000'000;

}  // namespace

bool OlderEntries::load(Position after, Position through) {
  // A read would find nothing there, and the entries would pass for lost.
  if (store_.is_writing_older()) return false;
  const Run& run = runs_[after];
  const bool is_loaded = run.has_ended || after + run.entries.size() >= through;
  if (!is_loaded) wanted_ = after;
  return is_loaded;
}

std::optional<DiskRead> OlderEntries::next_read() {
  const std::optional<Position> after = std::exchange(wanted_, std::nullopt);
  if (!after || reading_) return std::nullopt;
  reading_ = after;
  return DiskRead{*after + runs_[*after].entries.size(), kBytesInARead};
}

void OlderEntries::on_read(const Records& records) {
  const Position after = std::exchange(reading_, std::nullopt).value_or(0);
  Run& run = runs_[after];
  if (records.after != after + run.entries.size()) return;
  run.has_ended = records.blobs.empty();
  for (const Bytes& blob : records.blobs) {
    if (after + run.entries.size() >= store_.base()) return;
    Reader in(blob);
    const Term term = in.varint();
    const ByteView body = in.rest();
    run.has_ended = !in.ok() || !decode(body);
    if (run.has_ended) return;
    run.entries.push_back({term, {body.begin(), body.end()}});
  }
}

std::vector<keeper::Entry> OlderEntries::take() {
  std::vector<keeper::Entry> entries = std::move(runs_[store_.oldest()].entries);
  runs_.clear();
  if (store_.oldest() + entries.size() != store_.base()) entries.clear();
  return entries;
}

void OlderEntries::salvage_those_before_gaps() {
  for (auto& [after, run] : runs_) {
    if (after >= store_.oldest()) break;
    std::map<Position, keeper::Entry> stretch;
    Position position = after;
    for (keeper::Entry& entry : run.entries) stretch[++position] = std::move(entry);
    after == 0 ? salvaged.add_beginning(std::move(stretch)) : salvaged.entries.merge(stretch);
  }
}

// What a voter of an earlier release held before it skipped may never have been committed.
void Salvaged::add_beginning(std::map<Position, keeper::Entry> beginning) {
  const bool has_later_council = std::ranges::any_of(beginning, [](const auto& held) {
    const Entry entry = decode_trusted(held.second.body);
    return entry.kind == EntryKind::kCouncil && !entry.seating.is_imported();
  });
  if (has_later_council) entries.merge(beginning);
}

}  // namespace lanternhall::control
