#include "stories/kept_calls.h"

// A call whose log has reached the keeper's limit.
namespace lanternhall::story {
namespace {

void restart_servers_with(Story& call, const keeper::Limits& limits) {
  call.set_keeper_limits(limits);
  call.set_rendezvous_up(false);
  call.set_rendezvous_up(true);
  call.run_for(10s);
}

TEST(FullCall, ChatThatWaitsLeavesTheReserveToJoinsAndOrders) {
  Story call(kept_by_servers());
  const Names members{"ada", "bo", "cy"};
  call.join_all(members);
  restart_servers_with(call, {.record_bytes = 100'000, .reserve_bytes = 400'000});
  std::vector<Ticket> lines;
  for (int n = 0; n < 400; ++n) {
    for (const std::string& name : members) lines.push_back(call.chat(name, std::string(800, 'x')));
  }
  call.run_for(30s);

  for (const Ticket& line : lines) ASSERT_NE(call.await(line), Answer::kNone);
  EXPECT_LT(call.chats("ada").size(), 400U);
  call.join("di");
}

TEST(FullCall, AModeratorReturnsToOneFarOverItsLimitAndMakesRoom) {
  Story call(kept_by_servers());
  call.join("ada");
  for (int n = 0; n < 30; ++n) say(call, "ada", std::string(800, 'x'));
  call.leave("ada");
  call.run_for(5s);
  restart_servers_with(call, {.record_bytes = 8000, .reserve_bytes = 4000});

  call.restart("ada");
  call.run_for(6s);
  ASSERT_EQ(call.await(call.order("ada", RequestKind::kDeleteChat, {})), Answer::kAcked);
  call.run_for(2s);
  say(call, "ada", "fits again");
}

}  // namespace
}  // namespace lanternhall::story
