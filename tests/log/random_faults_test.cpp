#include <gtest/gtest.h>

#include "log/call.h"
#include "support/seeds.h"

namespace lanternhall::log_test {
namespace {

// Strikes one call with every kind of fault at once. The judge watches throughout.
class Storm {
 public:
  Storm(uint64_t seed, bool strikes_keeper) : call_(seed), strikes_keeper_(strikes_keeper) {
    Random& random = call_.random;
    call_.network.round_trip = random.chance(0.1) ? 1000ms : random.between(2ms, 200ms);
    call_.network.jitter = random.between(0ms, 60ms);
    call_.slowest_write = random.between(2ms, random.chance(0.2) ? 300ms : 10ms);
    for (uint64_t left = 2 + random.below(8); left > 0; --left) add();
    call_.gather(0);
    call_.network.loss = random.chance(0.3) ? 0 : 0.3 * random.unit();
    // The promise covers one old or empty disk.
    forgetful_ = &anyone();
  }

  void rage() {
    for (int step = 0; step < 60; ++step) {
      strike(anyone());
      if (strikes_keeper_) strike_keeper(anyone());
      call_.run_for(call_.random.between(0ms, call_.random.chance(0.3) ? 3s : 300ms));
    }
  }

  // With everyone back, the call must go on.
  bool recovers() {
    call_.heal();
    call_.network.loss = 0;
    if (strikes_keeper_) call_.keeper.start();
    call_.run_until([&] { return std::ranges::none_of(call_.nodes(), &Node::paused); }, 1min);
    call_.run_for(3s);
    const auto is_leaving = [](const auto& node) {
      return node->running() && node->log().view().own_intent == Intent::kGoing;
    };
    EXPECT_TRUE(
        call_.run_until([&] { return std::ranges::none_of(call_.nodes(), is_leaving); }, 18s));
    std::vector<Node*> were_full;
    for (const auto& node : call_.nodes()) {
      if (std::exchange(node->disk_full, false)) were_full.push_back(node.get());
      node->reaches_keeper = true;
      if (!node->running()) node->start();
      node->input([](ControlLog& log) { log.set_resting(false); });
      node->chat("last from " + node->name());
    }
    // One may give up over the write that failed just before.
    call_.run_for(1s);
    for (Node* node : were_full) {
      if (!node->running()) node->start();
    }
    call_.run_for(9s);
    return call_.converges(120s);
  }

  std::string describe() const { return call_.describe(); }

 private:
  Node& anyone() { return call_[call_.random.below(call_.nodes().size())]; }
  Node& host_or(Node& other) { return call_.host() ? *call_.host() : other; }

  void add() {
    const auto draw = [&](uint32_t bound) {
      return static_cast<uint32_t>(call_.random.below(bound));
    };
    call_.add({}, Profile{draw(4), 1'000 + draw(60'000), 8, Nat::kOpen});
  }

  void strike(Node& node) {
    Random& random = call_.random;
    Node& victim = random.chance(0.5) ? host_or(node) : node;
    switch (random.below(16)) {
      case 0:
        return victim.kill();
      case 1:
      case 2:
        return restart(victim);
      case 3:
        return victim.pause_for(random.between(50ms, random.chance(0.1) ? 40s : 2s));
      case 4:
        return partition();
      case 5:
      case 6:
        return call_.heal();
      case 7:
        return transfer(host_or(node), anyone());
      case 8:
        return rare_fault(victim);
      case 9:
        node.request(random.chance(0.5) ? RequestKind::kMute : RequestKind::kPromote,
                     anyone().name());
        return;
      case 10:
        for (const auto& any : call_.nodes()) {
          if (!any->running()) restart(*any);
        }
        return;
      default:
        for (uint64_t left = 1 + random.below(4); left > 0; --left) {
          node.chat(std::to_string(++chats_) + std::string(random.below(2) * 800, '.'));
        }
    }
  }

  void rare_fault(Node& node) {
    switch (call_.random.below(6)) {
      case 0:
        return add();
      case 1:
        return node.input([](ControlLog& log) { log.leave(); });
      case 2:
        return node.input([](ControlLog& log) { log.set_resting(true); });
      case 3:
        node.disk_full = !node.disk_full;
        return;
      case 4:
        for (const auto& any : call_.nodes()) restart(*any);
        return;
      default:
        old_disk_ = forgetful_->disk;
    }
  }

  void strike_keeper(Node& node) {
    const uint64_t fault = call_.random.below(20);
    if (fault == 0) call_.keeper.stop();
    if (fault == 1 || fault == 2) call_.keeper.start();
    if (fault == 3) node.reaches_keeper = !node.reaches_keeper;
  }

  void restart(Node& node) {
    if (&node == forgetful_ && call_.random.chance(0.5)) node.restore_folder(old_disk_);
    node.start();
  }

  // Two sides, with the way between them cut or slow, in one direction or both.
  void partition() {
    const uint64_t side = call_.random.next();
    const bool one_way = call_.random.chance(0.3);
    const Duration held = call_.random.chance(0.3) ? call_.random.between(0ms, 2s) : Call::kLost;
    call_.hold = [=](const Datagram& datagram) {
      const bool from = (side >> (datagram.from.number() + 1) & 1) != 0;
      const bool to = (side >> (datagram.to.number() + 1) & 1) != 0;
      return from != to && (from || !one_way) ? held : Duration{};
    };
  }

  void transfer(Node& host, const Node& to) {
    host.hand_over_to(to, call_.random.between(0ms, 6 * call_.network.round_trip));
  }

  Call call_;
  const bool strikes_keeper_;
  Node* forgetful_ = nullptr;
  StoredState old_disk_;
  int chats_ = 0;
};

void brave_storms(bool strikes_keeper) {
  for_each_seed(500, [&](uint64_t seed) {
    Storm storm(seed, strikes_keeper);
    storm.rage();
    EXPECT_TRUE(storm.recovers()) << storm.describe();
  });
}

TEST(RandomFaults, BreakNoPromiseAndEndInOneHistory) { brave_storms(false); }

TEST(RandomFaults, BreakNoPromiseWhileTheKeeperFailsToo) { brave_storms(true); }

}  // namespace
}  // namespace lanternhall::log_test
