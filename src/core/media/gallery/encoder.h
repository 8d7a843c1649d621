#pragma once

#include <optional>
#include <span>

#include "core/flow/rate_meter.h"
#include "core/media/gallery/lineup.h"
#include "core/media/gallery/steady_room.h"

namespace lanternhall::media {

// What this peer knows about the encoder of its own camera or screen: the rate of each lane, which
// sizes the upload could carry, and which rates to advise.
class Encoder {
 public:
  struct Use {
    Lanes carried = 0;
    Lanes wanted = 0;
    uint32_t listeners_kbps = UINT32_MAX;  // for one picture on the narrowest edge of the tree
    bool on_stage = true;
    uint32_t tile_kbps = UINT32_MAX;  // what the upload has for it while it is not on stage
  };

  void count(Time now, Lane index, const MediaPacket& packet);
  // Call a few times a second.
  void measure(Time now, Duration span);
  void stop();

  // The lanes that the encoder can make. This includes a size that was stopped on this peer's
  // advice.
  Lanes made(Time now) const;
  // The lanes whose packets are arriving, and have been for long enough to be past their first
  // keyframe.
  Lanes running(Time now) const;
  // Writes the rates, and withdraws the sizes that an upload of `upload_kbps` could never carry.
  void offer(Time now, uint32_t upload_kbps, Source& source);
  // Returns a ceiling for each size, as a rate of payload, if they differ enough from the last
  // advice.
  std::optional<std::vector<uint32_t>> advise(Time now, const Use& use);
  // Call this for an encoder of which nothing is on offer. Nobody can want its picture until it
  // sends, so no size may stay stopped. Returns the new ceilings if a size was stopped.
  std::optional<std::vector<uint32_t>> restart_stopped_sizes();

 private:
  struct Encoding {
    Time published = kLongAgo;
    // On the wire. Keyframes are spread over a longer time.
    flow::RateMeter frames;
    flow::RateMeter keyframes;
    double payload_share = 1;
    size_t payload_bytes = 0;
    Duration measured_for{};
    RateStep rate = 0;
    double usual = 0;  // a running median of the rate, which one scene hardly moves
  };
  struct Size {
    Time used = kLongAgo;
    Time measured_from = kLongAgo;  // when the encoder has had time to follow its advice
    Time resumed = kLongAgo;
    Time too_large_at = kLongAgo;
    bool stopped = false;  // on this peer's advice
    bool trusted = true;   // it is trusted to shrink when it is told to
    double peak_kbps = 0;  // of its usual rate
    uint32_t listed_kbps = 0;
    uint32_t room_kbps = UINT32_MAX;
    uint32_t steady_kbps = UINT32_MAX;  // of that, what it is advised by
    bool viable = true;
    bool fits = true;
  };

  std::span<Encoding> lanes_of(size_t size) {
    return std::span(lanes_).subspan(base_lane(size), 2);
  }
  static void measure(Encoding& lane, Duration span);
  void measure_afresh(size_t index);
  void follow_peak(size_t index, Duration span);
  void expect_to_shrink(Time now, size_t index);
  uint32_t kbps(Lanes lanes) const;
  double highest_kbps(size_t index) const;
  uint32_t ceiling(size_t index, const Use& use) const;

  std::array<Encoding, kLanes> lanes_;
  std::array<Size, kMaxLayers> sizes_;
  size_t size_count_ = 0;
  SteadyRoom steady_;  // of the smallest size
  std::vector<uint32_t> advice_;
  std::array<uint32_t, kMaxLayers> running_advice_{};  // each size's last that was not 0
};

}  // namespace lanternhall::media
