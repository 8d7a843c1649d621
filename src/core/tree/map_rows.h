#pragma once

#include <span>
#include <vector>

#include "core/base/codec.h"

namespace lanternhall::tree {

// One member on the root's map.
struct MapRow {
  static constexpr uint16_t kNoParent = UINT16_MAX;

  // Three bytes of the id are enough, since a collision only spoils a hint.
  static uint32_t tag_of(MemberId member) { return static_cast<uint64_t>(member) & 0xff'ffff; }

  uint32_t tag = 0;             // 0 in a row that is vacant
  uint16_t parent = kNoParent;  // the parent's row
  uint8_t comfortable = 0;      // below 128
  bool pinned = false;
  uint8_t most = 0;
  uint8_t access_ms = 0;
  uint8_t domain = 0;
  uint8_t edge_ms = 0;
  friend bool operator==(const MapRow&, const MapRow&) = default;
};

// The map in the form in which it is sent, with the root in its first row. A small map is sent
// whole. In a large one, the root numbers each change of a row, so that any member can bring any
// other up to date.
class MapRows {
 public:
  static constexpr size_t kMostSentWhole = 80;

  std::span<const MapRow> rows() const { return rows_; }
  bool is_large() const { return rows_.size() > kMostSentWhole; }
  // These rows include all changes up to this number.
  uint64_t number() const { return number_; }

  // Under a new root the numbers start again. The rows stay as hints until that root has sent its
  // own.
  void begin_epoch();
  // Only the root calls this.
  void publish(std::vector<MapRow> rows);
  bool has_unsent_rows() const;

  Bytes write_whole() const;
  // Writes as many of the changes after `since` as fit in a message, and returns the last one's
  // number.
  uint64_t write_changes(uint64_t since, Writer& out) const;
  // Both return false, and change nothing, if the bytes are malformed.
  bool read_whole(uint64_t number, ByteView bytes);
  bool read_changes(uint64_t since, uint64_t through, ByteView bytes);

 private:
  std::vector<MapRow> rows_;
  std::vector<uint64_t> changed_;  // each row's last change, or 0 for none in this epoch
  uint64_t number_ = 0;
};

}  // namespace lanternhall::tree
