#include "sim/search/convergence.h"

#include <fmt/format.h>

#include "sim/transcript/names.h"

namespace lanternhall::sim {
namespace {

using scenario::Actor;
using Flaw = std::optional<std::string>;

constexpr Duration kPoll = 500ms;

class Healer {
 public:
  explicit Healer(SimulatedCall& call) : call_(call), cast_(call.director().cast()) {}

  Flaw poll() {
    call_.director().run(call_.now());
    for (NodeId node = 0; node < cast_.size(); ++node) {
      const Actor& actor = cast_[node];
      if (!actor.is_up() && !actor.kicked && !actor.turned_away) cast_.start(node);
    }
    delivered_before_.clear();
    for (NodeId node = 0; node < cast_.size(); ++node) delivered_before_.push_back(delivered(node));
    call_.run_until(call_.now() + kPoll);
    return flaw();
  }

  int backlog() const {
    int requests = 0;
    for (NodeId node = 0; node < cast_.size(); ++node) requests += cast_[node].unanswered;
    return requests;
  }

  std::string_view excuse() const { return excuse_; }

  // Some members have no path to each other, as behind a symmetric NAT in a call with no public
  // address. That excuses the call only if it keeps a host from being elected.
  std::string_view excuse_of_split() const {
    const check::CallObserver& observer = call_.observer();
    if (observer.is_kept_by_servers()) return {};
    const NodeId host = observer.host();
    const auto is_there = [&](NodeId node) {
      return cast_[node].is_active() && !cast_[node].kicked;
    };
    const NodeId centre = host != kNoNode ? host : cast_.pick_one(0, is_there);
    const auto anyone = [&](bool within_reach) {
      return cast_.pick_one(0, [&](NodeId node) {
        return node != centre && is_there(node) && observer.has_path(centre, node) == within_reach;
      }) != kNoNode;
    };
    if (!anyone(false)) return {};
    if (observer.can_acknowledge(host)) return {};
    switch (observer.best_quorum()) {
      case check::Quorum::kNone:
        return "no convergence, with no path between a majority of the voters";
      case check::Quorum::kInDoubt:
        return "no convergence, with no path from restarted voters to a log that may be newer";
      case check::Quorum::kSure:
        break;
    }
    return {};
  }

 private:
  uint64_t delivered(NodeId node) {
    const Peer* peer = call_.machine(node).peer();
    return peer ? peer->stats().counters.packets_delivered : 0;
  }

  bool should_hear(NodeId node) {
    return cast_.pick_one(0, [&](NodeId other) {
      return other != node && call_.director().floors().is_speaker(other) &&
             call_.observer().has_path(node, other) && !call_.observer().is_cut_off(other);
    }) != kNoNode;
  }

  NodeId root_above(NodeId node) const {
    for (NodeId hops = 0; hops < cast_.size() && call_.observer().parent_of(node) != kNoNode;
         ++hops) {
      node = call_.observer().parent_of(node);
    }
    return node;
  }

  // With a host in place, only its NAT or a lack of room can keep a peer out, and it must say so.
  std::string_view excuse_for(NodeId node, NodeId host) const {
    const check::CallObserver& observer = call_.observer();
    if (node != 0 && cast_[node].is_active() && cast_[node].waits && !cast_[node].was_member &&
        !excuse_for(0, host).empty())
      return "converged but for strangers, whom the moderator cannot admit from where it is";
    if (!cast_[node].is_active() || !observer.can_acknowledge(host) ||
        call_.machine(node).peer()->state() != PeerState::kDisconnected) {
      return {};
    }
    if (!observer.has_path(node, host)) return "converged but for peers with no path to the host";
    return observer.is_cut_off(node) ? "converged but for peers that are cut off" : "";
  }

  Flaw flaw_of(NodeId node, NodeId host) {
    const auto flawed = [&](std::string_view kind) {
      return fmt::format("{}: {} of {}", kind, cast_.name(node), cast_.size());
    };
    if (cast_[node].turned_away) return flawed("turned away");
    if (!cast_[node].is_active()) return flawed("not running");
    if (const PeerState state = call_.machine(node).peer()->state();
        state != PeerState::kConnected) {
      return flawed(fmt::format("stays {}", name_of(state)));
    }
    if (root_above(node) != root_above(host)) return flawed("not in the host's tree");
    if (should_hear(node) && delivered(node) == delivered_before_[node]) return flawed("no media");
    if (cast_[node].unanswered > 0) return flawed("request unanswered");
    if (cast_[node].last_applied != cast_[host].last_applied) return flawed("log behind");
    return std::nullopt;
  }

  Flaw flaw() {
    const NodeId host = call_.observer().host();
    if (host == kNoNode) return fmt::format("no host: among {}", cast_.size());
    excuse_ = {};
    NodeId last = host;
    for (NodeId node = 0; node < cast_.size(); ++node) {
      if (cast_[node].kicked || cast_[node].kept_out) continue;
      Flaw found = flaw_of(node, host);
      if (!found) {
        last = node;
        continue;
      }
      excuse_ = excuse_for(node, host);
      if (excuse_.empty()) return found;
    }
    if (!before_chat_) {
      before_chat_ = cast_[host].last_applied;
      call_.director().run(call_.now());
      cast_.submit(last, {.kind = RequestKind::kPost, .text = "is everyone here?"});
    }
    if (cast_[host].last_applied == before_chat_) return "log stuck: the last post is not applied";
    return std::nullopt;
  }

  SimulatedCall& call_;
  scenario::Cast& cast_;
  std::vector<uint64_t> delivered_before_;
  std::optional<uint64_t> before_chat_;
  std::string_view excuse_;
};

Flaw heal(SimulatedCall& call, Healer& healer) {
  Time deadline = call.now() + kTimeToConverge;
  Flaw flaw = healer.poll();
  for (int backlog = healer.backlog(); flaw && call.now() < deadline;) {
    flaw = healer.poll();
    // A flood of chat drains at the pace that the host's uplink allows.
    if (healer.backlog() < backlog) {
      backlog = healer.backlog();
      deadline = call.now() + kTimeToConverge;
    }
  }
  return flaw;
}

}  // namespace

Flaw demand_convergence(SimulatedCall& call, check::Results& endings) {
  Healer healer(call);
  Flaw flaw = heal(call, healer);
  if (!flaw) {
    ++(healer.excuse().empty() ? endings.paths["search.converged"]
                               : endings.excused[std::string(healer.excuse())]);
  } else if (const std::string_view excuse = healer.excuse_of_split(); !excuse.empty()) {
    ++endings.excused[std::string(excuse)];
    return std::nullopt;
  }
  return flaw;
}

}  // namespace lanternhall::sim
