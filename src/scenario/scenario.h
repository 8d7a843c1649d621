#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "check/base/truth.h"
#include "core/base/random.h"
#include "core/base/time.h"
#include "scenario/delivery_trace.h"

// A fleet of calls, its network and its faults. Fields are named after the file's keys.
namespace lanternhall::scenario {

constexpr Duration from_seconds(double seconds) {
  return std::chrono::round<Duration>(std::chrono::duration<double>{seconds});
}
constexpr Duration from_ms(double ms) { return from_seconds(ms / 1e3); }

struct Range {
  double low = 0;
  double high = 0;

  double draw(Random& random) const { return low + (high - low) * random.unit(); }
  // For a range of whole numbers.
  uint32_t draw_whole(Random& random) const {
    return static_cast<uint32_t>(Range{low, high + 1}.draw(random));
  }
  friend bool operator==(const Range&, const Range&) = default;
};

struct Region {
  std::string name;
  double weight = 1;
};

struct Loss {
  double share = 0;
  double burst = 1;     // mean datagrams lost in a row; 1: independent
  double burst_ms = 0;  // if above 0, the mean length of a burst, and `burst` is ignored
};

using NatKind = check::Nat;
// kScarce are random, and go only to a member's first socket.
enum class NatPorts : uint8_t { kRandom, kSequential, kScarce };

struct LinkKind {
  std::string name;
  double weight = 1;
  double up_kbps = 0;
  double down_kbps = 0;
  Range claim{1, 1};
  double queue_ms = 100;
  double delay_ms = 0;
  double jitter_ms = 0;
  Loss loss;
  double stalls_per_min = 0;
  Range stall_ms;
  bool stall_holds = false;
  NatKind nat = NatKind::kNone;
  NatPorts nat_ports = NatPorts::kRandom;
  double burst_kb = 0;
  uint32_t mtu = 1500;
  Range household{1, 1};
  std::shared_ptr<const DeliveryTrace> trace_up;
  std::shared_ptr<const DeliveryTrace> trace_down;
};

struct CallGroup {
  std::string name;
  uint64_t count = 0;
  Range size;
  double home_share = 0.7;
  std::vector<size_t> links;  // positions in Scenario::links; empty: all of them
  uint32_t speakers = 1;
  double speaker_change_s = 0;
  double audio_kbps = 32;
  double video_kbps = 900;
  double fps = 30;
  double keyframe_s = 3;
  uint32_t packet_bytes = 1100;
  double keyframe_ratio = 5;
  Range cameras;                       // 0: only floors send
  bool newcomers_have_cameras = true;  // no file says otherwise
  std::vector<double> layers_kbps;     // if any, in place of video_kbps
  uint32_t tiles = 9;
  uint32_t pins = 0;
  double pages = 0;
  double phones = 0;  // these two are shares of the pages
  double hidden = 0;
  double savers = 0;  // these two are shares of the phones
  double listeners = 0;
  double stolen = 0;  // the median share of the time that a page's machine stands still
  uint32_t max_children = 8;
  double chat_per_min = 2;
  double orders_per_min = 0.5;
  double chairing_per_min = 0;
  bool first_invite = false;  // newcomers have the link that was published, whoever is kicked since
  double joins_per_min = 0;
  double leaves_per_min = 0;
  double crashes_per_min = 0;

  std::vector<double> encodings_kbps() const {
    return layers_kbps.empty() && video_kbps > 0 ? std::vector{video_kbps} : layers_kbps;
  }
};

enum class Action : uint8_t {
  kKill,
  kPause,
  kLeave,
  kJoin,
  kImpair,
  kPartition,
  kRoam,
  kTransferHost,
  kMove,
  kSabotage,
  kChat,
  kRendezvousDown,
  kBulk,
  kTurnDown,
};
enum class Direction : uint8_t { kUp, kDown };
enum class Who : uint8_t { kHost, kRelay, kLeaf, kSpeaker, kVoter, kAny, kAll };
using DiskFate = check::Disk;
using check::kOldDiskAge;
enum class MoveTarget : uint8_t { kAny, kNewest };
enum class Phase : uint8_t { kPrepare, kProbe, kCommit, kDrain, kAny };
enum class Blow : uint8_t { kKillCandidate, kKillOldParent, kKillBoth, kDropAcks, kAny };

struct Impairment {
  Loss loss;
  double delay_ms = 0;
  double duplicate = 0;
  double up_kbps = 0;      // 0: the link's own
  double shared_kbps = 0;  // of one queue for all that the struck peers send; 0: none
};

// One [[events]] table.
struct Incident {
  std::string label;
  double at_s = 0;
  Action action = Action::kKill;
  double over_s = 0;
  double every_s = 0;  // 0: once
  std::optional<size_t> group;
  double share = 1;
  Who who = Who::kAny;
  uint32_t count = 1;
  std::optional<size_t> region;

  Range for_s;
  std::optional<Range> restart_after_s;
  DiskFate disk = DiskFate::kIntact;
  std::optional<uint32_t> servers;  // that stop, if not all
  bool spare_lone_voter = false;
  std::optional<size_t> link;
  Impairment impairment;
  bool told = false;
  bool one_way = false;
  bool keeps_servers = false;
  MoveTarget to = MoveTarget::kAny;
  Phase phase = Phase::kAny;
  Blow strike = Blow::kAny;
  uint32_t messages = 1;
  Direction direction = Direction::kDown;
};

// What each peer is told of its own place. For the rest it runs on the product's defaults.
struct Told {
  bool region = true;
  bool uplink = true;
  friend bool operator==(const Told&, const Told&) = default;
};

inline constexpr uint32_t kMostTurnServers = 64;

struct Scenario {
  std::string name;
  uint64_t seed = 0;
  uint64_t digest = 0;  // of what its file and traces say
  double warm_up_s = 20;
  double calls_begin_over_s = 0;
  double duration_s = 0;
  Range rtt_same_region_ms{4, 16};
  Range rtt_cross_region_ms{30, 80};
  double clock_drift_ppm = 100;
  Range fsync_ms{1, 10};
  std::optional<Range> server_fsync_ms;  // if not the same
  Told told;
  CouncilPolicy council = kDefaultCouncilPolicy;
  uint32_t servers = 3;
  bool shares_servers = false;  // all calls do, as in a swarm. No file says so
  bool turn = false;
  uint32_t turn_regions = 1;
  std::vector<Region> regions;
  std::vector<LinkKind> links;
  std::vector<CallGroup> groups;
  std::vector<Incident> incidents;

  // A run's time counts from the first join. A file's `at_s` counts from measured_from().
  Duration join_window() const { return from_seconds((warm_up_s - calls_begin_over_s) / 4); }
  Time measured_from() const { return Time{from_seconds(warm_up_s)}; }
  Time end() const { return measured_from() + from_seconds(duration_s); }
};

// Names one call of a scenario. With the seed, it fixes everything that happens in that call.
struct CallId {
  size_t group = 0;
  uint64_t index = 0;
};

}  // namespace lanternhall::scenario
