#include "check/scripted_call.h"

namespace lanternhall::check {
namespace {

class TwoFloors : public ScriptedCall {
 protected:
  TwoFloors() : ScriptedCall(2) { observer.floor_passed(now, 1, 2); }

  void speak_to(const std::set<NodeId>& listeners, Duration length) {
    for (const Time end = now + length; now < end; play(100ms)) {
      Stamp stamp = audio_stamp();
      stamp.speaker = 2;
      stamp.floor = 1;
      observer.published(now, stamp);
      for (const NodeId node : listeners) deliver(node, stamp);
    }
  }

  // p2 roams, and nobody can learn where to.
  void lose_second_holder() {
    observer.set_rendezvous_up(now, false);
    for (NodeId node = 0; node < kNodes; ++node) {
      observer.set_access(now, node, {.nat = Nat::kCone, .up_kbps = 10'000, .address = node == 2});
    }
  }
};

TEST_F(TwoFloors, HearingOneIsNoExcuseForMissingTheOther) {
  speak_to({0, 1, 3}, 5s);
  speak_to({0, 1, 3, 4}, 2s);
  EXPECT_EQ(violations(), Counts{});
  speak_to({0, 1, 3}, 15s);
  EXPECT_EQ(violations(), (Counts{{"orphaned", 1}}));
}

TEST_F(TwoFloors, OneThatIsMissedForWantOfAnAddressIsCountedAsExcused) {
  observer.excuse_lost_addresses();
  lose_second_holder();
  speak_to({0, 1}, 5s);
  EXPECT_THAT(results.excused, testing::IsEmpty());
  speak_to({0, 1}, 10s);
  EXPECT_THAT(results.excused,
              testing::ElementsAre(testing::Pair(testing::HasSubstr("one floor"), 2)));
  observer.set_rendezvous_up(now, true);
  speak_to({0, 1, 3}, 5s);
  EXPECT_EQ(violations(), Counts{});
  speak_to({0, 1, 3}, 2s);
  EXPECT_EQ(violations(), (Counts{{"orphaned", 1}}));
}

TEST_F(TwoFloors, ARendezvousThatFailsAgainBeforeItHasRefilledNeedNotHaveToldAnAddress) {
  const auto miss_the_holder_after = [&](Duration up_for) {
    observer.set_rendezvous_up(now, true);
    speak_to({0, 1, 3}, 100ms);
    speak_to({0, 1, 3, 4}, up_for);
    observer.set_rendezvous_up(now, false);
    speak_to({0, 1, 3}, 7s);
  };
  observer.excuse_lost_addresses();
  lose_second_holder();
  miss_the_holder_after(3s);
  EXPECT_EQ(violations(), Counts{});
  miss_the_holder_after(4s);
  EXPECT_EQ(violations(), (Counts{{"orphaned", 1}}));
}

TEST_F(TwoFloors, AnUnknownAddressExcusesNoFloorUnlessTheRunAllowsIt) {
  lose_second_holder();
  speak_to({0, 1, 3}, 7s);
  EXPECT_THAT(results.excused, testing::IsEmpty());
  EXPECT_EQ(violations(), (Counts{{"orphaned", 1}}));
}

TEST_F(TwoFloors, AnOrderThatIsNotYetAppliedBindsOnlyWhileThereIsNoHost) {
  observer.requested(now, 1, {1, RequestKind::kMute, name(2)});
  for (NodeId node = 0; node < kNodes; ++node) say(node, PeerState::kDisconnected);
  trace_term(0, TraceKind::kHostEnded, 1);
  speak_to({0, 1, 3}, 5s);
  begin_hosting(0, 2);
  speak_to({0, 1, 3}, 5s);
  EXPECT_EQ(violations(), Counts{});
  speak_to({0, 1, 3}, 2s);
  EXPECT_EQ(violations(), (Counts{{"orphaned", 1}}));
}

TEST_F(TwoFloors, OneWhoseHolderIsOutOfReachIsNotOwed) {
  isolate(2);
  say(2, PeerState::kDisconnected);
  speak_to({}, 10s);
  EXPECT_EQ(violations(), Counts{});
}

}  // namespace
}  // namespace lanternhall::check
