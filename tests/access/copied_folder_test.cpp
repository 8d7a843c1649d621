// A host of one or two copies its state folder to a second machine, and later starts it there.

#include "access/devices.h"
#include "core/base/random.h"

namespace lanternhall::access {
namespace {

using testing::ElementsAre;
using testing::Field;
using testing::HasSubstr;

enum class Since : uint8_t { kChat, kKick, kNewInvite, kVisit, kCompanion, kRestart };
enum class FirstRun : uint8_t { kGoesOn, kLeft, kLeavesNow, kCrashed, kAsleep, kOffline };

class CopiedFolder : public testing::TestWithParam<std::tuple<Since, FirstRun>> {
 protected:
  void live_on(Since since) {
    if (since == Since::kVisit) call.join("guest").leave();
    if (since == Since::kCompanion || since == Since::kKick) call.join("guest");
    if (since == Since::kRestart) first.start();
    if (since == Since::kKick || since == Since::kNewInvite) {
      const RequestKind order =
          since == Since::kKick ? RequestKind::kKick : RequestKind::kReplaceInvite;
      ASSERT_TRUE(first.is_acked(first.request(order, "guest")));
    }
    ASSERT_TRUE(first.is_acked(first.chat("after the copy")));
    call.run_for(30s);
  }

  void end(FirstRun fate) {
    if (fate == FirstRun::kLeft) first.leave();
    if (fate == FirstRun::kLeavesNow) first.begin_to_leave();
    if (fate == FirstRun::kCrashed) first.kill();
    first.asleep = fate == FirstRun::kAsleep;
    first.offline = fate == FirstRun::kOffline;
  }

  World call{CouncilPolicy::kMembers};
  Device& first = call.join("ada");
  Device& second = call.copy_of(first);
};

TEST_P(CopiedFolder, TakesOverWithEveryEventAndEndsTheFirstRun) {
  const auto [since, fate] = GetParam();
  ASSERT_NO_FATAL_FAILURE(live_on(since));
  end(fate);
  second.start();

  ASSERT_TRUE(second.is_acked(second.chat("on the second")));
  EXPECT_THAT(
      second.applied(EventKind::kChat),
      ElementsAre(Field(&Applied::text, "after the copy"), Field(&Applied::text, "on the second")));
  first.asleep = first.offline = false;
  EXPECT_TRUE(first.stops(30s));
  EXPECT_TRUE(second.is_acked(second.chat("still on the second")));

  second.leave();
  first.start();
  ASSERT_TRUE(first.is_acked(first.chat("next week")));
  EXPECT_EQ(first.applied(EventKind::kChat).size(), 4);
}

INSTANTIATE_TEST_SUITE_P(
    , CopiedFolder,
    testing::Combine(testing::Values(Since::kChat, Since::kKick, Since::kNewInvite, Since::kVisit,
                                     Since::kCompanion, Since::kRestart),
                     testing::Values(FirstRun::kGoesOn, FirstRun::kLeft, FirstRun::kLeavesNow,
                                     FirstRun::kCrashed, FirstRun::kAsleep, FirstRun::kOffline)));

TEST(TwoCopies, LeaveOneHostHoweverTheyStartAndWhateverIsLost) {
  for (uint64_t seed = 0; seed < 60; ++seed) {
    SCOPED_TRACE(seed);
    Random random(seed);
    World call{CouncilPolicy::kMembers};
    call.gather(1 + seed % 2);
    Device& first = call[0];
    ASSERT_TRUE(first.is_acked(first.chat("before the copy")));
    call.run_for(3s);
    if (seed % 3 == 0) first.kill();
    Device& second = call.copy_of(first);
    call.tap = [&](const World::Datagram&) { return random.below(5) > 0; };
    if (seed % 3 == 0) first.start();
    call.run_for(random.between(0s, 6s));
    second.start();
    for (int line = 0; line < 40; ++line) {
      call.run_for(1s);
      for (Device* run : {&first, &second}) {
        if (line >= 10 && run->running() && run->state() == PeerState::kConnected)
          run->chat(std::to_string(line) + (run == &first ? " first" : " second"));
      }
    }
    call.tap = {};
    call.run_for(10s);
    EXPECT_NE(first.state() == PeerState::kConnected, second.state() == PeerState::kConnected);
  }
}

TEST(RenamedCopy, IsRefusedAndStopsNobody) {
  World call{CouncilPolicy::kMembers};
  Device& first = call.join("ada");
  Device& second = call.copy_of(first);
  second.name = "someone else";
  second.start();

  EXPECT_TRUE(second.stops());
  EXPECT_THAT(second.turned_away, HasSubstr("another name"));
  EXPECT_TRUE(first.is_acked(first.chat("still on the first")));
}

}  // namespace
}  // namespace lanternhall::access
