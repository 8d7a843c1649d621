#pragma once

#include <optional>
#include <string>
#include <vector>

#include "core/base/ids.h"
#include "core/base/time.h"
#include "core/boundary/council_policy.h"
#include "core/boundary/gallery.h"

namespace lanternhall {

// Totals since the peer started.
struct Counters {
  uint64_t datagrams_sent = 0;
  uint64_t bytes_sent = 0;
  uint64_t datagrams_received = 0;
  uint64_t bytes_received = 0;
  uint64_t malformed_dropped = 0;
  uint64_t replayed_dropped = 0;
  uint64_t foreign_dropped = 0;

  uint64_t stale_dropped = 0;
  uint64_t handoffs_completed = 0;
  uint64_t handoffs_aborted = 0;
  uint64_t handoffs_rolled_back = 0;

  uint64_t packets_delivered = 0;
  uint64_t packets_lost = 0;
  uint64_t packets_resent = 0;
  uint64_t packets_rebuilt = 0;
  uint64_t nacks_sent = 0;
  uint64_t keyframe_requests_sent = 0;
};

struct MemberSummary {
  std::string name;
  bool moderator = false;
  bool muted = false;
  Devices devices;
  Availability availability;
  bool stand_in = false;
  MemberId id = kNobody;
  bool relay_only = false;
  std::string account;
  bool by_grant = false;
  bool is_service = false;
};

enum class ShortLink : uint8_t {
  kUplink,
  kDownlink,
  kUpstream,  // one between the root and that member
};

constexpr const char* word_for(ShortLink link) {
  if (link == ShortLink::kUpstream) return "upstream";
  return link == ShortLink::kUplink ? "uplink" : "downlink";
}

// A talker's picture, a screen or this peer's own camera, which has stopped for want of room.
struct StoppedVideo {
  std::string name;
  VideoTrack track = VideoTrack::kCamera;
  ShortLink link = ShortLink::kUplink;
  std::string of;  // whose link
  bool own_picture = false;
  bool own_link = false;
};

// The path to one other member. `in` is the way from it.
struct PathSummary {
  struct Way {
    uint32_t arrived = 0;  // datagrams, since the link was made
    int64_t lost = 0;
    Duration queue{};
  };
  std::string name;
  bool direct = false;
  Duration round_trip{};
  Way in;
  Way out;
};

struct PeerStats {
  std::vector<MemberSummary> members;
  std::optional<std::string> host;
  std::optional<std::string> parent;
  std::optional<std::string> standby;
  std::vector<std::string> children;
  Term term = 0;
  Generation generation;
  uint32_t depth = 0;
  uint32_t capacity = 0;
  uint32_t reserved = 0;
  bool voter = false;
  std::optional<CouncilPolicy> council;  // unknown to a newcomer, until it has some of the log
  bool receives_video = true;
  std::vector<StoppedVideo> stopped_video;
  Duration video_stopped_for{};  // in all, while there was any
  uint32_t uplink_kbps = 0;
  uint32_t downlink_kbps = 0;  // as this peer states it; 0 if it has found no limit
  Duration parent_round_trip{};
  Counters counters;
  std::vector<std::string> banned;
};

}  // namespace lanternhall
