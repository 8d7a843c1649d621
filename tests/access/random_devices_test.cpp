#include <cstdlib>

#include "access/devices.h"
#include "core/base/random.h"

namespace lanternhall::access {
namespace {

// In a call of seven, the first host and one guest each have three devices, which start, crash,
// sleep and roam at random. The invite is replaced meanwhile, and strangers try the old one.
class RandomDevices {
 public:
  explicit RandomDevices(uint64_t seed) : random_(seed) {
    call_.gather(7);
    EXPECT_TRUE(moderator().is_acked(moderator().chat("hello")));
    EXPECT_TRUE(call_[0].is_acked(call_[0].request(RequestKind::kPromote, moderator().name)));
    for (const size_t member : {0, 1}) {
      people_[member] = {&call_[member], &call_.second_device_of(call_[member]),
                         &call_.second_device_of(call_[member])};
      for (Device* device : people_[member]) device->behind_nat = seed % 2 == 1;
    }
    call_.tap = [this, loss = 0.1 * static_cast<double>(seed % 3)](const World::Datagram&) {
      return random_.unit() >= loss;
    };
  }

  void play() {
    for (int step = 0; step < 20; ++step) {
      step % 6 == 5 ? replace_invite() : disturb(people_[random_.below(2)]);
      call_.run_for(random_.between({}, random_.below(8) == 0 ? 40s : 2s));
    }
    for (const Person& person : people_) {
      for (Device* device : person) device->asleep = false;
    }
    call_.run_for(40s);
  }

  void judge() {
    for (const Person& person : people_) {
      const auto running = std::ranges::count_if(person, &Device::running);
      ASSERT_LE(running, 1);
      if (running == 0) person[0]->start();
      Device& device = **std::ranges::find_if(person, &Device::running);
      EXPECT_TRUE(device.is_acked(device.chat(next_line()), 30s)) << device.turned_away;
      EXPECT_TRUE(device.connects());
      EXPECT_EQ(device.invite, moderator().invite);
    }
    for (const Device* stranger : strangers_) {
      EXPECT_THAT(stranger->applied(EventKind::kJoin), testing::IsEmpty());
    }
  }

 private:
  using Person = std::array<Device*, 3>;

  Device& moderator() { return call_[6]; }
  std::string next_line() { return std::to_string(++lines_); }

  void disturb(const Person& person) {
    Device& device = *person[random_.below(person.size())];
    const uint64_t fault = random_.below(6);
    if (std::exchange(device.asleep, false) && device.running()) {
      device.chat(next_line());
    } else if (!device.running() || fault == 0) {
      device.start();
      device.chat(next_line());
    } else if (fault == 1) {
      device.kill();
    } else if (fault == 2) {
      device.roam();
    } else {
      device.chat(next_line());
      device.asleep = true;
    }
  }

  void replace_invite() {
    const Invite old = moderator().invite;
    ASSERT_TRUE(moderator().is_acked(moderator().request(RequestKind::kReplaceInvite), 30s));
    Device& stranger = call_.add("stranger" + next_line());
    stranger.invite = old;
    stranger.start();
    strangers_.push_back(&stranger);
  }

  Random random_;
  World call_;
  std::array<Person, 2> people_{};
  std::vector<Device*> strangers_;
  int lines_ = 0;
};

TEST(DevicesAtRandom, LeaveEachMemberOneRunAndLetNoStrangerIn) {
  const char* wanted = std::getenv("SEEDS");
  const uint64_t seeds = wanted != nullptr ? std::stoull(wanted) : 12;
  for (uint64_t seed = 1; seed <= seeds; ++seed) {
    SCOPED_TRACE("seed " + std::to_string(seed));
    RandomDevices story(seed);
    story.play();
    story.judge();
  }
}

}  // namespace
}  // namespace lanternhall::access
