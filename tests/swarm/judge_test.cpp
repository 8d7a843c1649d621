#include "swarm/notes/judge.h"

#include <fmt/core.h>
#include <gmock/gmock.h>

namespace lanternhall::swarm {
namespace {

using check::Violation;

// p0 hosts and p1 is its child, both elsewhere. p2 is here.
class Judgeed : public testing::Test {
 protected:
  static constexpr uint32_t kOutside = 0;
  static constexpr NodeId kHere = 2;

  Judgeed() {
    for (NodeId node = 0; node <= kHere; ++node) {
      judge.record(Time{}, node, Added{{fmt::format("p{}", node), {}, node == kHere}, id(node)});
    }
    for (NodeId node = 0; node <= kHere; ++node) note(1ms, node, Started{});
    note(2ms, 0, Step{{.kind = TraceKind::kHostBegan, .term = 1}});
    attach(3ms, 1, 0, 1);
  }
  static MemberId id(NodeId node) { return MemberId{100U + node}; }
  void note(Duration at, NodeId node, const auto& fact) {
    if (node == kHere) return judge.record(Time{at}, node, fact);
    std::array<uint8_t, kMaxNoteBytes> buffer{};
    Writer out(buffer);
    encode({Time{at}, node, fact}, out);
    Reader in(out.written());
    judge.hear(decode_note(in));
  }
  void attach(Duration at, NodeId node, NodeId parent, uint64_t counter) {
    note(at, node, Step{{TraceKind::kAttemptBegan, id(parent), {1, counter}}});
    note(at, node, Step{{TraceKind::kSwapped, id(parent), {1, counter}}});
  }
  uint64_t count(Violation kind, bool counts_call = true) {
    judge.finish(Time{3s}, counts_call);
    return results.violations[static_cast<size_t>(kind)].count;
  }

  check::Results results;
  Judge judge{{.measured_until = Time{3s}}, results, true, kOutside};
};

// With no note to wait for, only the steps of packets are put off.
TEST(JudgeOfOneMachine, JudgesEachPacketByTheParentOfItsOwnMoment) {
  check::Results results;
  Judge judge({.measured_until = Time{3s}}, results, false, 0);
  for (NodeId node = 0; node < 3; ++node) {
    judge.record(Time{}, node, Added{{fmt::format("p{}", node), {}, true}, MemberId{1U + node}});
    judge.record(Time{}, node, Started{});
  }
  for (const uint64_t parent : {1, 2}) {
    const Time now{parent * 1ms};
    judge.record(now, 2, Step{{TraceKind::kAttemptBegan, MemberId{parent}, {1, parent}}});
    judge.record(now, 2, Step{{TraceKind::kSwapped, MemberId{parent}, {1, parent}}});
    judge.record(now, 2, Trace{TraceKind::kAdmitted, MemberId{parent}, {1, parent}});
  }
  judge.record(Time{3ms}, 2, Trace{TraceKind::kAdmitted, MemberId{1}, {1, 2}});
  judge.finish(Time{3s}, true);
  EXPECT_EQ(results.violations[static_cast<size_t>(Violation::kTwoParents)].count, 1);
}

TEST_F(Judgeed, FindsALoopThatSpansMachinesThoughItsFirstEdgeIsToldLast) {
  attach(2s, kHere, 1, 1);
  judge.check_until(Time{500ms});
  attach(1s, 1, kHere, 2);
  EXPECT_EQ(count(Violation::kLoop), 1);
}

TEST_F(Judgeed, FindsNoLoopWhereALateNoteHadUndoneIt) {
  attach(1s, 1, kHere, 2);
  attach(2s, kHere, 1, 1);
  judge.check_until(Time{1200ms});
  attach(1900ms, 1, 0, 3);
  EXPECT_EQ(count(Violation::kLoop), 0);
}

TEST_F(Judgeed, FindsTwoEventsAtOneIndexOnDifferentMachines) {
  note(1s, 1, Applied{.index = 5, .kind = EventKind::kLeave, .from = "x"});
  note(2s, kHere, Applied{.index = 5, .kind = EventKind::kLeave, .from = "y"});
  EXPECT_EQ(count(Violation::kOrder), 1);
}

TEST_F(Judgeed, LeavesAViolationToItsPeersOwnMachine) {
  note(1s, 1, Step{{.kind = TraceKind::kHostBegan, .term = 1}});
  EXPECT_EQ(count(Violation::kTwoHosts), 0);
}

TEST_F(Judgeed, CountsTheViolationsAndTheVictimsOfALostMachine) {
  note(1s, 1, Step{{.kind = TraceKind::kHostBegan, .term = 1}});
  judge.on_silence(std::array<NodeId, 2>{0, 1}, Time{2s}, kNever);
  EXPECT_EQ(count(Violation::kTwoHosts), 1);
  EXPECT_EQ(results.events.at(kOutside).victims, 2);
  EXPECT_EQ(results.events.at(kOutside).affected, 1);
}

TEST_F(Judgeed, DoesNotCallALostPeerOrphanedForMediaThatOnlyItsMachineSaw) {
  note(1s, kHere, Stopped{});
  judge.on_silence(std::array<NodeId, 1>{1}, Time{20s}, kNever);
  judge.finish(Time{21s}, true);
  EXPECT_EQ(results.violation_count(), 0);
}

TEST_F(Judgeed, ComparesTheHandsThatAMemberShowsWithItsLog) {
  note(1s, kHere, StateChanged{PeerState::kConnected});
  note(1s, kHere, Applied{.index = 1, .kind = EventKind::kHandRaised, .from = "p0"});
  note(1s, kHere, MeetingState{.hands = {"p0"}});
  judge.record(Time{1s}, check::kNoNode, Tick{});
  note(2s, kHere, Applied{.index = 2, .kind = EventKind::kHandRaised, .from = "p1"});
  judge.record(Time{2s}, check::kNoNode, Tick{});
  EXPECT_EQ(count(Violation::kHands), 1);
}

// The members have long known of the locked door when a stranger starts, and one of them then calls
// it.
class JudgeedAtALockedDoor : public Judgeed {
 protected:
  JudgeedAtALockedDoor() {
    note(4ms, 0, Applied{.index = 1, .kind = EventKind::kJoin, .from = "p0"});
    note(4ms, 0, Applied{.index = 2, .kind = EventKind::kDoor, .from = "p0", .text = "locked"});
    for (NodeId node = 0; node <= kHere; ++node) note(5ms, node, MeetingState{DoorState::kLocked});
    judge.record(Time{2500ms}, kStranger, Added{{"p3", {}, true}, id(kStranger)});
    judge.record(Time{2500ms}, kStranger, Started{});
    judge.record(Time{2900ms}, kStranger, GotControl{0});
  }

  static constexpr NodeId kStranger = 3;
};

TEST_F(JudgeedAtALockedDoor, FindsAnAddressThatLeaksFromAnotherMachine) {
  EXPECT_EQ(count(Violation::kOutsider), 1);
}

TEST_F(JudgeedAtALockedDoor, FindsNoLeakWhereALostMachineMayHaveAdmittedTheStranger) {
  judge.on_silence(std::array<NodeId, 1>{0}, Time{2600ms}, kNever);
  EXPECT_EQ(count(Violation::kOutsider), 0);
}

TEST(Roles, KnowOfAPathBetweenHardNatsOnceBothEndsHaveToldOfIt) {
  check::Results results;
  Judge judge({}, results, true, 0);
  for (NodeId node = 0; node < 3; ++node) {
    const check::Nat nat = node == 2 ? check::Nat::kSymmetric : check::Nat::kCone;
    judge.follow({Time{}, node, Added{{.access = {.nat = nat, .up_kbps = 5000}}}});
    judge.follow({Time{}, node, Started{}});
    judge.follow({Time{}, node, Step{{.kind = TraceKind::kSwapped}}});
  }
  judge.follow({Time{2s}, 2, Reached{0}});
  EXPECT_TRUE(judge.roles().is_apart(2));
  judge.follow({Time{2s}, 0, Reached{2}});
  EXPECT_FALSE(judge.roles().is_apart(2));
}

TEST(Roles, KnowEachMembersUplinkSoThatAFloorCanPassToAnyone) {
  check::Results results;
  Judge judge({}, results, true, 0);
  for (NodeId node = 0; node < 2; ++node) {
    judge.follow({Time{}, node, Added{{.access = {.up_kbps = 5000}}}});
    judge.follow({Time{}, node, Started{}});
    judge.follow({Time{}, node, Step{{.kind = TraceKind::kSwapped}}});
  }
  EXPECT_FALSE(judge.roles().is_apart(1));
}

TEST(Notes, EveryTruncationIsRefused) {
  std::array<uint8_t, kMaxNoteBytes> buffer{};
  Writer out(buffer);
  encode({Time{1s}, 3, Step{{.kind = TraceKind::kVotersChanged, .term = 7}, {MemberId{9}}}}, out);
  for (size_t length = 0; length < out.size(); ++length) {
    Reader in(out.written().first(length));
    decode_note(in);
    EXPECT_FALSE(in.ok());
  }
  Reader in(out.written());
  EXPECT_THAT(std::get<Step>(decode_note(in).fact).voters, testing::ElementsAre(MemberId{9}));
  EXPECT_TRUE(in.ok());
}

}  // namespace
}  // namespace lanternhall::swarm
