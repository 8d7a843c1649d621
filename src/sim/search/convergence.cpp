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

  bool excused_someone() const { return excused_someone_; }

  // A symmetric NAT can be reached only from outside any NAT.
  bool is_split_by_nats() const {
    const auto anyone_behind = [&](check::Nat nat) {
      return cast_.pick_one(0, [&](Seat seat) {
        return !cast_[seat].kicked && cast_[seat].access.nat == nat;
      }) != kNoSeat;
    };
    return anyone_behind(check::Nat::kSymmetric) && !anyone_behind(check::Nat::kNone);
  }

  // No other disk is sure to have all that was acknowledged, and everybody says so.
  bool waits_for_lost_disk() const {
    const Seat unaware = cast_.pick_one(0, [&](Seat seat) {
      const Peer* peer = call_.machine(seat).peer();
      return !cast_[seat].kicked && (!peer || peer->state() != PeerState::kDisconnected);
    });
    return call_.observer().host() == kNoSeat && call_.observer().council_without_disk() != 0 &&
           unaware == kNoSeat;
  }

 private:
  uint64_t delivered(Seat seat) {
    const Peer* peer = call_.machine(seat).peer();
    return peer ? peer->stats().counters.packets_delivered : 0;
  }

  bool should_hear(Seat seat) {
    return cast_.pick_one(0, [&](Seat other) {
      return other != seat && call_.director().floors().is_speaker(other) &&
             !call_.observer().is_cut_off(other);
    }) != kNoSeat;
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
    if (!call_.is_under(seat, host)) return flawed("not under the host");
    if (should_hear(seat) && delivered(seat) == delivered_before_[seat]) return flawed("no media");
    if (cast_[seat].unanswered > 0) return flawed("request unanswered");
    if (cast_[seat].last_applied != cast_[host].last_applied) return flawed("log behind");
    return std::nullopt;
  }

  Flaw flaw() {
    const Seat host = call_.observer().host();
    if (host == kNoSeat) return fmt::format("no host: among {}", cast_.size());
    excused_someone_ = false;
    Seat last = host;
    for (Seat seat = 0; seat < cast_.size(); ++seat) {
      if (cast_[seat].kicked) continue;
      Flaw found = flaw_of(seat, host);
      // With a host in place, all that can cut a peer off is its NAT or a lack of room.
      const bool excused = found && seat != host && cast_[seat].is_active() &&
                           !call_.observer().is_cut_off(host) && call_.observer().is_cut_off(seat);
      if (found && !excused) return found;
      excused_someone_ |= excused;
      if (!excused) last = seat;
    }
    if (!before_chat_) {
      before_chat_ = cast_[host].last_applied;
      call_.director().run(call_.now());
      cast_.submit(last, {.text = "is everyone here?"});
    }
    if (cast_[host].last_applied == before_chat_) return "log stuck: the last chat is not applied";
    return std::nullopt;
  }

  SimulatedCall& call_;
  scenario::Cast& cast_;
  std::vector<uint64_t> delivered_before_;
  std::optional<uint64_t> before_chat_;
  bool excused_someone_ = false;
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
    ++endings.paths["search.converged"];
    if (healer.excused_someone()) ++endings.excused["converged but for peers that are cut off"];
  } else if (healer.is_split_by_nats()) {
    ++endings.excused["no convergence, with no path between its NATs"];
    return std::nullopt;
  } else if (healer.waits_for_lost_disk()) {
    ++endings.excused[call.observer().council_without_disk() == 1
                          ? "no convergence, as the only voter lost its disk"
                          : "no convergence, as the host of two lost its disk"];
    return std::nullopt;
  }
  return flaw;
}

}  // namespace lanternhall::sim
