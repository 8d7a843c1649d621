#include "core/tree/map_rows.h"

#include <algorithm>
#include <tuple>

namespace lanternhall::tree {
namespace {

constexpr size_t kMostRowBytes = 10;
constexpr size_t kBytesOfChanges = 950;
// A new root sends the rows that it has not changed only this many at a time, since it is busy
// repairing the tree.
constexpr size_t kRepeatedAtOnce = 40;
constexpr uint8_t kPinned = 0x80;

void write_row(Writer& out, const MapRow& row) {
  Encoder{out}.fixed(static_cast<uint16_t>(row.tag), static_cast<uint8_t>(row.tag >> 16));
  out.varint(static_cast<uint16_t>(row.parent + 1));
  Encoder{out}.fixed(static_cast<uint8_t>(row.comfortable | (row.pinned ? kPinned : 0)), row.most,
                     row.access_ms, row.domain, row.edge_ms);
}

MapRow read_row(Reader& in) {
  MapRow row{.tag = in.fixed<uint16_t>()};
  row.tag |= uint32_t{in.fixed<uint8_t>()} << 16;
  row.parent = static_cast<uint16_t>(in.varint_up_to(kMaxMembers) - 1);
  Decoder{in}.fixed(row.comfortable, row.most, row.access_ms, row.domain, row.edge_ms);
  row.pinned = row.comfortable >= kPinned;
  row.comfortable %= kPinned;
  return row;
}

}  // namespace

void MapRows::begin_epoch() {
  number_ = 0;
  std::ranges::fill(changed_, 0);
}

void MapRows::publish(std::vector<MapRow> rows) {
  std::swap(rows, rows_);
  ++number_;
  if (!is_large()) return changed_.assign(rows_.size(), number_);
  rows.resize(rows_.size());
  changed_.resize(rows_.size());
  for (size_t row = 0; row < rows_.size(); ++row) {
    if (rows[row] != rows_[row]) changed_[row] = ++number_;
  }
  for (size_t row = 0, repeated = 0; row < rows_.size() && repeated < kRepeatedAtOnce; ++row) {
    if (changed_[row] != 0) continue;
    changed_[row] = ++number_;
    ++repeated;
  }
}

bool MapRows::has_unsent_rows() const { return std::ranges::count(changed_, 0U) > 0; }

Bytes MapRows::write_whole() const {
  Bytes bytes(rows_.size() * kMostRowBytes);
  Writer out(bytes);
  for (const MapRow& row : rows_) write_row(out, row);
  bytes.resize(out.size());
  return bytes;
}

bool MapRows::read_whole(uint64_t number, ByteView bytes) {
  std::vector<MapRow> rows;
  Reader in(bytes);
  while (in.ok() && in.remaining() > 0) rows.push_back(read_row(in));
  if (!in.ok() || rows.size() > kMostSentWhole) return false;
  rows_ = std::move(rows);
  changed_.assign(rows_.size(), number_ = number);
  return true;
}

// The rows of a map that was sent whole share one change number, and so must go in one message.
uint64_t MapRows::write_changes(uint64_t since, Writer& out) const {
  std::vector<std::pair<uint64_t, size_t>> changes;
  for (size_t row = 0; row < rows_.size(); ++row) {
    if (changed_[row] > since) changes.emplace_back(changed_[row], row);
  }
  std::ranges::sort(changes);
  out.varint(rows_.size());
  for (const auto& [number, row] : changes) {
    if (out.size() >= kBytesOfChanges && number != since) return since;
    out.varint(number - since);
    out.varint(row);
    write_row(out, rows_[row]);
    since = number;
  }
  return number_;
}

bool MapRows::read_changes(uint64_t since, uint64_t through, ByteView bytes) {
  Reader in(bytes);
  const auto size = static_cast<size_t>(in.varint_up_to(kMaxMembers));
  if (size <= kMostSentWhole) return false;
  std::vector<std::tuple<uint64_t, size_t, MapRow>> changes;
  while (in.ok() && in.remaining() > 0) {
    since += in.varint_up_to(through - since);
    const auto row = static_cast<size_t>(in.varint_up_to(size - 1));
    changes.emplace_back(since, row, read_row(in));
  }
  if (!in.ok()) return false;
  rows_.resize(size);
  changed_.resize(size);
  for (const auto& [number, row, content] : changes) {
    rows_[row] = content;
    changed_[row] = number;
  }
  number_ = through;
  return true;
}

}  // namespace lanternhall::tree
