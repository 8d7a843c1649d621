#include "sim/search/random_losses.h"

#include <fmt/format.h>

#include <algorithm>

#include "sim/search/committee.h"
#include "sim/search/random_meetings.h"

namespace lanternhall::sim {
namespace {

using enum RequestKind;
using scenario::DiskFate;

constexpr int kLossesInACall = 2;

class Losses : private Committee {
 public:
  Losses(SimulatedCall& call, uint64_t seed, check::Results& results)
      : Committee(call), call_(call), random_(seed), results_(results) {}

  std::optional<std::string> play() {
    run_for(6s);
    for (int round = 0; round < kLossesInACall && !flaw(); ++round) {
      const NodeId demoted = random_.chance(0.3) ? demote_in_absence() : kNoNode;
      go_home(members());
      for (uint64_t meetings = random_.below(3); meetings > 0; --meetings) meet_without(demoted);
      lose_the_call();
      if (demoted != kNoNode) let_try(demoted);
      reopen();
      gather();
    }
    return flaw();
  }

 private:
  void count(std::string_view what) { ++results_.paths[fmt::format("losses.{}", what)]; }
  Nodes guests() const {
    Nodes nodes = members();
    std::erase(nodes, kChair);
    return nodes;
  }
  Nodes shuffled(Nodes nodes) {
    for (size_t left = nodes.size(); left > 1; --left)
      std::swap(nodes[left - 1], nodes[random_.below(left)]);
    return nodes;
  }
  void must(const Ticket& request) {
    expect(await(request) == Answer::kAcked, "a request is refused", request.first);
  }
  void go_home(const Nodes& nodes) {
    for (const NodeId node : shuffled(nodes)) {
      random_.chance(0.2) ? cast().kill(node) : cast().leave(node);
      await_exit(node);
    }
  }

  // That member's folder goes on saying that it moderates.
  NodeId demote_in_absence() {
    const NodeId guest = shuffled(guests()).back();
    must(ask(kChair, kPromote, guest));
    run_for(2s);
    cast().kill(guest);
    must(ask(kChair, kDemote, guest));
    return guest;
  }

  void meet_without(NodeId absent) {
    Nodes present = shuffled(guests());
    std::erase(present, absent);
    present.resize(random_.below(present.size() + 1));
    run_for(random_.between({}, 40s));
    for (const NodeId node : present) cast().start(node);
    if (random_.chance(0.3))
      present.push_back(add_stranger(call_.plan().draw_member(cast().size())));
    for (const NodeId node : present)
      expect(run_until([&] { return cast()[node].has_connected; }, 20s), "does not get in", node);
    for (const NodeId node : present) {
      for (uint64_t lines = random_.chance(0.4) ? 80 : 1; lines > 0 && !flaw(); --lines)
        must({node, cast().submit(node, {.text = fmt::format("{:.<800}", ++lines_)})});
    }
    go_home(present);
  }

  void lose_the_call() {
    const bool is_restored = random_.chance(0.5);
    count(is_restored ? "restored" : "emptied");
    call_.set_server_up(0, false, is_restored ? DiskFate::kOld : DiskFate::kEmpty);
    call_.servers().keeper_config(0).restore = is_restored;
    call_.set_server_up(0, true, DiskFate::kIntact);
    call_.servers().keeper_config(0).restore = false;
  }

  void let_try(NodeId demoted) {
    count("demoted");
    for (const NodeId node : {kChair, demoted}) cast().start(node);
    run_for(8s);
    const Ticket forced = ask(demoted, kReopen, kForce);
    run_until([&] { return answer(forced) != Answer::kNone; }, 30s);
    expect(answer(forced) == Answer::kRefused, "a demoted moderator is not refused", demoted);
    cast().kill(demoted);
  }

  // Returns false if that member has lost its folder.
  bool bring(NodeId holder) {
    const uint64_t mishap = random_.below(10);
    cast().start(holder);
    if (mishap == 0) {
      count("empty_folder");
      cast().kill(holder, DiskFate::kEmpty);
      cast().start(holder);
      return false;
    }
    if (mishap > 5) return true;
    // A slow uplink makes the mishap likely to fall within the handing over.
    cast().impair(holder, kSlowUplink, {.up_kbps = 300}, 4s);
    run_for(random_.between(500ms, 4s));
    const Duration length = random_.between(4s, 15s);
    count(mishap <= 3 ? "stall" : "leave");
    if (mishap == 1) cast().pause(holder, length);
    if (mishap == 2 || mishap == 3) cut_off({holder}, length);
    if (mishap >= 4) go_home({holder});
    run_for(length);
    cast().start(holder);
    return true;
  }

  void reopen() {
    cast().start(kChair);
    run_for(6s);
    const Ticket asked = ask(kChair, kReopen);
    const auto is_answered = [&] { return answer(asked) != Answer::kNone; };
    bool has_every_folder = true;
    for (const NodeId holder : shuffled(guests())) {
      is_answered() ? cast().start(holder) : void(has_every_folder &= bring(holder));
    }
    if (!run_until(is_answered, 30s) && !has_every_folder) {
      count("forced");
      ask(kChair, kReopen, kForce);
      run_until(is_answered, 30s);
    }
    expect(answer(asked) == Answer::kAcked, "the call is not reopened");
  }

  static constexpr scenario::TroubleId kSlowUplink = 1000;  // above those of cut_off()

  SimulatedCall& call_;
  Random random_;
  check::Results& results_;
  uint64_t lines_ = 0;
};

}  // namespace

std::string losses_scenario(uint64_t seed, Clients clients) {
  return small_call_scenario(Random(seed).next() >> 1, CouncilPolicy::kServers, 1, clients);
}

std::optional<std::string> play_losses(SimulatedCall& call, uint64_t seed, check::Results& paths) {
  return Losses(call, seed, paths).play();
}

}  // namespace lanternhall::sim
