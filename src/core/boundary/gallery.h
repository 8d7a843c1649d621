#pragma once

#include <string>
#include <vector>

#include "core/base/data_use.h"
#include "core/boundary/media_packet.h"
#include "core/self/send_gate.h"

namespace lanternhall {

inline constexpr size_t kMaxTiles = 49;

// What this member wants to see. Those who talk and those who are pinned come at their best, and
// the other tiles, latest to talk first, at their smallest. A screen takes no tile.
struct Watching {
  uint32_t tiles = 9;             // cameras, talkers and pins included; 0 is no video at all
  std::vector<std::string> pins;  // members' names, which need not be in the call yet
  uint32_t max_kbps = 0;          // on the media that it receives, headers included; 0 is no cap
  std::vector<std::string> page;  // if any are named, only they and the pins are shown
  DataUse data = DataUse::kNormal;
  // How high the application draws talkers and pins, and the other tiles, in pixels. No larger size
  // is fetched than that needs. 0 is the best for the first, and the smallest for the second.
  uint32_t stage_height = 0;
  uint32_t tile_height = 0;
};

// Another member has switched one of its devices off or on. Every member starts with all of them
// on.
struct DevicesChanged {
  std::string name;
  Devices devices;
};

// Why a member that is in the call may not be taking part.
struct Availability {
  bool away = false;    // by its own word: its program runs, but its person is not there
  bool silent = false;  // its program has stopped answering
  friend bool operator==(const Availability&, const Availability&) = default;
};

// Another member's availability has changed. Every member starts as neither away nor silent.
struct PresenceChanged {
  std::string name;
  Availability availability;
};

// The pictures that are being delivered, by name and then track.
struct Showing {
  struct Tile {
    std::string name;
    VideoTrack track = VideoTrack::kCamera;
    uint8_t layer = 0;
    friend bool operator==(const Tile&, const Tile&) = default;
  };
  std::vector<Tile> tiles;
};

// For this peer's encoder: the most that each size should take. It may be more than it takes now.
// At 0 a size is not wanted or not carried, and may stop; it resumes with a keyframe.
struct SendAdvice {
  VideoTrack track = VideoTrack::kCamera;
  std::vector<uint32_t> layers_kbps;  // one for each size that has been published
};

}  // namespace lanternhall
