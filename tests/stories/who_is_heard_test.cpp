#include "either_council.h"
#include "stories/talking.h"

// A speaker whose log is behind does not know whether it may be heard.
namespace lanternhall::story {
namespace {

class WhoIsHeard : public testing::Test {
 protected:
  WhoIsHeard() {
    call.join_all({"ada", "bo", "cy", "di"});
    call.run_for(2s);
  }

  void order(RequestKind kind) {
    ASSERT_EQ(call.await(call.order("ada", kind, "di")), Answer::kAcked);
  }

  uint64_t heard(const std::string& listener, const std::string& speaker, Duration length) {
    return packets_heard(call, listener, speaker, speaker == "di" ? 3 : 4, length);
  }

  void lose_the_host() {
    for (const size_t server : {0, 1})
      call.set_server_up(server, false);  // or members would catch up there
    lose_council(call, {"ada", "cy"});
    call.run_for(8s);
    ASSERT_EQ(call.state("bo"), PeerState::kDisconnected);
  }

  void cut_di_off_from_the_host() {
    for (const auto& [one, other] : {std::pair("di", "ada"), {"di", "bo"}, {"cy", "ada"}}) {
      call.lose({}).from(one).to(other);
      call.lose({}).from(other).to(one);
    }
    call.run_for(12s);
    ASSERT_EQ(call.host(), "ada");
    ASSERT_GT(heard("bo", "di", 2s), 40U);
  }

  // Di is left with neither order.
  void mute_and_unmute_unnoticed() {
    call.lose(Channel::kLog).to("di");
    order(RequestKind::kMute);
    call.run_for(500ms);
    order(RequestKind::kUnmute);
  }

  Story call{{.video_kbps = 0}};
};

TEST_F(WhoIsHeard, NotAMutedMemberThatRestartsBesideOneWhoMissedTheMute) {
  call.lose(Channel::kLog).to("bo");
  order(RequestKind::kMute);
  call.run_for(3s);
  call.kill("di");
  lose_the_host();
  call.restart("di");
  EXPECT_EQ(heard("bo", "di", 8s), 0U);
}

// Only its join would say whether its name is muted, or taken, or its invite is good.
TEST_F(WhoIsHeard, NotARunThatNoHostHasLetIn) {
  lose_the_host();
  call.arrive("eve");
  EXPECT_EQ(heard("bo", "eve", 8s), 0U);

  call.set_rendezvous_up(true);
  call.restart("ada");
  call.restart("cy");
  ASSERT_TRUE(call.settle(20s));
  EXPECT_GT(heard("bo", "eve", 1s), 40U);
}

TEST_F(WhoIsHeard, AMemberWhoseJoinTheListenerLacksIsHeardWithoutAHost) {
  call.lose(Channel::kLog).to("bo");
  call.join("eve");
  lose_the_host();
  ASSERT_EQ(call.stats("bo").members.size(), 4U);
  EXPECT_GT(heard("bo", "eve", 2s), 80U);
}

// Its application may switch its devices off for a mute, and has yet to be told of this one.
TEST_F(WhoIsHeard, AnUnmutedMemberOnlyOnceItHasLearnedOfTheMute) {
  mute_and_unmute_unnoticed();
  EXPECT_EQ(heard("bo", "di", 1s), 0U);

  call.heal();
  call.run_for(2500ms);
  EXPECT_GT(heard("bo", "di", 1s), 40U);
}

TEST_F(WhoIsHeard, NotAnUnmutedMemberBeforeItHasAppliedAMuteThatWaitsForItsDisk) {
  mute_and_unmute_unnoticed();
  call.hang_disk("di", 900ms);
  call.heal();
  const auto has_applied = [&] { return call.diary("di").all<Applied>().back().target == "di"; };
  for (int packet = 0; packet < 200 && !has_applied(); ++packet) {
    EXPECT_EQ(heard("ada", "di", 20ms), 0U);
  }
  EXPECT_TRUE(has_applied());
}

// The echo of one packet releases those before it to the speaker's own children.
TEST_F(WhoIsHeard, AnUnmutedMembersChildDoesNotGetWhatItSaidDuringTheMute) {
  call.place("di", "ada");
  call.place("bo", "di");
  ASSERT_GT(heard("bo", "di", 1s), 40U);
  call.lose(Channel::kLog).to("di");
  order(RequestKind::kMute);
  const Time muted = call.now();
  heard("bo", "di", 200ms);
  const Time unmuted = call.now();
  order(RequestKind::kUnmute);
  heard("bo", "di", 200ms);
  call.heal();
  EXPECT_GT(heard("bo", "di", 4s), 40U);

  const auto is_private = [&](const Arrival& one) {
    return one.stamp.speaker == 3 && one.stamp.captured >= muted && one.stamp.captured < unmuted;
  };
  EXPECT_EQ(std::ranges::count_if(call.diary("bo").arrivals, is_private), 0);
}

TEST_F(WhoIsHeard, AnUnmutedMemberThatHasNoPathToTheHost) {
  cut_di_off_from_the_host();
  order(RequestKind::kMute);
  call.run_for(2s);
  order(RequestKind::kUnmute);
  call.run_for(3s);

  EXPECT_GT(heard("bo", "di", 1s), 40U);
}

TEST_F(WhoIsHeard, AnUnmutedMemberFromWhenItHasAppliedTheUnmute) {
  mute_and_unmute_unnoticed();
  call.heal();
  call.delay(Channel::kLog, 100ms).from("di");
  ASSERT_TRUE(call.run_until(
      [&] { return call.diary("di").all<Applied>().back().kind == EventKind::kUnmute; }));
  const uint64_t packets = heard("bo", "di", 1s);
  call.heal();
  call.run_for(1s);

  EXPECT_GE(packets, 48U);
}

TEST_F(WhoIsHeard, NotOneThatMissedItsMuteThoughTheHostHasChanged) {
  mute_and_unmute_unnoticed();
  call.lose(Channel::kLog).from("di");
  ASSERT_EQ(call.await(call.transfer_host("ada", "bo")), Answer::kAcked);
  const uint64_t packets = heard("cy", "di", 1s);

  EXPECT_EQ(packets, 0U);
}

TEST_F(WhoIsHeard, NotOneThatMissedItsMuteThoughTheRootIsNoHost) {
  mute_and_unmute_unnoticed();
  call.run_for(500ms);
  lose_the_host();
  EXPECT_EQ(heard("bo", "di", 2s), 0U);
}

TEST_F(WhoIsHeard, NotOneThatMissedItsMuteThoughTheRootHasJoinedSince) {
  mute_and_unmute_unnoticed();
  for (int line = 0; line < 60; ++line) {
    ASSERT_EQ(call.await(call.chat("ada", std::string(800, '.'))), Answer::kAcked);
  }
  call.join("eve");
  ASSERT_EQ(call.await(call.transfer_host("ada", "eve")), Answer::kAcked);
  call.pause_servers(1s);  // or di may read both orders there, and rightly be heard
  EXPECT_EQ(heard("cy", "di", 1s), 0U);
}

TEST_F(WhoIsHeard, NotOneThatMissedItsMuteThoughItHasNoPathToTheHost) {
  cut_di_off_from_the_host();
  mute_and_unmute_unnoticed();
  // Under either council it would read both orders there.
  for (const size_t server : {0, 1, 2}) call.set_server_up(server, false);
  EXPECT_EQ(heard("bo", "di", 1s), 0U);
}

TEST_F(WhoIsHeard, AMemberThatKnowsOfItsMuteMissesNothingAtAChangeOfHost) {
  order(RequestKind::kMute);
  order(RequestKind::kUnmute);
  call.run_for(1s);
  call.lose(Channel::kLog).from("di");
  ASSERT_EQ(call.await(call.transfer_host("ada", "bo")), Answer::kAcked);
  EXPECT_GE(heard("cy", "di", 1s), 48U);
}

TEST_F(WhoIsHeard, ARunWhoseMuteIsOlderThanTheSnapshotThatItRejoinsFrom) {
  call.lose(Channel::kLog).to("eve");
  call.arrive("eve");
  ASSERT_TRUE(call.run_until([&] { return call.stats("ada").members.size() == 5; }));
  call.partition({"eve"});
  for (const RequestKind kind : {RequestKind::kMute, RequestKind::kUnmute})
    ASSERT_EQ(call.await(call.order("ada", kind, "eve")), Answer::kAcked);
  call.run_for(40s);
  for (int line = 0; line < 60; ++line) {
    ASSERT_EQ(call.await(call.chat("ada", std::string(800, '.'))), Answer::kAcked);
  }
  call.heal();
  ASSERT_TRUE(call.settle(40s));
  EXPECT_GT(heard("bo", "eve", 1s), 40U);
}

TEST_F(WhoIsHeard, TheNextRunOfAMemberThatMissedItsMute) {
  mute_and_unmute_unnoticed();
  call.kill("di");
  call.heal();
  call.restart("di");
  ASSERT_TRUE(call.settle(20s));
  EXPECT_GT(heard("bo", "di", 1s), 40U);
}

TEST_F(WhoIsHeard, NotOneThatWasMutedWhileItWasDownThoughTheMuteHasEnded) {
  call.kill("di");
  order(RequestKind::kMute);
  order(RequestKind::kUnmute);
  call.run_for(500ms);
  lose_the_host();
  call.restart("di");
  EXPECT_EQ(heard("bo", "di", 8s), 0U);
}

TEST_F(WhoIsHeard, NotOneThatHadLeftAndReturnsWhileThereIsNoHost) {
  call.leave("di");
  call.run_for(4s);
  lose_the_host();
  call.restart("di");
  EXPECT_EQ(heard("bo", "di", 8s), 0U);
}

// Only the server that is left knows of the mute.
TEST_F(WhoIsHeard, NotOneThatWasMutedWhileItWasDownBesideOneWhoMissedThat) {
  call.kill("di");
  call.lose(Channel::kLog).to("bo");
  order(RequestKind::kMute);
  lose_the_host();
  call.restart("di");
  EXPECT_EQ(heard("bo", "di", 8s), 0U);
}

// Those who are dead may have known of an order.
TEST_F(WhoIsHeard, AMemberThatWasNeverMutedAndRestartsWithoutAHostOnlyListens) {
  call.give_floor("bo");
  lose_the_host();
  for (int run = 0; run < 2; ++run) {
    const Generation before = call.generation("di");
    call.kill("di");
    call.restart("di");
    call.run_for(4s);
    const size_t arrivals = call.diary("di").arrivals.size();
    EXPECT_EQ(heard("bo", "di", 1s), 0U);
    EXPECT_GT(call.diary("di").arrivals.size(), arrivals + 40);
    EXPECT_GT(call.generation("di"), before);
  }
  call.set_rendezvous_up(true);
  if (call.stats("bo").council == CouncilPolicy::kMembers) {
    for (const char* voter : {"ada", "cy"}) call.restart(voter);
  }
  ASSERT_TRUE(call.settle(20s));
  EXPECT_GT(heard("bo", "di", 1s), 40U);
}

TEST_F(WhoIsHeard, OneThatRestartsAmongTwentyWhileNothingCanBeSaved) {
  for (int guest = 0; guest < 16; ++guest) call.join("guest" + std::to_string(guest));
  call.run_for(3s);
  call.kill("di");
  lose_council(call, {});
  call.run_for(4s);
  call.restart("di");
  call.run_for(4s);
  EXPECT_GT(heard("bo", "di", 1s), 40U);
}

TEST_F(WhoIsHeard, OneThatRestartsWhileNothingCanBeSavedHearsAndSpeaksAndLaterJoins) {
  call.kill("di");
  lose_council(call, {});
  call.chat("bo", "this waits");
  call.run_for(4s);
  call.restart("di");
  call.run_for(3s);
  call.mark();
  EXPECT_GT(heard("bo", "di", 1s), 40U);
  call.set_rendezvous_up(true);
  EXPECT_GT(heard("bo", "di", 8s), 390U);
  EXPECT_EQ(call.state("di"), PeerState::kConnected);
  EXPECT_LT(call.gap("di"), 300ms);
}

TEST_F(WhoIsHeard, NotOneThatRestartsToShedAnOrderThatWaits) {
  lose_council(call, {});
  call.run_for(4s);
  for (const RequestKind kind : {RequestKind::kMute, RequestKind::kKick}) {
    call.order("ada", kind, "di");
    call.run_for(2s);
    call.kill("di");
    call.restart("di");
    const size_t arrivals = call.diary("di").arrivals.size();
    EXPECT_EQ(heard("bo", "di", 5s), 0U);
    EXPECT_TRUE(kind == RequestKind::kMute || call.diary("di").arrivals.size() == arrivals);
  }
}

TEST_F(WhoIsHeard, OneThatCameBackWithoutAHostIsMutedAndUnmutedLikeAnyOther) {
  lose_council(call, {});
  call.kill("di");
  call.restart("di");
  call.run_for(6s);
  ASSERT_GT(heard("bo", "di", 1s), 40U);
  for (const RequestKind kind : {RequestKind::kMute, RequestKind::kUnmute}) {
    call.order("ada", kind, "di");
    call.run_for(1s);
    EXPECT_EQ(heard("bo", "di", 1s) == 0, kind == RequestKind::kMute);
  }
}

TEST_F(WhoIsHeard, NotOneThatWasMutedWhileItWasDownBesideOneWhoSleptWithEveryServerDown) {
  call.kill("di");
  call.pause("bo", 8s);
  call.run_for(4s);
  order(RequestKind::kMute);
  call.set_rendezvous_up(false);
  for (const char* name : {"ada", "cy"}) call.kill(name);
  call.restart("di");
  EXPECT_EQ(heard("bo", "di", 15s), 0U);
}

class WhoIsHeardAfter : public WhoIsHeard, public testing::WithParamInterface<RequestKind> {};

// Bo still names the dead host as Di comes back.
TEST_P(WhoIsHeardAfter, NotOneThatRestartsAtOnceThoughOnlyOneServerKnowsOfTheOrder) {
  call.kill("di");
  call.partition({"bo"});
  call.run_for(2s);
  const std::string target = GetParam() == RequestKind::kMuteAll ? "" : "di";
  ASSERT_EQ(call.await(call.order("ada", GetParam(), target)), Answer::kAcked);
  call.run_for(100ms);
  lose_council(call, {"ada", "cy"});
  call.heal();
  call.restart("di");
  EXPECT_EQ(heard("bo", "di", 10s), 0U);
}

TEST_P(WhoIsHeardAfter, NotOneThatRestartsWhereNobodyKnowsOfTheOrder) {
  call.kill("di");
  call.partition({"bo"});
  call.run_for(2s);
  const std::string target = GetParam() == RequestKind::kMuteAll ? "" : "di";
  ASSERT_EQ(call.await(call.order("ada", GetParam(), target)), Answer::kAcked);
  call.set_rendezvous_up(false);
  for (const char* name : {"ada", "cy"}) call.kill(name);
  call.heal();
  call.restart("di");
  EXPECT_EQ(heard("bo", "di", 15s), 0U);
}

INSTANTIATE_TEST_SUITE_P(, WhoIsHeardAfter,
                         testing::Values(RequestKind::kMute, RequestKind::kKick,
                                         RequestKind::kMuteMicrophone, RequestKind::kMuteAll));

}  // namespace
}  // namespace lanternhall::story
