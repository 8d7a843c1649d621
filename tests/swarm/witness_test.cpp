#include "swarm/notes/witness.h"

#include <fmt/core.h>
#include <gmock/gmock.h>

namespace lanternhall::swarm {
namespace {

using check::Violation;

// p0 hosts and p1 is its child, both elsewhere. p2 is here.
class Witnessed : public testing::Test {
 protected:
  static constexpr uint32_t kOutside = 0;
  static constexpr Seat kHere = 2;

  Witnessed() {
    for (Seat seat = 0; seat <= kHere; ++seat) {
      witness.record(Time{}, seat, Seated{{fmt::format("p{}", seat), {}, seat == kHere}, id(seat)});
    }
    for (Seat seat = 0; seat <= kHere; ++seat) note(1ms, seat, Started{});
    note(2ms, 0, Step{{.kind = TraceKind::kHostBegan, .term = 1}});
    attach(3ms, 1, 0, 1);
  }
  static MemberId id(Seat seat) { return MemberId{100U + seat}; }
  void note(Duration at, Seat seat, const auto& fact) {
    if (seat == kHere) return witness.record(Time{at}, seat, fact);
    std::array<uint8_t, kMaxNoteBytes> buffer{};
    Writer out(buffer);
    encode({Time{at}, seat, fact}, out);
    Reader in(out.written());
    witness.hear(decode_note(in));
  }
  void attach(Duration at, Seat seat, Seat parent, uint64_t counter) {
    note(at, seat, Step{{TraceKind::kAttemptBegan, id(parent), {1, counter}}});
    note(at, seat, Step{{TraceKind::kSwapped, id(parent), {1, counter}}});
  }
  uint64_t count(Violation kind, bool counts_call = true) {
    witness.finish(Time{3s}, counts_call);
    return results.violations[static_cast<size_t>(kind)].count;
  }

  check::Results results;
  Witness witness{{.measured_until = Time{3s}}, results, true, kOutside};
};

// With no note to wait for, only the steps of packets are put off.
TEST(WitnessOfOneMachine, JudgesEachPacketByTheParentOfItsOwnMoment) {
  check::Results results;
  Witness witness({.measured_until = Time{3s}}, results, false, 0);
  for (Seat seat = 0; seat < 3; ++seat) {
    witness.record(Time{}, seat, Seated{{fmt::format("p{}", seat), {}, true}, MemberId{1U + seat}});
    witness.record(Time{}, seat, Started{});
  }
  for (const uint64_t parent : {1, 2}) {
    const Time now{parent * 1ms};
    witness.record(now, 2, Step{{TraceKind::kAttemptBegan, MemberId{parent}, {1, parent}}});
    witness.record(now, 2, Step{{TraceKind::kSwapped, MemberId{parent}, {1, parent}}});
    witness.record(now, 2, Trace{TraceKind::kAdmitted, MemberId{parent}, {1, parent}});
  }
  witness.record(Time{3ms}, 2, Trace{TraceKind::kAdmitted, MemberId{1}, {1, 2}});
  witness.finish(Time{3s}, true);
  EXPECT_EQ(results.violations[static_cast<size_t>(Violation::kTwoParents)].count, 1);
}

TEST_F(Witnessed, FindsALoopThatSpansMachinesThoughItsFirstEdgeIsToldLast) {
  attach(2s, kHere, 1, 1);
  witness.check_until(Time{500ms});
  attach(1s, 1, kHere, 2);
  EXPECT_EQ(count(Violation::kLoop), 1);
}

TEST_F(Witnessed, FindsNoLoopWhereALateNoteHadUndoneIt) {
  attach(1s, 1, kHere, 2);
  attach(2s, kHere, 1, 1);
  witness.check_until(Time{1200ms});
  attach(1900ms, 1, 0, 3);
  EXPECT_EQ(count(Violation::kLoop), 0);
}

TEST_F(Witnessed, FindsTwoEventsAtOneIndexOnDifferentMachines) {
  note(1s, 1, Applied{.index = 5, .kind = EventKind::kLeave, .from = "x"});
  note(2s, kHere, Applied{.index = 5, .kind = EventKind::kLeave, .from = "y"});
  EXPECT_EQ(count(Violation::kOrder), 1);
}

TEST_F(Witnessed, LeavesAViolationToItsPeersOwnMachine) {
  note(1s, 1, Step{{.kind = TraceKind::kHostBegan, .term = 1}});
  EXPECT_EQ(count(Violation::kTwoHosts), 0);
}

TEST_F(Witnessed, CountsTheViolationsAndTheVictimsOfALostMachine) {
  note(1s, 1, Step{{.kind = TraceKind::kHostBegan, .term = 1}});
  witness.on_silence(std::array<Seat, 2>{0, 1}, Time{2s}, kNever);
  EXPECT_EQ(count(Violation::kTwoHosts), 1);
  EXPECT_EQ(results.events.at(kOutside).victims, 2);
  EXPECT_EQ(results.events.at(kOutside).affected, 1);
}

TEST_F(Witnessed, DoesNotCallALostPeerOrphanedForMediaThatOnlyItsMachineSaw) {
  note(1s, kHere, Stopped{});
  witness.on_silence(std::array<Seat, 1>{1}, Time{20s}, kNever);
  witness.finish(Time{21s}, true);
  EXPECT_EQ(results.violation_count(), 0);
}

TEST_F(Witnessed, ComparesTheHandsThatAMemberShowsWithItsLog) {
  note(1s, kHere, StateChanged{PeerState::kConnected});
  note(1s, kHere, Applied{.index = 1, .kind = EventKind::kHandRaised, .from = "p0"});
  note(1s, kHere, MeetingState{.hands = {"p0"}});
  witness.record(Time{1s}, check::kNoSeat, Tick{});
  note(2s, kHere, Applied{.index = 2, .kind = EventKind::kHandRaised, .from = "p1"});
  witness.record(Time{2s}, check::kNoSeat, Tick{});
  EXPECT_EQ(count(Violation::kHands), 1);
}

// The members have long known of the locked door when a stranger starts, and one of them then calls
// it.
class WitnessedAtALockedDoor : public Witnessed {
 protected:
  WitnessedAtALockedDoor() {
    note(4ms, 0, Applied{.index = 1, .kind = EventKind::kJoin, .from = "p0"});
    note(4ms, 0, Applied{.index = 2, .kind = EventKind::kDoor, .from = "p0", .text = "locked"});
    for (Seat seat = 0; seat <= kHere; ++seat) note(5ms, seat, MeetingState{DoorState::kLocked});
    witness.record(Time{2500ms}, kStranger, Seated{{"p3", {}, true}, id(kStranger)});
    witness.record(Time{2500ms}, kStranger, Started{});
    witness.record(Time{2900ms}, kStranger, GotControl{0});
  }

  static constexpr Seat kStranger = 3;
};

TEST_F(WitnessedAtALockedDoor, FindsAnAddressThatLeaksFromAnotherMachine) {
  EXPECT_EQ(count(Violation::kOutsider), 1);
}

TEST_F(WitnessedAtALockedDoor, FindsNoLeakWhereALostMachineMayHaveAdmittedTheStranger) {
  witness.on_silence(std::array<Seat, 1>{0}, Time{2600ms}, kNever);
  EXPECT_EQ(count(Violation::kOutsider), 0);
}

TEST(Roles, KnowOfAPathBetweenHardNatsOnceBothEndsHaveToldOfIt) {
  check::Results results;
  Witness witness({}, results, true, 0);
  for (Seat seat = 0; seat < 3; ++seat) {
    const check::Nat nat = seat == 2 ? check::Nat::kSymmetric : check::Nat::kCone;
    witness.follow({Time{}, seat, Seated{{.access = {.nat = nat, .up_kbps = 5000}}}});
    witness.follow({Time{}, seat, Started{}});
    witness.follow({Time{}, seat, Step{{.kind = TraceKind::kSwapped}}});
  }
  witness.follow({Time{2s}, 2, Reached{0}});
  EXPECT_TRUE(witness.roles().is_apart(2));
  witness.follow({Time{2s}, 0, Reached{2}});
  EXPECT_FALSE(witness.roles().is_apart(2));
}

TEST(Roles, KnowEachMembersUplinkSoThatAFloorCanPassToAnyone) {
  check::Results results;
  Witness witness({}, results, true, 0);
  for (Seat seat = 0; seat < 2; ++seat) {
    witness.follow({Time{}, seat, Seated{{.access = {.up_kbps = 5000}}}});
    witness.follow({Time{}, seat, Started{}});
    witness.follow({Time{}, seat, Step{{.kind = TraceKind::kSwapped}}});
  }
  EXPECT_FALSE(witness.roles().is_apart(1));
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
