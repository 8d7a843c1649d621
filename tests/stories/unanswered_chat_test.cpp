#include "support/story.h"

// A peer whose own chat gets no answer is not `connected`, however well the host seems to be.
namespace lanternhall::story {
namespace {

// The longest time for which the peer said `connected` before that request was answered.
Duration connected_without_answer(Story& call, const Ticket& ticket, Duration within) {
  Duration longest{};
  Time since = call.now();
  for (const Time end = since + within; call.now() < end && call.answer(ticket) == Answer::kNone;) {
    call.run_for(20ms);
    if (call.state(ticket.who) != PeerState::kConnected) since = call.now();
    longest = std::max(longest, call.now() - since);
  }
  return longest;
}

TEST(UnansweredChat, EndsConnectedThoughTheHostCommitsOthersLines) {
  Story call({.video_kbps = 0});
  call.join_all({"ada", "bo", "cy"});
  call.run_for(2s);
  call.lose(control::MessageType::kSubmit).from("cy");
  call.lose(control::MessageType::kErrand).from("cy");
  const Ticket line = call.chat("cy", "anyone?");
  EXPECT_EQ(call.await(call.chat("bo", "all is well")), Answer::kAcked);

  EXPECT_LT(connected_without_answer(call, line, 10s), 5500ms);
  EXPECT_THAT(call.diary("cy").all<StateChanged>().back().why, testing::HasSubstr("no answer"));
  call.heal();
  EXPECT_EQ(call.await(line), Answer::kAcked);
  EXPECT_TRUE(call.settle(1s));
}

class SlowDisks : public testing::TestWithParam<double> {};

// Each commit passes for a sign of life, though the line waits for a dozen of them.
TEST_P(SlowDisks, DoNotLeaveAPeerConnectedWhileItsLineWaitsBehindAKickOfTheHost) {
  Story call(with_an_absent_owner({.video_kbps = 0, .fsync_ms = GetParam()}));
  call.join("ada");
  for (const char* name : {"bo", "cy", "di"}) call.arrive(name);
  ASSERT_TRUE(call.settle(40s));
  ASSERT_EQ(call.await(call.order("ada", RequestKind::kPromote, "di")), Answer::kAcked);
  call.run_for(15s);
  call.order("di", RequestKind::kKick, call.host() == "di" ? "ada" : call.host());
  const Ticket line = call.chat("di", "anyone?");

  EXPECT_LT(connected_without_answer(call, line, 30s), 5500ms);
  EXPECT_EQ(call.answer(line), Answer::kAcked);
}

INSTANTIATE_TEST_SUITE_P(WriteTimes, SlowDisks, testing::Values(600., 900., 1200.));

TEST(LongPasteThatMoves, LeavesItsAuthorConnected) {
  Story call({.video_kbps = 0});
  call.join_all({"ada", "bo"}, {.claimed_kbps = 1000});
  call.run_for(2s);
  const size_t states = call.diary("bo").all<StateChanged>().size();
  Ticket last;
  for (int line = 0; line < 600; ++line) last = call.chat("bo", std::string(200, 'x'));
  call.run_for(8s);

  ASSERT_EQ(call.answer(last), Answer::kNone);
  EXPECT_EQ(call.diary("bo").all<StateChanged>().size(), states);
}

}  // namespace
}  // namespace lanternhall::story
