#include <gtest/gtest-spi.h>

#include "support/story.h"

// Calls of the search that fail by the checker's reckoning. Each test fails once its call passes.
// journal/bugs/last-failures-of-the-search.md has the causes.
namespace lanternhall::story {
namespace {

void expect_disconnected_within(Story& call, const std::string& name, Duration within) {
  EXPECT_TRUE(call.run_until([&] { return call.state(name) == PeerState::kDisconnected; }, within));
  call.run_for(1s);
}

// The host never has both at once, though each has answered for the time that it counts from.
void voters_answer_in_turn() {
  Story call({.video_kbps = 0});
  call.join_all({"ada", "bo", "cy", "di", "eli"});
  call.run_for(5s);
  call.kill("di");
  call.kill("eli");
  call.partition({"bo"}, 1300ms);
  call.run_for(1250ms);
  call.kill("cy");
  expect_disconnected_within(call, "ada", 5200ms);
}

TEST(KnownIssue, AHostWhoseVotersAnsweredInTurnIsDisconnectedInTime) {
  EXPECT_NONFATAL_FAILURE(voters_answer_in_turn(), "has had no host for 6 s");
}

// The host brings di word of the time in which it could still acknowledge.
void a_leaving_host_returns_without_its_majority() {
  Story call({.video_kbps = 0});
  call.join_all({"ada", "bo", "cy", "di"});
  call.run_for(5s);
  ASSERT_THAT(call.voters(), testing::UnorderedElementsAre("ada", "bo", "cy"));
  call.kill("cy");
  call.partition({"ada", "bo"}, 1700ms);
  call.run_for(1300ms);
  call.kill("bo");
  call.leave("ada");
  expect_disconnected_within(call, "di", 5200ms);
}

TEST(KnownIssue, AMemberToWhomALeavingHostReturnsIsDisconnectedInTime) {
  EXPECT_NONFATAL_FAILURE(a_leaving_host_returns_without_its_majority(), "has had no host for 6 s");
}

// Each host works for half a second, and is told to sleep. Then all but ada die.
void hosts_hand_over_in_a_row() {
  Story call({.video_kbps = 0});
  const Names everyone{"ada", "bo", "cy", "di", "eli", "fay", "gus", "hal"};
  call.join_all(everyone);
  call.run_for(5s);
  for (int turn = 0; turn < 4; ++turn) {
    call.run_for(300ms);
    call.mark();
    call.tell(call.host(), [](Peer& peer, Time now) { peer.prepare_to_sleep(now); });
    const Cue next = turn < 3 ? TraceKind::kHostBegan : TraceKind::kElected;
    ASSERT_TRUE(call.run_until([&] { return call.count("", next) > 0; }));
  }
  for (const std::string& name : everyone) {
    if (name != "ada") call.kill(name);
  }
  expect_disconnected_within(call, "ada", 5200ms);
}

TEST(KnownIssue, AMemberWhoseHostsHandedOverInARowIsDisconnectedInTime) {
  EXPECT_NONFATAL_FAILURE(hosts_hand_over_in_a_row(), "hosts that gave up at once");
}

// Without an entry of its own term, bo cannot tell that ada did not go on alone.
Answer chat_after_the_old_host_lost_its_folder(Duration successor_lives) {
  Story call({.video_kbps = 0, .fsync_ms = 100});
  call.join_all({"ada", "bo"});
  call.run_for(5s);
  call.transfer_host("ada", "bo");
  EXPECT_TRUE(call.run_until([&] { return call.count("bo", TraceKind::kElected) > 0; }));
  call.run_for(successor_lives);
  call.kill("bo");
  call.kill("ada", DiskFate::kEmpty);
  call.restart("ada");
  call.restart("bo");
  return call.await(call.chat("bo", "anyone?"), 30s);
}

TEST(KnownIssue, APairOutlivesItsOldHostsFolderThoughTheNewOneCrashedAsItWasElected) {
  EXPECT_EQ(chat_after_the_old_host_lost_its_folder(250ms), Answer::kAcked);
  const Answer answer = chat_after_the_old_host_lost_its_folder(0ms);

  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(answer, Answer::kAcked), "answer");
}

}  // namespace
}  // namespace lanternhall::story
