#include "core/rendezvous/protocol.h"
#include "support/story.h"

// A call that goes on from its members' folders.
namespace lanternhall::story {
namespace {

using testing::AllOf;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsSupersetOf;

const Names kAll = {"ada", "bo", "cy", "di", "ed"};

class WeeklyMeeting : public testing::Test {
 protected:
  void SetUp() override {
    call.join_all(kAll);
    call.run_for(2s);
  }

  // Each says goodbye, so each holds more than the one before.
  void end(const Names& names) {
    for (const std::string& name : names) {
      ASSERT_EQ(call.await(call.chat(name, name + " says bye " + std::to_string(week))),
                Answer::kAcked);
      call.leave(name);
      call.run_for(3s);
    }
    call.run_for(30s);
    ++week;
  }

  void meet(const Names& names) {
    for (const std::string& name : names) call.restart(name);
    ASSERT_TRUE(call.settle(20s));
  }

  // They come, and for a minute nothing is acknowledged and each says whom it waits for.
  void wait(const Names& names, const std::string& awaited) {
    for (const std::string& name : names) call.restart(name);
    EXPECT_EQ(call.await(call.chat(names[0], "waited " + std::to_string(++waits)), 1min),
              Answer::kNone);
    for (const std::string& name : names) {
      const StateChanged said = call.diary(name).all<StateChanged>().back();
      EXPECT_EQ(said.state, PeerState::kDisconnected) << name;
      EXPECT_THAT(said.why, AllOf(HasSubstr(awaited + ", since"), HasSubstr("`reopen`"))) << name;
    }
  }

  Story call{seated_members()};
  int waits = 0;
  int week = 1;
};

TEST_F(WeeklyMeeting, HasEveryLineWithoutWhoeverLeftLast) {
  end(kAll);
  meet({"ada", "bo", "cy", "di"});

  EXPECT_EQ(call.await(call.order("ada", RequestKind::kMute, "bo")), Answer::kAcked);
  EXPECT_THAT(call.chats("ada"), ElementsAre("ada says bye 1", "bo says bye 1", "cy says bye 1",
                                             "di says bye 1", "ed says bye 1"));
}

TEST_F(WeeklyMeeting, NeedsNobodyElse) {
  end(kAll);
  meet({"ed"});
  EXPECT_EQ(call.await(call.chat("ed", "early")), Answer::kAcked);
  meet({"ada"});

  EXPECT_THAT(call.chats("ada"), IsSupersetOf({"ed says bye 1", "early"}));
}

TEST_F(WeeklyMeeting, WhoeverComesFirstAndAloneHosts) {
  end(kAll);
  meet({"di"});

  EXPECT_THAT(call.chats("di"), testing::Contains("ed says bye 1"));
}

TEST_F(WeeklyMeeting, LeavingWhileItWaitsChangesNothing) {
  end({"ada", "bo", "cy"});
  ASSERT_EQ(call.await(call.chat("ed", "last")), Answer::kAcked);
  for (const char* name : {"di", "ed"}) call.kill(name);
  wait({"di"}, "ed");
  call.leave("di");
  call.run_for(5s);
  wait({"di"}, "ed");
  meet({"ed"});

  EXPECT_THAT(call.chats("di"), testing::Contains("last"));
}

TEST_F(WeeklyMeeting, TheLastMeetingCountsAndNotTheEndOfTheOneBefore) {
  end(kAll);
  meet({"ed", "ada", "bo"});
  end({"ed", "ada", "bo"});
  meet({"ada", "ed", "cy"});

  EXPECT_THAT(call.chats("cy"), IsSupersetOf({"ed says bye 1", "bo says bye 2"}));
}

TEST_F(WeeklyMeeting, OneThatEndedWithLidsShutWaitsForAllVotersButOne) {
  ASSERT_EQ(call.await(call.chat("ada", "minutes")), Answer::kAcked);
  call.run_for(3s);
  for (const std::string& name : kAll) call.kill(name);
  call.run_for(rendezvous::kAnchorLifetime);
  wait({"cy", "di", "ed"}, "bo");
  meet({"bo"});

  EXPECT_EQ(call.await(call.chat("bo", "hello")), Answer::kAcked);
  EXPECT_THAT(call.chats("bo"), ElementsAre("minutes", "waited 1", "hello"));
}

TEST_F(WeeklyMeeting, AKickAfterTheOrganiserLeftHolds) {
  ASSERT_EQ(call.await(call.order("ada", RequestKind::kPromote, "bo")), Answer::kAcked);
  call.leave("ada");
  call.run_for(3s);
  call.kill("ed");
  ASSERT_EQ(call.await(call.order("bo", RequestKind::kKick, "ed")), Answer::kAcked);
  end({"bo", "cy", "di"});
  call.restart("ed");
  call.restart("ada");
  EXPECT_EQ(call.await(call.chat("ed", "still here"), 1min), Answer::kNone);
  call.restart("di");

  EXPECT_TRUE(call.run_until(
      [&] { return call.diary("ed").all<StateChanged>().back().state == PeerState::kKicked; }));
  EXPECT_EQ(call.await(call.chat("ada", "hello"), 10s), Answer::kAcked);
}

TEST_F(WeeklyMeeting, AKickedMemberThatComesFirstHoldsNobodyUpAndStaysKicked) {
  ASSERT_EQ(call.await(call.order("ada", RequestKind::kPromote, "bo")), Answer::kAcked);
  call.leave("ada");
  call.run_for(3s);
  ASSERT_EQ(call.await(call.order("bo", RequestKind::kKick, "ed")), Answer::kAcked);
  end({"bo", "cy", "di"});
  call.restart("ed");
  meet({"di", "ada"});

  EXPECT_EQ(call.await(call.chat("ada", "hello")), Answer::kAcked);
  EXPECT_EQ(call.diary("ed").all<StateChanged>().back().state, PeerState::kKicked);
}

// The first to come is a guest who came late to the last meeting, and never had its beginning.
TEST_F(WeeklyMeeting, WhoeverLeftBeforeALatecomerCameSkipsNothing) {
  call.join("early");
  end({"early"});
  for (int line = 0; line < 60; ++line) {
    call.chat("ada", std::to_string(line) + std::string(800, '.'));
  }
  ASSERT_EQ(call.await(call.chat("ada", "so far")), Answer::kAcked);
  call.join("late", {.link = kPhone});
  end({"late"});
  end(kAll);
  call.restart("late");
  call.run_for(20s);
  meet({"early", "ed"});

  EXPECT_EQ(call.await(call.chat("early", "hello")), Answer::kAcked);
  EXPECT_EQ(call.chats("early").size(), 60 + 9U);
}

TEST(Restart, DoesNotWaitForANewcomerThatItCannotReach) {
  Story call;
  call.join("ada", {.nat = NatKind::kCone});
  call.arrive("bo", {.region = "away", .nat = NatKind::kSymmetric});
  call.run_for(3s);
  call.kill("ada");
  call.restart("ada");

  EXPECT_EQ(call.await(call.chat("ada", "back"), 6s), Answer::kAcked);
}

// The parameter is how much chat the call has had before the member joins.
class Emptied : public testing::TestWithParam<int> {
 protected:
  void chat(int lines) {
    for (; lines > 0; --lines) call.chat("ada", std::to_string(++said) + std::string(800, '.'));
    ASSERT_EQ(call.await(call.chat("ada", "mark " + std::to_string(said)), 20s), Answer::kAcked);
  }

  // A member gets one long line through in each round trip to the council.
  Story call{{.rtt_cross_region_ms = 10}};
  int said = 0;
};

TEST_P(Emptied, AMemberThatWasNeverDroppedMissesNothing) {
  call.join_all({"ada", "bo", "cy"});
  chat(GetParam());
  call.join("di");
  call.kill("di", DiskFate::kEmpty);
  chat(100);
  const Names owed = call.chats("ada");
  call.restart("di");
  ASSERT_TRUE(call.settle());

  EXPECT_THAT(call.chats("di"), IsSupersetOf(Names(owed.end() - 101, owed.end())));
  EXPECT_LT(call.chats("di").size(), 150U);
}

INSTANTIATE_TEST_SUITE_P(Lines, Emptied, testing::Values(0, 400));

}  // namespace
}  // namespace lanternhall::story
