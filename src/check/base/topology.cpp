#include "check/base/topology.h"

#include <bit>

namespace lanternhall::check {
namespace {

// Peers that could meet for less than this may not have got round to it.
constexpr Duration kTimeToMeet = 1s;
// A rendezvous comes back empty, and knows no member until that one's next refresh.
constexpr Duration kTimeToRefill = 4s;
constexpr Duration kMappingLifetime = 30s;

// Splits nodes into the parts that links join, through any number of members. A part is named by
// its lowest node.
template <class Linked>
std::vector<NodeId> split_into_parts(NodeId nodes, Linked linked) {
  std::vector<NodeId> parts(nodes, kNoNode);
  std::vector<NodeId> pending;
  for (NodeId first = 0; first < nodes; ++first) {
    if (parts[first] != kNoNode) continue;
    parts[first] = first;
    for (pending = {first}; !pending.empty();) {
      const NodeId from = pending.back();
      pending.pop_back();
      for (NodeId other = first + 1; other < nodes; ++other) {
        if (parts[other] != kNoNode || !linked(from, other)) continue;
        parts[other] = first;
        pending.push_back(other);
      }
    }
  }
  return parts;
}

}  // namespace

void Topology::set_access(NodeId node, const Access& access) {
  if (access.address != sites_[node].access.address) forget_address_of(node);
  sites_[node].access = access;
  parts_.reset();
}

void Topology::set_awake(NodeId node, bool awake) {
  sites_[node].awake = awake;
  parts_.reset();
}

void Topology::on_started(NodeId node) {
  forget_address_of(node);
  for (NodeId other = 0; other < nodes(); ++other) unknown_[{node, other}] = kNever;
  parts_.reset();
}

void Topology::forget_address_of(NodeId node) {
  for (NodeId other = 0; other < nodes(); ++other) unknown_[{other, node}] = kNever;
  sites_[node].renewed_at = ticked_at_;
  std::erase_if(found_ports_, [node](const auto& entry) {
    return entry.first.first == node || entry.first.second == node;
  });
}

void Topology::set_rendezvous_up(bool up, bool has_quorum, uint8_t sound) {
  sound_servers_ = sound;
  has_quorum_ = up && has_quorum;
  if (up && !rendezvous_up_) refilled_at_ = ticked_at_ + kTimeToRefill;
  rendezvous_up_ = up;
  parts_.reset();
}

bool Topology::reaches_rendezvous(NodeId node) const {
  const Access& access = sites_[node].access;
  if (access.lost_servers != 0 && (sound_servers_ & ~access.lost_servers) == 0) return false;
  return rendezvous_up_ && (access.side == 0 || access.keeps_servers);
}

bool Topology::reaches_keeper(NodeId node) const {
  const unsigned lost = sites_[node].access.lost_servers;
  if (lost != 0 && std::popcount(sound_servers_ & ~lost) < 2) return false;
  return sites_[node].awake && !sites_[node].access.offline && reaches_rendezvous(node) &&
         has_quorum_;
}

void Topology::on_arrival(NodeId from, NodeId to, Time now) {
  // What was on its way says nothing of a new run or a new address.
  if (from >= nodes() ||
      now - std::max(sites_[from].renewed_at, sites_[to].renewed_at) < kTimeToMeet)
    return;
  // A page hunts no ports. What it exchanges with a symmetric NAT goes by TURN, and ends with it.
  if (sites_[from].access.is_page || sites_[to].access.is_page) return;
  const auto [kinder, harsher] = std::minmax(sites_[from].access.nat, sites_[to].access.nat);
  if (kinder != Nat::kCone || harsher != Nat::kSymmetric) return;
  if (found_ports_.insert_or_assign({from, to}, now).second) parts_.reset();
}

void Topology::tick(Time now) {
  ticked_at_ = now;
  const auto expired = [now](const auto& entry) { return entry.second <= now - kMappingLifetime; };
  if (std::erase_if(found_ports_, expired) > 0) parts_.reset();
  if (unknown_.empty()) return;
  for (auto& [pair, since] : unknown_) {
    since = has_path(pair.first, pair.second, Paths::kKnown) ? std::min(since, now) : kNever;
  }
  // Should it fail again so soon, it need not have introduced anyone.
  if (rendezvous_up_ && now < refilled_at_) return;
  // This joins no parts, so they stay valid.
  std::erase_if(unknown_, [&](const auto& entry) { return entry.second <= now - kTimeToMeet; });
}

bool Topology::is_direct(NodeId a, NodeId b) const {
  const Access& one = sites_[a].access;
  const Access& other = sites_[b].access;
  if (!sites_[a].awake || !sites_[b].awake) return false;
  if (one.offline || other.offline || one.side != other.side) return false;
  return one.nat == Nat::kNone || other.nat == Nat::kNone ||
         (one.nat == Nat::kCone && other.nat == Nat::kCone) ||
         ((one.has_turn || other.has_turn) && reaches_rendezvous(a) && reaches_rendezvous(b)) ||
         (one.household != 0 && one.household == other.household) ||
         (found_ports_.contains({a, b}) && found_ports_.contains({b, a}));
}

// A NAT lets in only those whom its own peer has written to. A page's connection ends when either
// end moves, and the next takes an offer and an answer, which someone else must carry.
bool Topology::can_write(NodeId from, NodeId to) const {
  const bool takes_anyone = sites_[to].access.nat == Nat::kNone && !sites_[to].access.is_page &&
                            !sites_[from].access.is_page;
  return !unknown_.contains({from, to}) && (takes_anyone || !unknown_.contains({to, from}));
}

const Topology::Parts& Topology::parts() const {
  if (parts_ && parts_->joined.size() == nodes()) return *parts_;
  const auto direct = [&](NodeId a, NodeId b) { return is_direct(a, b); };
  const auto known = [&](NodeId a, NodeId b) {
    return is_direct(a, b) && (reaches_rendezvous(a) || can_write(a, b) || can_write(b, a));
  };
  return parts_.emplace(Parts{split_into_parts(nodes(), direct), split_into_parts(nodes(), known)});
}

}  // namespace lanternhall::check
