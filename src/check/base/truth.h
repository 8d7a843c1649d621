#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "core/base/data_use.h"
#include "core/base/time.h"
#include "core/boundary/council_policy.h"

// What the driver of a run knows for a fact, and peers do not. Every Time here is on the scenario's
// clock: true time, 0 at the first join.
namespace lanternhall::check {

// A node is one person's machine in a played call. Nodes are numbered from 0 in order of arrival,
// and outlive restarts.
using NodeId = uint16_t;
inline constexpr NodeId kNoNode = UINT16_MAX;

struct CallTruth {
  uint64_t number = 0;  // names the call in examples
  uint32_t group = 0;   // index into RunPlan::groups
  uint32_t floors = 1;
  double audio_kbps = 32;
  double video_kbps = 900;  // of the lowest layer, if there are layers
  bool layered = false;
  uint32_t tiles = 9;
  double fps = 30;
  uint32_t max_children = 8;
  CouncilPolicy council = CouncilPolicy::kMembers;
  Time measured_from;
  Time measured_until;
};

enum class Nat : uint8_t { kNone, kCone, kSymmetric };

// How long a link would keep a lone packet just now, were the call to send nothing else.
struct Waits {
  Duration foreign_queue{};  // behind someone else's upload
  Duration up{};             // that, and for a recorded link to pass anything
  Duration down{};
  friend bool operator==(const Waits&, const Waits&) = default;
};

// A peer's true place in the network. Loss below 100% and stalls do not change it.
struct Access {
  Nat nat = Nat::kNone;
  bool offline = false;  // roaming, or losing everything
  uint32_t up_kbps = 0;  // with any impairment
  // Peers have a two-way path only if their sides are equal: the XOR of a nonzero tag for each
  // partition, one-way or not, that holds the peer.
  uint64_t side = 0;
  uint64_t walls = 0;      // the same, without the partitions in which the peer still hears others
  uint32_t household = 0;  // equal and nonzero for peers on one LAN and one uplink
  uint32_t address = 0;    // changes when the peer's does
  Duration delay{};        // its share of the longest one-way trip to anyone, queues aside
  uint32_t burst_kb = 0;   // what a token bucket lets the uplink carry beyond its rate
  uint32_t down_kbps = UINT32_MAX;
  Waits waits;
  bool keeps_servers = false;  // each partition that holds it lets it reach the rendezvous
  uint8_t lost_servers = 0;    // but for these, with a bit for each
  bool is_page = false;
  bool has_turn = false;  // it is a page, and a TURN server is up
};

struct MemberTruth {
  std::string name;  // as in PeerConfig
  Access access;
  // False for a peer on another machine: its packets are not seen here, and its own machine counts
  // its samples and violations.
  bool local = true;
  bool camera = false;  // on even while it holds no floor
  std::vector<NodeId> pins;
  uint32_t max_children = UINT32_MAX;  // its own cap, beside the call's
  DataUse data_use = DataUse::kNormal;
  bool is_service = false;
};

enum class Disk : uint8_t { kIntact, kOld, kEmpty };

// What the best placed part of a call has for electing a host.
enum class Quorum : uint8_t {
  kNone,
  kInDoubt,  // a majority, but with restarted voters, and a disk out of reach that may be newer
  kSure,
};

inline constexpr Duration kOldDiskAge = 10s;

// What a scenario's event does to one victim, as far as it decides who is affected.
enum class Blow : uint8_t {
  kRemoves,   // kill, pause, leave, partition, roam: the victim is not itself affected
  kDisturbs,  // impair, chat, transfer_host, the mover of a sabotage: it stays alive and reachable
  kMoves,     // move: as kDisturbs, and contenders are counted
  kJoins,     // the victim is the newcomer, and the whole call is affected
};

}  // namespace lanternhall::check
