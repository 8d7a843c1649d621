#include "core/log/replica/delivery_messages.h"
#include "support/story.h"

// Members who come back with their identities and without their logs.
namespace lanternhall::story {
namespace {

using testing::Contains;
using testing::HasSubstr;

// The parameter is whether the host that slept is restarted, or wakes and thinks that it leads.
class TwoSecondDevices : public testing::TestWithParam<bool> {};

TEST_P(TwoSecondDevices, DoNotGoOnWithAHostThatMissedTheMeeting) {
  Story call(seated_members({.video_kbps = 0}));
  call.join_all({"ada", "bo", "cy"});
  call.run_for(3s);
  call.pause("ada");
  ASSERT_EQ(call.await(call.chat("bo", "minutes")), Answer::kAcked);
  call.kill("bo", DiskFate::kEmpty);
  call.kill("cy", DiskFate::kEmpty);
  call.run_for(1min);
  call.restart("bo");
  call.restart("cy");
  if (GetParam()) {
    call.kill("ada");
    call.restart("ada");
  } else {
    call.wake("ada");
  }

  EXPECT_EQ(call.await(call.chat("ada", "hello"), 1min), Answer::kNone);
  EXPECT_THAT(call.diary("ada").all<StateChanged>().back().why, HasSubstr("empty or old"));
}

INSTANTIATE_TEST_SUITE_P(Restarted, TwoSecondDevices, testing::Bool());

// The parameter is how long after a voter's restart its disk hangs, until the power fails.
class PowerCutAfterARejoin : public testing::TestWithParam<int> {};

TEST_P(PowerCutAfterARejoin, TakesNoIntactFolderForAnOldOne) {
  Story call({.video_kbps = 0});
  call.join_all({"ada", "bo", "cy"});
  ASSERT_EQ(call.await(call.chat("bo", "minutes")), Answer::kAcked);
  call.run_for(3s);
  call.kill("cy");
  call.run_for(2s);
  call.restart("cy");
  call.run_for(GetParam() * 1ms);
  call.hang_disk("cy", 2s);
  call.run_for(1s);
  call.kill("ada");
  call.kill("bo", DiskFate::kEmpty);
  call.kill("cy");
  call.run_for(1min);
  for (const char* name : {"ada", "bo", "cy"}) call.restart(name);

  ASSERT_EQ(call.await(call.chat("cy", "hello"), 1min), Answer::kAcked);
  EXPECT_THAT(call.chats("bo"), Contains("minutes"));
}

INSTANTIATE_TEST_SUITE_P(Ms, PowerCutAfterARejoin, testing::Values(0, 100, 200, 400));

// The parameters are how many lines the call has had before the companion joins, and after.
class EmptyCompanion : public testing::TestWithParam<std::tuple<int, int>> {
 protected:
  void chat(int lines) {
    for (; lines > 0; --lines) call.chat("ada", std::to_string(++said) + std::string(800, '.'));
    ASSERT_EQ(call.await(call.chat("ada", "mark " + std::to_string(++said)), 1min), Answer::kAcked);
  }
  void lose_backfills() {
    call.lose(control::MessageType::kFetch).only_if([](Reader body) {
      body.fixed<control::MessageType>();
      return read_as<control::Fetch>(body).purpose == control::Fetch::Purpose::kBackfill;
    });
  }

  Story call{seated_members({.video_kbps = 0})};
  int said = 0;
};

TEST_P(EmptyCompanion, LetsAPairResumeAndGetsAllSinceItJoined) {
  const auto [before, after] = GetParam();
  call.join("ada");
  chat(before);
  call.join("bo");
  chat(after);
  const Names owed = call.chats("ada");
  call.kill("ada");
  call.kill("bo", DiskFate::kEmpty);
  call.run_for(1min);
  call.restart("ada");
  call.restart("bo");

  ASSERT_EQ(call.await(call.chat("bo", "hello"), 30s), Answer::kAcked);
  EXPECT_THAT(call.chats("bo"), testing::IsSupersetOf(Names(owed.end() - after - 1, owed.end())));
}

INSTANTIATE_TEST_SUITE_P(Lines, EmptyCompanion,
                         testing::Combine(testing::Values(0, 60, 400),
                                          testing::Values(0, 60, 400)));

TEST_F(EmptyCompanion, LetsAPairResumeThoughItsHostNeverGotTheBeginningOfTheCall) {
  call.join("ada");
  chat(1000);
  lose_backfills();
  call.join("bo");
  call.leave("ada");
  call.run_for(3s);
  call.heal();
  call.join("cy");
  ASSERT_EQ(call.await(call.chat("cy", "minutes")), Answer::kAcked);
  call.run_for(1s);
  ASSERT_EQ(call.host(), "bo");
  ASSERT_THAT(call.voters(), testing::SizeIs(2));
  call.kill("bo");
  call.kill("cy", DiskFate::kEmpty);
  call.run_for(1min);
  call.restart("bo");
  call.restart("cy");

  ASSERT_EQ(call.await(call.chat("cy", "hello"), 30s), Answer::kAcked);
  EXPECT_THAT(call.chats("cy"), Contains("minutes"));
}

TEST_F(EmptyCompanion, IsNotOneThatOnlySleptWhileItsHostRestarted) {
  call.join("ada");
  chat(1000);
  lose_backfills();
  call.join("bo");
  call.run_for(2s);
  ASSERT_EQ(call.await(call.transfer_host("ada", "bo")), Answer::kAcked);
  call.kill("bo");
  call.pause("ada", 7s);
  call.run_for(1s);
  call.restart("bo");
  call.run_for(6s);

  ASSERT_EQ(call.await(call.chat("bo", "back"), 30s), Answer::kAcked);
  call.run_for(3s);
  for (const Applied& event : call.diary("ada").all<Applied>())
    EXPECT_NE(event.kind, EventKind::kLeave);
}

// The guest is owed events that its host lacks.
TEST_F(EmptyCompanion, LetsAPairResumeThoughItJoinedBeforeAllThatItsHostHas) {
  call.join_all({"ada", "bo"});
  chat(1000);
  lose_backfills();
  call.join("cy");
  ASSERT_EQ(call.await(call.transfer_host("ada", "cy")), Answer::kAcked);
  call.leave("ada");
  call.run_for(3s);
  ASSERT_EQ(call.await(call.chat("cy", "minutes")), Answer::kAcked);
  ASSERT_EQ(call.host(), "cy");
  call.kill("cy");
  call.kill("bo", DiskFate::kEmpty);
  call.heal();
  call.run_for(1min);
  call.restart("cy");
  call.restart("bo");
  call.restart("ada");
  const Answer answer = call.await(call.chat("bo", "hello"), 2min);

  EXPECT_EQ(answer, Answer::kAcked);
}

}  // namespace
}  // namespace lanternhall::story
