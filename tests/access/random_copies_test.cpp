// Two or three runs of one identity, on copies of one folder. The world checks that no index names
// two events.

#include "access/devices.h"
#include "core/base/random.h"
#include "support/seeds.h"

namespace lanternhall::access {
namespace {

constexpr Duration kSoonAfterALeave = 2s;
constexpr Duration kBriefOutage = 15s;

class Story {
 public:
  explicit Story(uint64_t seed) : random_(seed), first_(call_.join("ada")) {}

  // The copies are from before that, or from after it.
  void play_with_a_new_invite() {
    if (one_in(2)) {
      at(1s, [this] { first_.request(RequestKind::kReplaceInvite); });
    } else {
      ASSERT_TRUE(first_.is_acked(first_.request(RequestKind::kReplaceInvite)));
    }
    earliest_copy_ = 5s;
    play();
  }

  void play() {
    live_a_past();
    call_.one_way = random_.between(5ms, 150ms);
    plan_copies();
    for (Device* run : runs_) plan_end_of(*run);
    chat_from_ = random_.between(0s, 10s);
    if (one_in(3)) at(heard_by_, [this] { call_.tap = [this](auto&) { return !one_in(5); }; });
    follow_plan(60s);
    meet_again();
  }

 private:
  bool one_in(uint64_t count) { return random_.below(count) == 0; }
  void at(Duration time, std::function<void()> step) { plan_.emplace(time, std::move(step)); }
  std::string new_line() { return "line " + std::to_string(++lines_); }

  void live_a_past() {
    ASSERT_TRUE(first_.is_acked(first_.chat(new_line())));
    if (one_in(3)) {
      call_.join("visitor").leave();
      call_.run_for(30s);
    }
    if (one_in(3)) {
      first_.start();
      ASSERT_TRUE(first_.connects(30s));
    }
    if (one_in(4)) guest_ = &call_.join("guest");
    call_.run_for(random_.between(3s, 30s));
  }

  void plan_copies() {
    for (uint64_t left = 1 + random_.below(2); left > 0; --left) {
      Device& copy = call_.copy_of(first_);
      runs_.push_back(&copy);
      const Duration start = earliest_copy_ + random_.between(0s, one_in(2) ? 500ms : 6s);
      last_start_ = std::max(last_start_, start);
      at(start, [&copy] { copy.start(); });
    }
    heard_by_ = last_start_ + 1s + 12 * call_.one_way;
  }

  void plan_end_of(Device& run) {
    const bool is_first = &run == &first_;
    if (!is_first && !one_in(3)) return;
    const Duration late = heard_by_ + random_.between(0s, one_in(2) ? 500ms : 8s);
    const Duration lead = one_in(3) ? kSoonAfterALeave : 0s;
    const Duration early = is_first ? last_start_ + random_.between(-lead, 1s) : late;
    switch (random_.below(6)) {
      case 0:
      case 1:
        return at(early, [&run] { run.begin_to_leave(); });
      case 2:
        return at(late, [&run] { run.kill(); });
      case 3:
        return at(late, [&run] { run.asleep = true; });
      case 4:
        return at(late, [&run] { run.offline = true; });
      default:
        at(early, [&run] { run.offline = true; });
        at(early + random_.between(0s, kBriefOutage), [&run] { run.offline = false; });
    }
  }

  void follow_plan(Duration length) {
    constexpr Duration kStep = 10ms;
    for (Duration now{}; now < length; now += kStep) {
      while (!plan_.empty() && plan_.begin()->first <= now) plan_.extract(plan_.begin()).mapped()();
      for (Device* run : runs_) {
        if (now >= chat_from_ && run->running() && !run->asleep && one_in(30))
          run->chat(new_line());
      }
      call_.run_for(kStep);
    }
  }

  // However that ended, some folder can go on with the call.
  void meet_again() {
    call_.tap = {};
    for (Device* run : runs_) {
      run->asleep = run->offline = false;
      run->start();
    }
    call_.run_for(60s);
    const auto is_in = [](Device* run) { return run->state() == PeerState::kConnected; };
    ASSERT_EQ(std::ranges::count_if(runs_, is_in), 1);
    Device& stayer = **std::ranges::find_if(runs_, is_in);
    EXPECT_TRUE(stayer.is_acked(stayer.chat(new_line())));
    EXPECT_TRUE(guest_ == nullptr || guest_->running());
  }

  Random random_;
  World call_{CouncilPolicy::kMembers};
  Device& first_;
  Device* guest_ = nullptr;
  std::vector<Device*> runs_{&first_};
  std::multimap<Duration, std::function<void()>> plan_;
  Duration earliest_copy_ = 3s;
  Duration last_start_{};
  Duration heard_by_{};
  Duration chat_from_{};
  int lines_ = 0;
};

TEST(RandomCopies, NeverGiveAnIndexToTwoEvents) {
  for_each_seed(300, [](uint64_t seed) { Story(seed).play(); });
}

TEST(RandomCopies, NeverGiveAnIndexToTwoEventsAroundANewInvite) {
  for_each_seed(200, [](uint64_t seed) { Story(seed).play_with_a_new_invite(); });
}

}  // namespace
}  // namespace lanternhall::access
