#pragma once

#include <array>
#include <set>
#include <vector>

#include "check/base/call_state.h"
#include "check/base/synthetic.h"

namespace lanternhall::check {

// A frame that could be decoded in time.
struct Picture {
  Time captured;
  uint32_t number = UINT32_MAX;
  uint32_t bytes = 0;
  NodeId speaker = kNoNode;
  uint8_t floor = 0;
  uint8_t layer = 0;
};

// Which packets of one floor, or of one size of one camera, one peer got, and whether in time.
class Reception {
 public:
  enum class Outcome : uint8_t {
    kDuplicate,
    kKept,
    kAdvanced,  // to a newer audio packet, in time
  };

  Outcome add_audio(Time now, const Stamp& stamp);
  // Appends the pictures that the packet completes or frees.
  Outcome add_video(Time now, const Stamp& stamp, size_t bytes, std::vector<Picture>& pictures);
  // A new run may be given again what the last one got, and cannot decode from it.
  void forget_run();

  uint32_t packets_got(MediaKind kind, uint32_t number) const;
  // Of the audio packets or whole frames numbered in [first, end).
  uint64_t count_on_time(MediaKind kind, uint32_t first, uint32_t end) const;

 private:
  static constexpr size_t kRecentFrames = 64;
  static constexpr uint16_t kMaskedParts = 64;

  struct Mark {
    uint16_t got = 0;
    uint8_t speaker_tag = 0;  // 0 until this run gets a packet
    bool on_time : 1 = false;
    bool complete : 1 = false;
    bool decodable : 1 = false;
    uint8_t reach : 2 = 0;  // how many frames back the one that it needs is
  };
  struct Frame : Picture {
    uint64_t parts = 0;
  };

  const std::vector<Mark>& marks_of(MediaKind kind) const {
    return kind == MediaKind::kAudio ? audio_ : video_;
  }
  bool note_part(Frame& frame, const Stamp& stamp);
  void decode_from(Time now, uint32_t number, std::vector<Picture>& pictures);

  std::vector<Mark> audio_;  // by number
  std::vector<Mark> video_;
  int64_t newest_audio_ = -1;
  std::array<Frame, kRecentFrames> frames_;
  std::set<std::pair<uint32_t, uint16_t>> high_parts_;  // past the mask, of recent frames
};

}  // namespace lanternhall::check
