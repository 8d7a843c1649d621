#include "check/scripted_call.h"

namespace lanternhall::check {
namespace {

using enum TraceKind;

class Leases : public ScriptedCall {
 protected:
  Leases() { lease = 1s; }

  // p2 stands by.
  void stand_by(NodeId child, NodeId covered, uint64_t room = 3) {
    observer.on_trace(now, 2,
                      {.kind = kStandbyGranted,
                       .other = id(child),
                       .generation = {1, 2},
                       .detail = room,
                       .lease = lease,
                       .covers = id(covered)});
  }
};

TEST_F(Leases, AChildMaySwapOnlyUntilItsLeaseEnds) {
  for (const NodeId child : {3, 4}) trace(child, kAttemptBegan, 2, 2);
  play(500ms);
  trace(3, kAttemptRenewed, 2, 2);
  play(1s);
  trace(3, kSwapped, 2, 2);
  EXPECT_EQ(violations(), Counts{});
  trace(4, kSwapped, 2, 2);
  EXPECT_EQ(violations(), (Counts{{"revived", 1}}));
}

TEST_F(Leases, AParentMayFeedAndRenewOnlyUntilTheSlotExpires) {
  trace(2, kSlotGranted, 3, 2, 3);
  play(1s);
  trace(2, kSlotRenewed, 3, 2);
  play(1s);
  trace(2, kFeedSent, 3, 2);
  EXPECT_EQ(violations(), Counts{});
  play(20ms);
  trace(2, kFeedSent, 3, 2);
  trace(2, kSlotRenewed, 3, 2);
  EXPECT_EQ(violations(), (Counts{{"revived", 2}}));
}

TEST_F(Leases, AStandbySendsOnlyUnderALiveGrant) {
  stand_by(3, 1);
  play(1s);
  stand_by(3, 1);
  play(1s);
  trace(2, kStandbySent, 3, 2);
  EXPECT_EQ(violations(), Counts{});
  play(20ms);
  trace(2, kStandbySent, 3, 2);
  trace(2, kStandbySent, 4, 2);
  EXPECT_EQ(violations(), (Counts{{"revived", 2}}));
}

TEST_F(Leases, AGrantBecomesASlotOnlyInTheStepThatEndsIt) {
  for (const NodeId child : {3, 4}) stand_by(child, 1);
  trace(2, kStandbyFreed, 3, 2);
  trace(2, kSlotGranted, 3, 2, 3);
  trace(2, kStandbyFreed, 4, 2);
  EXPECT_EQ(violations(), Counts{});
  play(20ms);
  trace(2, kSlotGranted, 4, 2, 3);
  EXPECT_EQ(violations(), (Counts{{"revived", 1}}));
}

TEST_F(Leases, OnlyTheGrantsThatCoverOneParentMustFitAtOnce) {
  trace(2, kSlotGranted, 0, 2, 2);
  stand_by(3, 1, 2);
  stand_by(1, 0, 2);
  EXPECT_EQ(violations(), Counts{});
  stand_by(4, 1, 2);
  EXPECT_EQ(violations(), (Counts{{"overbooked", 1}}));
}

TEST_F(Leases, ASlotMustFitBesideTheGrantsThatHaveNotExpired) {
  for (const NodeId child : {3, 4}) stand_by(child, 1);
  trace(2, kSlotGranted, 0, 2, 3);
  EXPECT_EQ(violations(), Counts{});
  trace(2, kSlotGranted, 1, 2, 3);
  trace(2, kSlotFreed, 1, 2);
  play(2s);
  trace(2, kSlotGranted, 1, 3, 3);
  EXPECT_EQ(violations(), (Counts{{"overbooked", 1}}));
}

}  // namespace
}  // namespace lanternhall::check
