#include "stories/lost_calls.h"

// All three servers lose their logs at once, and keep their key.
namespace lanternhall::story {
namespace {

const Setting kThreeServers{.video_kbps = 0, .council = CouncilPolicy::kServers, .servers = 3};

void empty_all(Story& call) {
  for (size_t server = 0; server < 3; ++server) call.set_server_up(server, false, DiskFate::kEmpty);
  for (size_t server = 0; server < 3; ++server) call.set_server_up(server, true);
}

// Unchecked, since the call rightly has no host, and nobody present holds the last line.
TEST(EmptiedServers, DoNotSeatAFounderWhoWasDeposedInHerSleep) {
  play_unchecked(kThreeServers, [](Story& call) {
    call.join_all({"ada", "bo", "cy"});
    call.run_for(2s);
    call.pause("ada");
    say(call, "bo", "carried", 10s);
    leave_in_turn(call, {"cy", "bo"});
    empty_all(call);
    call.run_for(5s);
    call.wake("ada");

    EXPECT_EQ(call.await(call.chat("ada", "awake"), 20s), Answer::kNone);
    EXPECT_TRUE(is_told_to_reopen(call, "ada"));
  });
}

TEST(EmptiedServers, AreReopenedByAFounderWhoHasHostedAllAlong) {
  Story call(kThreeServers);
  call.join_all({"ada", "bo", "cy"});
  for (int line = 0; line < 60; ++line) say(call, "ada", std::to_string(line));
  empty_all(call);

  say(call, "bo", "after", 20s);
  EXPECT_TRUE(call.settle());
  EXPECT_EQ(call.chats("cy").size(), 61);
}

TEST(EmptiedServers, NeedNoSecondReopenJustAfterOneAtTheirNewKey) {
  play_unchecked(kThreeServers, [](Story& call) {
    call.join_all({"ada", "bo", "cy"});
    for (int line = 0; line < 60; ++line) say(call, "ada", std::to_string(line));
    for (size_t server = 0; server < 3; ++server) ++call.keeper_config(server).secret[0];
    empty_all(call);
    call.run_for(8s);
    reopen_when_told(call, "ada");
    empty_all(call);

    say(call, "bo", "after", 20s);
  });
}

}  // namespace
}  // namespace lanternhall::story
