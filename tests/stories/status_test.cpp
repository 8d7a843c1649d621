#include "core/link/messages.h"
#include "either_council.h"

// What a peer says of itself when only some of the call reaches it. ada hosts and speaks.
namespace lanternhall::story {
namespace {

const Names kEveryone = {"ada", "bo", "cy", "di", "eli", "fay", "gus", "hal", "ida"};

class Status : public testing::Test {
 protected:
  void SetUp() override {
    call.join_all(kEveryone);
    call.run_for(3s);
    guests = plain_guests(call, kEveryone);
    ASSERT_GE(guests.size(), 3U);
    call.mark();
  }

  // Runs on, and gives the longest that any of them went without audio while it did not say so.
  Duration longest_unreported_silence(const Names& names, Duration length) {
    Duration longest{};
    for (const Time end = call.now() + length; call.now() < end; call.run_for(50ms)) {
      for (const std::string& name : names) {
        if (call.state(name) == PeerState::kDisconnected) continue;
        longest = std::max(longest, call.now() - last_audio(name));
      }
    }
    return longest;
  }

  Time last_audio(const std::string& name) const { return call.diary(name).arrivals.back().time; }

  Story call;
  Names guests;  // who have no vote
};

TEST_F(Status, APairThatHearsTheHostButIsNotHeardSaysDisconnected) {
  const Names pair{guests[0], guests[1]};
  call.partition(pair, 15s, true);

  EXPECT_LT(longest_unreported_silence(pair, 15s), 6s);
  EXPECT_TRUE(call.settle());
}

TEST_F(Status, AHostThatComesBackUnheardSaysDisconnected) {
  call.give_floor(guests[0]);
  call.run_for(1s);
  call.partition({"ada"}, 900ms);
  call.run_for(900ms);
  call.partition({"ada"}, kForever, true);

  EXPECT_LT(longest_unreported_silence({"ada"}, 10s), 6s);
}

TEST_F(Status, AMemberWhoseTreeLacksTheHostSaysSoThoughEventsReachIt) {
  const Names pair{guests[0], guests[1]};
  call.partition(pair, 2s);
  call.lose(tree::Proclaim{});
  call.run_for(1s);
  ASSERT_EQ(call.count("", TraceKind::kRootBegan), 1U);
  call.run_for(3700ms);
  const Ticket ticket = call.chat(guests[0], "can anyone hear me?");
  ASSERT_EQ(call.await(ticket, 300ms), Answer::kAcked);

  for (const std::string& name : pair) {
    ASSERT_EQ(call.state(name), PeerState::kDisconnected);
    EXPECT_THAT(call.diary(name).all<StateChanged>().back().why, testing::HasSubstr("split"));
  }
  EXPECT_EQ(call.state(guests[2]), PeerState::kConnected);
}

TEST_F(Status, NobodyWhoWakesIsToldThatEveryoneIsGone) {
  for (const Duration nap : {6s, 15s}) {
    for (const std::string& name : kEveryone) {
      call.pause(name, nap);
      call.run_for(nap + 5s);
      for (const StateChanged& change : call.diary(name).all<StateChanged>())
        ASSERT_THAT(change.why, testing::Not(testing::HasSubstr("is gone"))) << name;
    }
  }
}

TEST_F(Status, AChangeOfRootUnderTheSameHostDisconnectsNobody) {
  call.impair(kEveryone, {.loss = {.share = 0.15}});
  for (int stalls = 0; stalls < 20; ++stalls) {
    call.pause(call.host(), 450ms);
    call.run_for(4100ms);
  }

  EXPECT_GT(call.count("", TraceKind::kRootBegan), 0U);
  for (const std::string& name : kEveryone) {
    for (const StateChanged& change : call.diary(name).all<StateChanged>()) {
      EXPECT_NE(change.state, PeerState::kDisconnected) << name;
    }
  }
}

TEST(HostOfTwo, IsNotConnectedAgainWhenItGivesUpItsDeadGuestsSlot) {
  Story call{seated_members()};
  call.join_all({"ada", "bo"});
  call.run_for(3s);
  call.set_rendezvous_up(false);
  call.kill("bo");
  ASSERT_TRUE(call.run_until([&] { return call.state("ada") == PeerState::kRecovering; }));
  ASSERT_TRUE(call.run_until([&] { return call.state("ada") != PeerState::kRecovering; }));

  EXPECT_EQ(call.state("ada"), PeerState::kDisconnected);
}

TEST(FrozenRelay, DoesNotPassOnADeadHostsHeartbeatsWhenItWakes) {
  Story call({.video_kbps = 0});
  call.join("open");
  call.join_all({"bo", "cy"}, {.nat = NatKind::kSymmetric});
  ASSERT_EQ(call.await(call.transfer_host("open", "bo")), Answer::kAcked);
  call.run_for(3s);
  const Rule& heartbeats = call.watch(control::MessageType::kAppend).from("bo");
  ASSERT_TRUE(call.run_until([&] { return heartbeats.hits() > 1; }));
  call.pause("open", 3s);
  call.kill("bo");
  const Rule& passed_on = call.watch(Channel::kLink).from("open").to("cy").only_if([](Reader body) {
    return body.fixed<link::Kind>() == link::Kind::kForwarded;
  });
  call.run_for(3100ms);

  EXPECT_EQ(passed_on.hits(), 0U);
}

TEST(LateMedia, IsNoConnectionThoughNoSingleHopIsTooSlow) {
  Story call({.video_kbps = 0});
  call.join("ada", {.max_children = 1});
  call.join_all({"bo", "cy"}, {.max_children = 1});
  call.join("di", {.max_children = 0});
  call.run_for(2s);
  for (int step = 0; step < 12; ++step) {
    call.impair({"ada", "bo", "cy", "di"}, {.delay_ms = 30});
    call.run_for(300ms);
  }
  call.run_for(6s);

  ASSERT_EQ(call.stats("di").depth, 3U);
  ASSERT_EQ(call.state("di"), PeerState::kDisconnected);
  EXPECT_THAT(call.diary("di").all<StateChanged>().back().why, testing::HasSubstr("late"));
  EXPECT_EQ(call.state("cy"), PeerState::kConnected);
  call.heal();
  EXPECT_TRUE(call.settle());
}

TEST(LateMedia, LeavesLessTimeToSayThatItHasStopped) {
  Story call({.video_kbps = 0});
  call.join("ada");
  call.join_all({"bo", "cy"}, {.max_children = 0});
  call.run_for(2s);
  for (int step = 0; step < 25; ++step) {
    call.impair({"cy"}, {.delay_ms = 30});
    call.run_for(300ms);
  }
  call.run_for(3s);
  ASSERT_EQ(call.state("cy"), PeerState::kConnected);
  call.lose(Channel::kFeed).to("cy");
  const Time stopped = call.now();
  ASSERT_TRUE(call.run_until([&] { return call.state("cy") == PeerState::kDisconnected; }));

  // What was on its way for 750 ms must not add to the 5 s.
  EXPECT_LT(call.now() - stopped, 5300ms);
}

// Stamps wrap every 16 s, so what waited in the socket can seem to have come seconds early.
TEST(LateMedia, IsNotWhatFollowsTheDatagramsThatWaitedOutAStop) {
  for (const Duration stop : {6s, 11s, 15s, 30s, 42s}) {
    SCOPED_TRACE(to_seconds(stop));
    Story call({.layers_kbps = {100, 400}, .cameras = 3});
    const auto video_packets_in_5_s = [&] {
      const auto& arrivals = call.diary("cy").arrivals;
      const auto before = std::ssize(arrivals);
      EXPECT_FALSE(call.run_until([&] { return call.state("cy") != PeerState::kConnected; }, 5s));
      return std::count_if(arrivals.begin() + before, arrivals.end(),
                           [](const Arrival& one) { return one.stamp.kind == MediaKind::kVideo; });
    };
    call.join_all({"ada", "bo", "cy"});
    call.run_for(5s);
    const auto usual = video_packets_in_5_s();
    ASSERT_GT(usual, 0);
    call.stop_for("cy", stop, 1s);
    call.run_for(5s);

    EXPECT_GT(video_packets_in_5_s(), usual * 9 / 10);
  }
}

TEST(LateMedia, IsNotWhatComesOnTimeToAListenerWhoseUplinkIsQueued) {
  Story call({.video_kbps = 0});
  call.join_all({"ada", "bo", "cy"});
  call.join("di", {.max_children = 0});
  call.run_for(2s);
  const auto says_late = [&] {
    return call.diary("di").all<StateChanged>().back().why.find("late") != std::string::npos;
  };
  for (Duration queue{}; queue < 2900ms; queue += queue < 2200ms ? 50ms : 10ms) {
    Rule& upload = call.delay(kEverything, queue).from("di");
    ASSERT_FALSE(call.run_until(says_late, 200ms)) << to_ms(queue);
    upload.end();
  }
}

}  // namespace
}  // namespace lanternhall::story
