#include <gtest/gtest.h>

#include "log/call.h"
#include "support/seeds.h"

namespace lanternhall::log_test {
namespace {

// What is put back to an old copy: the mark outside the folder survives only the second.
enum class Restored : bool { kMachine, kFolder };

// Strikes one call with every kind of fault at once. The witness watches throughout.
class Storm {
 public:
  Storm(uint64_t seed, Restored restored) : call_(seed), restored_(restored) {
    Random& random = call_.random;
    call_.network.round_trip = random.chance(0.1) ? 1000ms : random.between(2ms, 200ms);
    call_.network.jitter = random.between(0ms, 60ms);
    call_.slowest_write = random.between(2ms, random.chance(0.2) ? 300ms : 10ms);
    for (uint64_t left = 2 + random.below(8); left > 0; --left) add();
    call_.gather(0);
    call_.network.loss = random.chance(0.3) ? 0 : 0.3 * random.unit();
    // The promise covers one old or empty disk.
    forgetful_ = &anyone();
    forgetful_->was_lone_voter = false;
  }

  void rage() {
    for (int step = 0; step < 60; ++step) {
      strike(anyone());
      call_.run_for(call_.random.between(0ms, call_.random.chance(0.3) ? 3s : 300ms));
    }
  }

  // With everyone back, the call must go on.
  bool recovers() {
    call_.heal();
    call_.network.loss = 0;
    call_.run_until([&] { return std::ranges::none_of(call_.nodes(), &Node::paused); }, 1min);
    call_.run_for(3s);
    for (const auto& node : call_.nodes()) {
      node->disk_full = false;
      if (!node->running()) node->start();
      node->input([](ControlLog& log) { log.set_resting(false); });
      node->chat("last from " + node->name());
    }
    call_.run_for(10s);
    if (call_.converges(120s)) return true;
    // A council of one or two may wait for the disk that its host lost, and must go on once it is
    // back.
    if (call_.host() || !last_writer_lost_its_disk()) return false;
    EXPECT_TRUE(forgetful_->names_lost_disk()) << forgetful_->log().why_no_host() << describe();
    forgetful_->kill();
    forgetful_->disk = lost_disk_;
    forgetful_->start();
    return call_.converges(120s);
  }

  std::string describe() const { return call_.describe(); }

 private:
  Node& anyone() { return call_[call_.random.below(call_.nodes().size())]; }
  Node& host_or(Node& other) { return call_.host() ? *call_.host() : other; }

  // The newest log ends in a small council, whose leader has lost entries and not got them back.
  bool last_writer_lost_its_disk() const {
    const auto end_of = [](const auto& node) { return node->stored().end(); };
    const Node* holder = std::ranges::max_element(call_.nodes(), {}, end_of)->get();
    const auto wrote = [&](const control::LogStore& log) {
      return is_small(log.council()) && forgetful_->terms_led.contains(log.end().term) &&
             end_of(forgetful_) < std::min(log.end(), lost_log_);
    };
    const control::LogStore newest = holder->stored();
    if (!is_small(newest.council()) || !seat_of(newest.council(), forgetful_->id())) return false;
    // Of a log that no other disk has, only its mark can tell, or a history that it began.
    const bool shows = forgetful_->stored().is_forgetful() || !newest.holds_own_history();
    return wrote(newest) || (wrote(holder->stored(lost_disk_)) && shows);
  }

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

  void restart(Node& node) {
    // Nothing can tell that the machine of a lone voter was restored.
    const bool covered = restored_ == Restored::kFolder || !node.was_lone_voter;
    if (&node == forgetful_ && covered && call_.random.chance(0.5)) {
      if (const control::LogEnd end = node.stored().end(); end >= lost_log_) {
        lost_log_ = end;
        lost_disk_ = node.disk;
      }
      node.restore_folder(old_disk_);
      if (restored_ == Restored::kMachine) node.disk.mark = old_disk_.mark;
    }
    node.start();
  }

  // Two sides, with the way between them cut or slow, in one direction or both.
  void partition() {
    const uint64_t side = call_.random.next();
    const bool one_way = call_.random.chance(0.3);
    const Duration held = call_.random.chance(0.3) ? call_.random.between(0ms, 2s) : Call::kLost;
    call_.hold = [=](const Datagram& datagram) {
      const bool from = (side >> static_cast<int>(datagram.from.id()) & 1) != 0;
      const bool to = (side >> static_cast<int>(datagram.to.id()) & 1) != 0;
      return from != to && (from || !one_way) ? held : Duration{};
    };
  }

  void transfer(Node& host, const Node& to) {
    host.hand_over_to(to, call_.random.between(0ms, 6 * call_.network.round_trip));
  }

  Call call_;
  const Restored restored_;
  Node* forgetful_ = nullptr;
  StoredState old_disk_;
  StoredState lost_disk_;  // the newest of those that it replaced
  control::LogEnd lost_log_;
  int chats_ = 0;
};

void brave_storms(Restored restored) {
  for_each_seed(500, [&](uint64_t seed) {
    Storm storm(seed, restored);
    storm.rage();
    EXPECT_TRUE(storm.recovers()) << storm.describe();
  });
}

TEST(RandomFaults, BreakNoPromiseAndEndInOneHistory) { brave_storms(Restored::kMachine); }

TEST(RandomFaults, NorDoTheyWhereEvenALoneVotersFolderIsPutBack) {
  brave_storms(Restored::kFolder);
}

}  // namespace
}  // namespace lanternhall::log_test
