#include "support/story.h"

// A call loses its majority just after a host has served in some unusual way. Each member says so
// 5 s after the last moment at which a host could acknowledge.
namespace lanternhall::story {
namespace {

void expect_disconnected_within(Story& call, const std::string& name, Duration within) {
  EXPECT_TRUE(call.run_until([&] { return call.state(name) == PeerState::kDisconnected; }, within));
  call.run_for(1s);
}

// The host never has both at once, though each has answered for the time that it counts from.
// This and the next call `late` 1.2 s after the first fault that left no majority in reach.
void let_voters_answer_in_turn(
    Story& call, const std::function<void()>& late = [] {}) {
  call.join_all({"ada", "bo", "cy", "di", "eli"});
  call.run_for(5s);
  call.kill("di");
  call.kill("eli");
  call.partition({"bo"}, 1300ms);
  call.run_for(1200ms);
  late();
  call.run_for(50ms);
  call.kill("cy");
}

// The host brings di word of the time in which it could still acknowledge.
void let_the_host_return_as_it_leaves(
    Story& call, const std::function<void()>& late = [] {}) {
  call.join_all({"ada", "bo", "cy", "di"});
  call.run_for(5s);
  EXPECT_THAT(call.voters(), testing::UnorderedElementsAre("ada", "bo", "cy"));
  call.kill("cy");
  call.partition({"ada", "bo"}, 1700ms);
  call.run_for(1200ms);
  late();
  call.run_for(100ms);
  call.kill("bo");
  call.leave("ada");
}

TEST(LastHost, WhoseVotersAnsweredInTurnSaysDisconnectedInTime) {
  Story call(seated_members({.video_kbps = 0}));
  let_voters_answer_in_turn(call);
  expect_disconnected_within(call, "ada", 5200ms);
}

TEST(LastHost, ThatReturnsAsItLeavesIsMissedInTime) {
  Story call(seated_members({.video_kbps = 0}));
  let_the_host_return_as_it_leaves(call);
  expect_disconnected_within(call, "di", 5200ms);
}

// These two show that the time cannot be counted from the first fault. The call still serves that
// very member over a second later.
TEST(LastHost, AcknowledgesWhatItsVotersStoreInTurnAndThenSaysDisconnected) {
  Story call(seated_members({.video_kbps = 0}));
  Ticket line;
  let_voters_answer_in_turn(call, [&] { line = call.chat("ada", "late"); });
  const Time limit = call.now() + 5200ms;
  EXPECT_EQ(call.await(line, 1s), Answer::kAcked);
  expect_disconnected_within(call, "ada", limit - call.now());
}

TEST(LastHost, BringsBackALineFromBehindASplitAndIsThenMissedInTime) {
  Story call(seated_members({.video_kbps = 0}));
  Ticket line;
  let_the_host_return_as_it_leaves(call, [&] { line = call.chat("ada", "late"); });
  EXPECT_EQ(call.answer(line), Answer::kAcked);
  expect_disconnected_within(call, "di", 5200ms);
  EXPECT_THAT(call.chats("di"), testing::ElementsAre("late"));
}

// The checker begins anew at each of these deaths. This counts from the first.
TEST(LastHost, HostsThatDieInARowPutNothingOff) {
  const Names hosts{"ada", "bo", "cy", "di", "ed", "fay", "gus", "hal", "ivy", "jo"};
  for (const CouncilPolicy council : {CouncilPolicy::kMembers, CouncilPolicy::kServers}) {
    for (const TraceKind step : {TraceKind::kElected, TraceKind::kHostBegan}) {
      Story call({.video_kbps = 0, .council = council});
      call.join_all(hosts);
      call.join("zed", {.link = kPhone});
      call.run_for(5s);
      const Time limit = call.now() + 6s;
      const auto says_so = [&] { return call.state("zed") == PeerState::kDisconnected; };
      const auto is_next = [&](const std::string& name) { return call.count(name, step) > 0; };
      for (auto host = hosts.begin(); host != hosts.end() && !says_so();
           host = std::ranges::find_if(hosts, is_next)) {
        call.kill(*host);
        call.run_for(1ms);
        call.mark();
        if (!call.run_until([&] { return says_so() || is_next(""); }, limit - call.now())) break;
      }
      EXPECT_TRUE(says_so());
    }
  }
}

class BriefHosts : public testing::TestWithParam<CouncilPolicy> {
 protected:
  BriefHosts() {
    call.join_all(everyone);
    call.run_for(5s);
  }

  // The host works for half a second, and is told to sleep.
  bool hands_over_until(const Cue& next) {
    call.run_for(300ms);
    call.mark();
    call.tell(call.host(), [](Peer& peer, Time now) { peer.prepare_to_sleep(now); });
    return call.run_until([&] { return call.count("", next) > 0; });
  }
  void leave_only_ada() {
    if (GetParam() == CouncilPolicy::kServers) call.set_rendezvous_up(false);
    for (const std::string& name : everyone) {
      if (name != "ada") call.kill(name);
    }
  }
  bool says_disconnected_within(Duration time) {
    return call.run_until([&] { return call.state("ada") == PeerState::kDisconnected; }, time);
  }

  const Names everyone{"ada", "bo", "cy", "di", "eli", "fay", "gus", "hal"};
  Story call{{.video_kbps = 0, .council = GetParam()}};
};

// The story's checker counts its 6 s from before the first of them.
TEST_P(BriefHosts, AMemberWhoseHostsHandedOverInARowIsDisconnectedInTime) {
  for (int turn = 0; turn < 3; ++turn) ASSERT_TRUE(hands_over_until(TraceKind::kHostBegan));
  ASSERT_TRUE(hands_over_until(TraceKind::kElected));
  leave_only_ada();
  expect_disconnected_within(call, "ada", 5200ms);
}

TEST_P(BriefHosts, AreForgottenOnceAHostLasts) {
  for (int turn = 0; turn < 4; ++turn) ASSERT_TRUE(hands_over_until(TraceKind::kHostBegan));
  EXPECT_FALSE(says_disconnected_within(10s));
}

TEST_P(BriefHosts, HaveServedIfEachAnsweredARequest) {
  for (size_t turn = 0; turn < 20; ++turn) {
    ASSERT_EQ(call.await(call.transfer_host("ada", everyone[1 + turn % 2])), Answer::kAcked);
    ASSERT_FALSE(says_disconnected_within(300ms));
  }
  leave_only_ada();
  EXPECT_FALSE(says_disconnected_within(3s));
  EXPECT_TRUE(says_disconnected_within(2200ms));
}

INSTANTIATE_TEST_SUITE_P(EitherCouncil, BriefHosts,
                         testing::Values(CouncilPolicy::kMembers, CouncilPolicy::kServers));

}  // namespace
}  // namespace lanternhall::story
