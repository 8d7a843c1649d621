#include "core/rendezvous/protocol.h"
#include "support/story.h"

// Promise 2 when the host's only companion fails, or the host's own disk does.
namespace lanternhall::story {
namespace {

using testing::ElementsAre;

bool has_entries(Reader append) {
  append.fixed<control::MessageType>();
  return !read_as<control::Append>(append).entries.empty();
}

void expect_resumption(Story& call, const Names& chats) {
  call.restart("ada");
  call.restart("bo");
  EXPECT_EQ(call.await(call.chat("bo", "back"), 10s), Answer::kAcked);
  EXPECT_TRUE(call.settle());
  EXPECT_EQ(call.chats("ada"), chats);
  EXPECT_EQ(call.chats("bo"), chats);
}

// The parameter is how long after the companion's death the host chats: before or after it notices.
class CallOfTwo : public testing::TestWithParam<Duration> {
 protected:
  void SetUp() override {
    call.join_all({"ada", "bo"});
    call.run_for(12s);  // so that an old disk knows of both
    call.kill("bo");
    call.run_for(GetParam());
    ticket = call.chat("ada", "are you there?");
    EXPECT_EQ(call.await(ticket, 200ms), Answer::kAcked);
    call.run_for(3s);
  }

  void lose_a_newcomer_before_it_has_a_copy() {
    call.lose(control::MessageType::kAppend).to("cy");
    call.arrive("cy");
    call.run_for(2s);
    call.kill("cy");
  }

  Story call{seated_members()};
  Ticket ticket;
};

TEST_P(CallOfTwo, ItResumesWithoutTheHostsDisk) {
  call.kill("ada", DiskFate::kEmpty);
  expect_resumption(call, {"are you there?", "back"});
}

TEST_P(CallOfTwo, ItResumesWithoutTheHostsDiskAfterTheCompanionHasExpired) {
  call.run_for(40s);
  call.kill("ada", DiskFate::kEmpty);
  expect_resumption(call, {"are you there?", "back"});
}

TEST_P(CallOfTwo, ItResumesWithoutTheHostsDiskWhileANewcomerHasNoCopyYet) {
  lose_a_newcomer_before_it_has_a_copy();
  call.kill("ada", DiskFate::kEmpty);
  expect_resumption(call, {"are you there?", "back"});
}

TEST_P(CallOfTwo, ItResumesFromAnOldFolderOfTheHost) {
  lose_a_newcomer_before_it_has_a_copy();
  call.kill("ada", DiskFate::kOld);
  call.run_for(rendezvous::kAnchorLifetime);
  expect_resumption(call, {"are you there?", "back"});
}

TEST_P(CallOfTwo, ARestartedHostGoesOnAlone) {
  call.kill("ada");
  call.run_for(rendezvous::kAnchorLifetime);
  call.restart("ada");
  EXPECT_EQ(call.await(call.chat("ada", "again"), 10s), Answer::kAcked);

  call.join("cy");
  EXPECT_TRUE(call.settle());
  EXPECT_THAT(call.chats("ada"), ElementsAre("are you there?", "again"));
}

TEST_P(CallOfTwo, AKickOfTheCompanionDoesNotWaitForIt) {
  const Ticket kick = call.order("ada", RequestKind::kKick, "bo");
  EXPECT_EQ(call.await(kick, 2s), Answer::kAcked);
}

TEST_P(CallOfTwo, ANewcomerGetsInLongAfterTheCompanionHasExpired) {
  call.run_for(1min);
  call.arrive("cy");
  EXPECT_EQ(call.await(call.chat("cy", "hello"), 2s), Answer::kAcked);
  EXPECT_TRUE(call.settle());
}

INSTANTIATE_TEST_SUITE_P(Chat, CallOfTwo, testing::Values(100ms, 3s));

class Replaced : public testing::Test {
 protected:
  // The host goes on with a newcomer, of whom its first companion's disk knows nothing.
  void go_on_with_a_newcomer() {
    call.kill("bo");
    call.run_for(1s);
    call.join("cy");
    ASSERT_EQ(call.await(call.chat("ada", "to cy"), 2s), Answer::kAcked);
  }

  Story call{seated_members()};
};

TEST_F(Replaced, TheFirstCompanionResumesWithTheHostsEmptyDisk) {
  call.join_all({"ada", "bo"});
  call.run_for(1s);
  go_on_with_a_newcomer();
  call.kill("cy");
  call.run_for(2s);
  call.kill("ada", DiskFate::kEmpty);
  expect_resumption(call, {"to cy", "back"});
}

TEST_F(Replaced, TheFirstCompanionResumesWithADiskThatLacksWhatTheHostHadStored) {
  call.join_all({"ada", "bo"});
  call.run_for(12s);
  call.kill("bo");
  call.restart("bo");
  ASSERT_EQ(call.await(call.chat("bo", "seated anew"), 2s), Answer::kAcked);
  go_on_with_a_newcomer();
  call.kill("cy");
  call.run_for(2s);
  call.kill("ada", DiskFate::kOld);
  expect_resumption(call, {"seated anew", "to cy", "back"});
}

TEST_F(Replaced, TheCallGoesOnWhenTheNewerLogTurnsUp) {
  call.join_all({"ada", "bo"});
  call.run_for(1s);
  go_on_with_a_newcomer();
  ASSERT_EQ(call.await(call.transfer_host("ada", "cy")), Answer::kAcked);
  call.run_for(1s);
  call.kill("cy");
  call.kill("ada", DiskFate::kEmpty);
  call.restart("ada");
  call.restart("bo");
  EXPECT_EQ(call.await(call.chat("bo", "back"), 40s), Answer::kNone);
  for (const char* name : {"ada", "bo"})
    EXPECT_THAT(call.diary(name).all<StateChanged>().back().why,
                testing::HasSubstr("waits for cy"));

  call.restart("cy");
  EXPECT_TRUE(call.settle(15s));
  call.run_for(1s);
  EXPECT_THAT(call.chats("bo"), ElementsAre("to cy", "back"));
}

// The parameter is what becomes of the host's disk, while its companion stays up.
class ForgetfulHost : public testing::TestWithParam<DiskFate> {
 protected:
  void SetUp() override {
    call.join_all({"ada", "bo"});
    call.run_for(12s);
    ASSERT_EQ(call.await(call.chat("ada", "before")), Answer::kAcked);
    call.run_for(1s);
  }

  Story call{seated_members()};
};

TEST_P(ForgetfulHost, GetsEveryEventBack) {
  call.kill("ada", GetParam());
  call.run_for(1min);
  call.restart("ada");

  EXPECT_EQ(call.await(call.chat("ada", "back"), 2s), Answer::kAcked);
  EXPECT_THAT(call.chats("ada"), ElementsAre("before", "back"));
}

TEST_P(ForgetfulHost, WaitsForANewcomerWhoMayHoldMore) {
  Rule& appends = call.lose(control::MessageType::kAppend).to("bo");
  Rule& replies = call.lose(control::MessageType::kAppendReply).from("bo");
  Rule& news = call.lose(control::MessageType::kNews).to("bo");
  call.run_for(2s);
  call.arrive("cy");
  ASSERT_EQ(call.await(call.chat("cy", "on two disks"), 5s), Answer::kAcked);
  call.run_for(1s);
  call.kill("cy");
  call.kill("ada", GetParam());
  for (Rule* rule : {&appends, &replies, &news}) rule->end();
  call.restart("ada");

  EXPECT_EQ(call.await(call.chat("bo", "back"), 1min), Answer::kNone);
  call.restart("cy");
  EXPECT_TRUE(call.settle());
  EXPECT_THAT(call.chats("bo"), ElementsAre("before", "on two disks", "back"));
}

INSTANTIATE_TEST_SUITE_P(Disk, ForgetfulHost, testing::Values(DiskFate::kEmpty, DiskFate::kOld));

// The parameter is the host, which need not be the founder.
class PowerCutOfTwo : public testing::TestWithParam<std::string> {
 protected:
  void SetUp() override {
    call.join_all({"ada", "bo"});
    call.run_for(1s);
    if (GetParam() != "ada") {
      ASSERT_EQ(call.await(call.transfer_host("ada", "bo")), Answer::kAcked);
    }
    ASSERT_EQ(call.await(call.chat("ada", "before")), Answer::kAcked);
    call.run_for(1s);
  }

  void cut(DiskFate hosts, DiskFate companions) {
    for (const char* name : {"ada", "bo"}) call.kill(name, name == GetParam() ? hosts : companions);
  }

  Story call{seated_members()};
};

TEST_P(PowerCutOfTwo, IntactDisksResume) {
  cut(DiskFate::kIntact, DiskFate::kIntact);
  expect_resumption(call, {"before", "back"});
}

TEST_P(PowerCutOfTwo, AHostThatCouldNotWriteItsLastLineResumes) {
  call.set_disk_full(GetParam(), true);
  call.chat(GetParam(), "unwritten");
  call.run_for(100ms);
  cut(DiskFate::kIntact, DiskFate::kIntact);
  call.set_disk_full(GetParam(), false);
  expect_resumption(call, {"before", "unwritten", "back"});
}

TEST_P(PowerCutOfTwo, TheCompanionMayComeBackEmpty) {
  cut(DiskFate::kIntact, DiskFate::kEmpty);
  expect_resumption(call, {"before", "back"});
}

TEST_P(PowerCutOfTwo, TheCompanionMayComeBackEmptyToALongLog) {
  for (int line = 0; line < 400; ++line) call.chat("ada", std::string(900, 'x'));
  ASSERT_EQ(call.await(call.chat("ada", "last"), 60s), Answer::kAcked);
  call.run_for(1s);
  cut(DiskFate::kIntact, DiskFate::kEmpty);
  call.restart("ada");
  call.restart("bo");
  EXPECT_EQ(call.await(call.chat("bo", "back"), 10s), Answer::kAcked);
  EXPECT_TRUE(call.settle());
  for (const char* name : {"ada", "bo"}) {
    EXPECT_THAT(call.chats(name), testing::IsSupersetOf({"last", "back"})) << name;
  }
}

TEST_P(PowerCutOfTwo, TheHostMayComeBackEmpty) {
  cut(DiskFate::kEmpty, DiskFate::kIntact);
  expect_resumption(call, {"before", "back"});
}

INSTANTIATE_TEST_SUITE_P(Host, PowerCutOfTwo, testing::Values("ada", "bo"));

TEST(CallOfOne, AFoundersChatIsAcknowledged) {
  Story call{seated_members()};
  call.join("ada");
  EXPECT_EQ(call.await(call.chat("ada", "anyone?"), 100ms), Answer::kAcked);
}

Rule& lose_entries(Story& call) {
  return call.lose(control::MessageType::kAppend).only_if(has_entries);
}

TEST(Parting, AKickWaitsForACompanionThatIsSlowToStoreTheLossOfItsSeat) {
  Story call{seated_members()};
  call.join_all({"ada", "bo"});
  call.run_for(1s);
  Rule& entries = lose_entries(call);
  const Ticket kick = call.order("ada", RequestKind::kKick, "bo");
  call.run_for(3s);
  entries.end();
  EXPECT_EQ(call.await(kick, 1s), Answer::kAcked);
}

TEST(Parting, ACompanionThatLeavesUnheardIsNotTakenForOneThatCannotWrite) {
  Story call{seated_members()};
  call.join_all({"ada", "bo"});
  call.run_for(1s);
  Rule& entries = lose_entries(call);
  Rule& replies = call.lose(control::MessageType::kAppendReply);
  call.order("ada", RequestKind::kKick, "bo");
  call.run_for(1500ms);
  call.leave("bo");
  call.run_for(200ms);
  replies.end();
  call.run_for(600ms);
  entries.end();
  call.run_for(3s);
  EXPECT_EQ(call.await(call.chat("ada", "alone"), 1s), Answer::kAcked);
}

TEST(Parting, ACompanionWithAFullDiskCanStillBeKicked) {
  Story call{seated_members()};
  call.join_all({"ada", "bo"});
  call.run_for(1s);
  call.set_disk_full("bo", true);
  const Ticket kick = call.order("ada", RequestKind::kKick, "bo");
  EXPECT_TRUE(call.run_until([&] { return call.stats("ada").members.size() == 1; }, 2s));
  EXPECT_EQ(call.await(kick, 2s), Answer::kAcked);
}

TEST(Parting, AHostThatRestartsAtOnceDoesNotWaitForAGuestWhoLeft) {
  Story call{seated_members()};
  call.join_all({"ada", "bo"});
  call.run_for(3s);
  call.leave("bo");
  call.run_for(500ms);
  call.kill("ada");
  call.restart("ada");
  EXPECT_EQ(call.await(call.chat("ada", "alone"), 5s), Answer::kAcked);
}

// The parameter says whether the companion is kicked, or leaves.
class LeftAlone : public testing::TestWithParam<bool> {
 protected:
  void SetUp() override {
    call.join_all({"ada", "bo"});
    call.run_for(1s);
    if (GetParam()) {
      call.order("ada", RequestKind::kKick, "bo");
    } else {
      call.leave("bo");
    }
    ASSERT_TRUE(call.run_until([&] { return call.stats("ada").members.size() == 1; }, 500ms));
    EXPECT_EQ(call.await(call.chat("ada", "alone"), 100ms), Answer::kAcked);
    call.run_for(4s);
  }

  Story call{seated_members()};
};

TEST_P(LeftAlone, TheHostAnswersByItselfEvenAfterARestart) {
  call.kill("ada");
  call.restart("ada");
  EXPECT_EQ(call.await(call.chat("ada", "still alone"), 5s), Answer::kAcked);
}

TEST_P(LeftAlone, TheHostLosesNothingWithItsDisk) {
  call.kill("ada", DiskFate::kEmpty);
  call.restart("ada");
  call.restart("bo");
  EXPECT_EQ(call.await(call.chat("ada", "back"), 15s), Answer::kAcked);
  EXPECT_THAT(call.chats("ada"), ElementsAre("alone", "back"));
}

INSTANTIATE_TEST_SUITE_P(Parting, LeftAlone, testing::Bool());

}  // namespace
}  // namespace lanternhall::story
