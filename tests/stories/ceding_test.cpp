#include "stories/lost_calls.h"

// Under `members`, a meeting that ends while the servers are down.
namespace lanternhall::story {
namespace {

using testing::Contains;

class EndInAnOutage : public testing::TestWithParam<uint64_t> {
 protected:
  void meet(const Names& names, const std::string& host = "ada") {
    call.join_all(names);
    call.run_for(3s);
    if (call.host() != host) ASSERT_EQ(call.await(call.transfer_host("ada", host)), Answer::kAcked);
    call.set_rendezvous_up(false);
    call.run_for(GetParam() % 4 < 2 ? 8s : 0s);
    say(call, names.back(), "in the outage");
  }
  void end_for(const Names& names) {
    call.submit("ada", {.kind = RequestKind::kEnd});
    for (const std::string& name : names)
      EXPECT_TRUE(call.run_until([&] { return !call.is_up(name); }, 3s)) << name;
  }
  void meet_again(const Names& names, Duration after = 1min) {
    call.run_for(after);
    call.set_rendezvous_up(true);
    call.run_for(10s);
    for (const std::string& name : names) {
      call.restart(name);
      say(call, name, "next week", 6s);
      EXPECT_THAT(call.chats(name), Contains("in the outage"));
      for (const StateChanged& state : call.diary(name).all<StateChanged>())
        EXPECT_FALSE(state.needs_reopening) << name;
    }
  }

  Story call{seated_members(
      {.seed = GetParam(), .video_kbps = 0, .servers = GetParam() % 2 == 0 ? 3U : 1U})};
};

TEST_P(EndInAnOutage, TheChairBeginsTheNextMeetingAlone) {
  const Names all{"ada", "bo", "cy", "di", "ed", "fay"};
  meet(all);
  end_for(all);
  meet_again(all);
}

TEST_P(EndInAnOutage, AChairWhoWasNotTheHostBeginsTheNextMeetingAlone) {
  meet({"ada", "bo", "cy"}, "bo");
  call.run_for(3s);  // she would otherwise be let go before the outage is noticed
  end_for({"ada", "bo", "cy"});
  meet_again({"ada", "cy", "bo"});
}

TEST_P(EndInAnOutage, TheLastToLeaveBeginsTheNextMeetingAlone) {
  meet({"ada", "bo", "cy"});
  leave_in_turn(call, {"ada", "bo", "cy"});
  meet_again({"cy", "ada", "bo"});
}

TEST_P(EndInAnOutage, TheLastButOneBeginsTheNextMeetingAloneThoughTheLastWroteOn) {
  meet({"ada", "bo"});
  leave_in_turn(call, {"bo"});
  EXPECT_NE(call.await(call.chat("ada", "alone"), 3s), Answer::kAcked);
  leave_in_turn(call, {"ada"});
  meet_again({"bo", "ada"});
}

TEST_P(EndInAnOutage, OneWhoStaysGoesOnOnceTheServersAreBack) {
  meet({"ada", "bo"});
  leave_in_turn(call, {"bo"});
  const Ticket line = call.chat("ada", "alone");
  meet_again({}, 15s);
  EXPECT_EQ(call.answer(line), Answer::kAcked);
  meet_again({"bo"});
  EXPECT_TRUE(call.run_until([&] { return call.voters().size() == 2; }));
}

TEST_P(EndInAnOutage, TheLastTwoReturnTogetherThoughOneFolderIsOld) {
  meet({"ada", "bo"});
  call.submit("ada", {.kind = RequestKind::kEnd});
  call.run_for(1450ms + 25ms * static_cast<int>(GetParam() % 16));
  call.kill("ada", DiskFate::kOld);
  call.kill("bo");
  meet_again({});
  for (const char* name : {"ada", "bo"}) call.restart(name);
  say(call, "ada", "next week", 10s);
  EXPECT_TRUE(call.settle());
}

INSTANTIATE_TEST_SUITE_P(Seeds, EndInAnOutage, testing::Range<uint64_t>(1, 9));

// Her folder and the server's disk are last written before the two stories part. She must wait in
// the one, or a line would be lost, and so she waits in the other.
TEST(AnEarlyLeaver, CannotTellWhetherTheOthersWroteOnInAnOutage) {
  for (const bool wrote_on : {true, false}) {
    Story call(with_a_lone_server(CouncilPolicy::kMembers));
    call.join_all({"ada", "bo", "cy"});
    call.run_for(3s);
    call.set_rendezvous_up(false);
    call.run_for(3s);
    leave_in_turn(call, {"ada"});
    if (wrote_on) say(call, "bo", "one more");
    leave_in_turn(call, {"bo", "cy"});
    call.set_rendezvous_up(true);
    call.restart("ada");
    EXPECT_FALSE(call.run_until([&] { return call.state("ada") == PeerState::kConnected; }, 1min));
    call.restart("bo");
    say(call, "ada", "next week");
    EXPECT_EQ(std::ranges::count(call.chats("ada"), "one more"), wrote_on ? 1 : 0);
  }
}

}  // namespace
}  // namespace lanternhall::story
