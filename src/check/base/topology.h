#pragma once

#include <map>
#include <optional>
#include <vector>

#include "check/base/truth.h"

namespace lanternhall::check {

// kKnown are those of the true paths whose ends could also learn each other's addresses.
enum class Paths : uint8_t { kTrue, kKnown };

// Who has a two-way path to whom on the true network, direct or relayed.
class Topology {
 public:
  void add_node() { sites_.emplace_back(); }
  void set_access(NodeId node, const Access& access);
  void set_awake(NodeId node, bool awake);
  // A new run knows no address, and nobody knows that it is back.
  void on_started(NodeId node);
  // Whether any server is up, and whether enough are for the keeper to answer. `sound` has a
  // bit for each server that counts towards that.
  void set_rendezvous_up(bool up, bool has_quorum, uint8_t sound);
  // A symmetric NAT and a cone have a path only while they keep one that they have found.
  void on_arrival(NodeId from, NodeId to, Time now);
  void tick(Time now);

  bool has_path(NodeId from, NodeId to, Paths paths) const {
    const std::vector<NodeId>& part = paths == Paths::kTrue ? parts().joined : parts().found;
    return part[from] == part[to];
  }
  // It is awake, and has a two-way path to enough servers for the keeper to answer.
  bool reaches_keeper(NodeId node) const;
  // A bit for each.
  uint8_t sound_servers() const { return sound_servers_; }
  uint8_t servers_reached_by(NodeId node) const {
    return reaches_keeper(node) ? sound_servers_ & ~sites_[node].access.lost_servers : 0;
  }
  NodeId part_of(NodeId node) const { return parts().joined[node]; }

 private:
  struct Site {
    Access access;
    bool awake = false;
    Time renewed_at = kLongAgo;  // its run or its address
  };
  struct Parts {
    std::vector<NodeId> joined;
    std::vector<NodeId> found;
  };

  NodeId nodes() const { return static_cast<NodeId>(sites_.size()); }
  const Parts& parts() const;
  bool reaches_rendezvous(NodeId node) const;
  bool is_direct(NodeId a, NodeId b) const;
  bool can_write(NodeId from, NodeId to) const;
  void forget_address_of(NodeId node);

  std::vector<Site> sites_;
  Time refilled_at_ = kLongAgo;
  bool rendezvous_up_ = true;
  bool has_quorum_ = true;
  uint8_t sound_servers_ = 0b111;
  Time ticked_at_ = kLongAgo;
  // Who lacks whose present address, and since when it could have learned it.
  std::map<std::pair<NodeId, NodeId>, Time> unknown_;
  std::map<std::pair<NodeId, NodeId>, Time> found_ports_;  // when a datagram last went that way
  mutable std::optional<Parts> parts_;
};

}  // namespace lanternhall::check
