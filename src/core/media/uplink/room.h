#pragma once

#include <array>
#include <cstdint>
#include <span>

#include "core/base/time.h"
#include "core/flow/rate_meter.h"

namespace lanternhall {

// How many children this peer's uplink carries at the call's present bitrate, up to max_children.
struct Room {
  uint32_t comfortable = 0;  // with spare for heavy loss repair and for speaking
  uint32_t most = 0;         // with video at all; above this the tree sheds children
  uint32_t audio_only = 0;   // counting further children that get no video
  // The same if its own and all layered video give way; any more are cut off.
  uint32_t bearable = 0;
};

namespace media {

// What the link, the tree and a hop add to a payload, with IP and UDP.
inline constexpr size_t kLinkOverheadBytes = 58;
inline constexpr size_t kPacketOverheadBytes = kLinkOverheadBytes + 34;
// What is set aside for a child that gets no video.
inline constexpr uint32_t kAudioFeedKbps = 160;
// The same with a talker's layered picture at its lowest.
inline constexpr uint32_t kThinnestFeedKbps = 260;
// Every calculation of room allows for this much loss. Each further share of loss costs
// kRepairPerLoss times that share in repair.
inline constexpr double kLightLoss = 0.03;
inline constexpr double kRepairPerLoss = 6;

Room room_for(uint32_t uplink_kbps, uint32_t call_kbps, uint32_t max_children);
// Where video can be thinned, a child that gets only `modest_kbps` still counts as having a place.
// A present child with a lower ceiling is counted at that ceiling, which leaves room for others.
Room room_for(uint32_t uplink_kbps, uint32_t call_kbps, uint32_t modest_kbps, uint32_t max_children,
              std::span<const uint32_t> ceilings_kbps = {});

enum class LinkUse : uint8_t { kOneFeed, kOwnUpload, kRelaying };
// What video may take of that share of a link, so that its keyframes leave no lasting queue.
double steady_kbps(double link_kbps, double share, LinkUse use);
// Pictures get better only within this share. The rest is for repair.
inline constexpr double kGrowShare = 0.77;
// What an uplink has for feeds of layered video, beside its member's own tile.
uint32_t kbps_for_feeds(uint32_t uplink_kbps);

// The bitrate of one feed on the wire, before repair. The root measures it and every feed passes it
// down, so a newcomer knows it at once. It is a step on a logarithmic scale, and moves only after a
// lasting change: up within seconds, and down after much longer.
class CallRate {
 public:
  CallRate();

  uint8_t step() const { return step_; }
  uint32_t kbps() const { return kbps_; }
  void adopt(uint8_t step);

  void count(size_t payload_bytes) { carried_.add(payload_bytes + kPacketOverheadBytes); }
  // Layered video is not counted, but priced by what a listener would see of it. The result stays
  // under what the members' uplinks can afford, since each edge can carry less than the whole.
  void set_view(uint32_t layered_kbps, uint32_t affordable_kbps) {
    layered_kbps_ = layered_kbps;
    affordable_kbps_ = affordable_kbps;
  }
  // Call a few times a second. Only a root's count moves the figure.
  void review(Time now, bool hosting);

 private:
  static constexpr size_t kSamples = 7;

  void add_sample(Time now, double kbps);

  uint8_t step_ = 0;
  uint32_t kbps_ = 0;
  bool measured_ = false;
  bool provisional_ = false;
  flow::RateMeter carried_;
  uint32_t layered_kbps_ = 0;
  uint32_t affordable_kbps_ = UINT32_MAX;
  Time counting_since_ = kLongAgo;
  std::array<float, kSamples> samples_{};
  size_t sample_count_ = 0;
  Time lower_since_ = kNever;
  double highest_while_lower_ = 0;
};

}  // namespace media
}  // namespace lanternhall
