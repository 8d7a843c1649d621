#pragma once

#include <string_view>

#include "check/base/synthetic.h"
#include "core/boundary/media_packet.h"
#include "core/boundary/requests.h"
#include "scenario/bulk_use.h"
#include "scenario/plan.h"

namespace lanternhall::scenario {

// Which of the scenario's events, and which of its repeats.
struct Occasion {
  uint32_t incident = 0;
  uint32_t round = 0;
};

// The network outlives the process by a moment, so a waking peer first reads stale datagrams.
inline constexpr Duration kLidCloses = 50ms;

// What an operating system may tell a peer.
enum class Notice : uint8_t { kAboutToSleep, kNetworkChanged };

// Where one call is played: on virtual time, or on real sockets. A Director calls these only from
// its own run(), never from inside a peer's handler.
class Stage {
 public:
  virtual ~Stage() = default;

  // ---- Members' processes. Nodes are added in order, each before it is first started.
  virtual void add_member(NodeId node, const MemberPlan& member, const check::Access& access) = 0;
  // `config` lacks only its cipher suite. The disk is as the last stop() left it, which is `disk`.
  virtual void start(NodeId node, PeerConfig config, DiskFate disk) = 0;
  // Without a word. Writes that are not yet durable are lost, and then the disk meets its fate.
  virtual void stop(NodeId node, DiskFate disk) = 0;
  virtual void set_paused(NodeId node, bool paused) = 0;
  virtual void leave(NodeId node) = 0;
  virtual void give_notice(NodeId node, Notice notice) = 0;
  virtual void submit(NodeId node, const Request& request) = 0;
  virtual void publish(NodeId node, const MediaPacket& packet) = 0;
  // A server comes back with its memory empty. `disk` is the fate of one that goes down.
  virtual void set_server_up(size_t server, bool up, DiskFate disk) = 0;

  // ---- The truth, for the checker.
  virtual void set_access(NodeId node, const check::Access& access) = 0;
  virtual void floor_passed(uint32_t floor, NodeId holder) = 0;
  // Once for each audio packet and each video frame, local or not, before publish().
  virtual void captured(const check::Stamp& stamp) = 0;
  virtual void struck(Occasion occasion, NodeId victim, check::Blow blow) = 0;
  virtual void bulk_measured(Occasion /*occasion*/, NodeId /*victim*/, const BulkUse& /*use*/) {}
  // A line for people who follow the call.
  virtual void narrate(std::string_view /*line*/) {}

  // ---- The call as it stands, for choosing victims.
  virtual NodeId host() const = 0;
  virtual bool has_able_host() const = 0;  // one that can acknowledge
  virtual NodeId root() const = 0;
  virtual NodeId parent_of(NodeId node) const = 0;
  virtual bool has_children(NodeId node) const = 0;
  virtual bool is_voter(NodeId node) const = 0;
  virtual bool is_apart(NodeId node) const = 0;
  virtual NodeId node_of(MemberId member) const = 0;
  // False for a node that another machine plays: no media is made for it here.
  virtual bool is_local(NodeId /*node*/) const { return true; }
};

}  // namespace lanternhall::scenario
