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
    for (Seat seat = 0; seat < cast_.size(); ++seat) {
      const Actor& actor = cast_[seat];
      if (!actor.is_up() && !actor.kicked && !actor.turned_away) cast_.start(seat);
    }
    delivered_before_.clear();
    for (Seat seat = 0; seat < cast_.size(); ++seat) delivered_before_.push_back(delivered(seat));
    call_.run_until(call_.now() + kPoll);
    return flaw();
  }

  int backlog() const {
    int requests = 0;
    for (Seat seat = 0; seat < cast_.size(); ++seat) requests += cast_[seat].unanswered;
    return requests;
  }

  std::string_view excuse() const { return excuse_; }

  // Some members have no path to each other, as behind a symmetric NAT in a call with no public
  // address. That excuses the call only if it keeps a host from being elected.
  std::string_view excuse_of_split() const {
    const check::CallObserver& observer = call_.observer();
    if (observer.is_kept_by_servers()) return {};
    const Seat host = observer.host();
    const auto is_there = [&](Seat seat) { return cast_[seat].is_active() && !cast_[seat].kicked; };
    const Seat centre = host != kNoSeat ? host : cast_.pick_one(0, is_there);
    const auto anyone = [&](bool within_reach) {
      return cast_.pick_one(0, [&](Seat seat) {
        return seat != centre && is_there(seat) && observer.has_path(centre, seat) == within_reach;
      }) != kNoSeat;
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
  uint64_t delivered(Seat seat) {
    const Peer* peer = call_.machine(seat).peer();
    return peer ? peer->stats().counters.packets_delivered : 0;
  }

  bool should_hear(Seat seat) {
    return cast_.pick_one(0, [&](Seat other) {
      return other != seat && call_.director().floors().is_speaker(other) &&
             call_.observer().has_path(seat, other) && !call_.observer().is_cut_off(other);
    }) != kNoSeat;
  }

  Seat root_above(Seat seat) const {
    for (Seat hops = 0; hops < cast_.size() && call_.observer().parent_of(seat) != kNoSeat;
         ++hops) {
      seat = call_.observer().parent_of(seat);
    }
    return seat;
  }

  // With a host in place, only its NAT or a lack of room can keep a peer out, and it must say so.
  std::string_view excuse_for(Seat seat, Seat host) const {
    const check::CallObserver& observer = call_.observer();
    if (seat != 0 && cast_[seat].is_active() && cast_[seat].waits && !cast_[seat].was_member &&
        !excuse_for(0, host).empty())
      return "converged but for strangers, whom the moderator cannot admit from where it is";
    if (!cast_[seat].is_active() || !observer.can_acknowledge(host) ||
        call_.machine(seat).peer()->state() != PeerState::kDisconnected) {
      return {};
    }
    if (!observer.has_path(seat, host)) return "converged but for peers with no path to the host";
    return observer.is_cut_off(seat) ? "converged but for peers that are cut off" : "";
  }

  Flaw flaw_of(Seat seat, Seat host) {
    const auto flawed = [&](std::string_view kind) {
      return fmt::format("{}: {} of {}", kind, cast_.name(seat), cast_.size());
    };
    if (cast_[seat].turned_away) return flawed("turned away");
    if (!cast_[seat].is_active()) return flawed("not running");
    if (const PeerState state = call_.machine(seat).peer()->state();
        state != PeerState::kConnected) {
      return flawed(fmt::format("stays {}", name_of(state)));
    }
    if (root_above(seat) != root_above(host)) return flawed("not in the host's tree");
    if (should_hear(seat) && delivered(seat) == delivered_before_[seat]) return flawed("no media");
    if (cast_[seat].unanswered > 0) return flawed("request unanswered");
    if (cast_[seat].last_applied != cast_[host].last_applied) return flawed("log behind");
    return std::nullopt;
  }

  Flaw flaw() {
    const Seat host = call_.observer().host();
    if (host == kNoSeat) return fmt::format("no host: among {}", cast_.size());
    excuse_ = {};
    Seat last = host;
    for (Seat seat = 0; seat < cast_.size(); ++seat) {
      if (cast_[seat].kicked || cast_[seat].kept_out) continue;
      Flaw found = flaw_of(seat, host);
      if (!found) {
        last = seat;
        continue;
      }
      excuse_ = excuse_for(seat, host);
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
