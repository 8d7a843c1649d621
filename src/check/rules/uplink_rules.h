#pragma once

#include <deque>

#include "check/base/synthetic.h"
#include "check/rules/slot_rules.h"

namespace lanternhall::check {

// Compares each parent's load with its true uplink, and reports the violation `overbooked`. Every
// slot and standby grant takes each floor's audio, and a child also takes the floors' video that it
// is booked for or is sent. Other tiles are extras that no slot promises. Media that a parent
// relays for others counts as it is sent.
class UplinkRules {
 public:
  UplinkRules(CallState& call, const SlotRules& slots) : call_(call), slots_(slots) {}

  void add_node() { nodes_.emplace_back(); }
  void on_forwarded(NodeId node, NodeId child, const Sighting& packet);
  // Another's upload, or a datagram between two others.
  void on_relayed(NodeId node, NodeId receiver, const Sighting& packet);
  double relayed_kbps(NodeId node) const;
  // All that the node's uplink has been given so far, by anyone. A driver may not know it.
  void on_offered(NodeId node, uint64_t total_bytes, uint64_t held_up);
  void tick();

 private:
  struct Picture {
    NodeId child;
    uint8_t floor;
    Time sent_at;
  };
  struct Relayed {
    Time at;
    uint16_t bytes;
  };
  struct Offered {
    Time at;
    uint64_t total_bytes;
    bool showed;  // a datagram has been held up since the fall
  };
  struct NodeState {
    uint32_t up_kbps = 0;
    uint64_t held_up = 0;
    // Of the last second, from when the uplink falls until that has shown.
    std::deque<Offered> since_fall;
    std::vector<Picture> pictures;
    std::deque<Relayed> relayed;
    double spent_kb = 0;  // of its token bucket
    Time over_since = kNever;
    bool counted = false;
  };

  bool has_anyone_to_watch(NodeId child) const;
  double own_kbps(NodeId node, Time sent_since) const;
  double shared_kbps(NodeId node, Time sent_since) const;

  CallState& call_;
  const SlotRules& slots_;
  std::vector<NodeState> nodes_;
  Time weighed_at_;
};

}  // namespace lanternhall::check
