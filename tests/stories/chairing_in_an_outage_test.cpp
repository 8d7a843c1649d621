#include "stories/lost_calls.h"

// Orders, hands and notices of recording, when something fails.
namespace lanternhall::story {
namespace {

using enum RequestKind;

TEST(HandsThatWaited, ShowInTheOrderOfRaising) {
  for (uint64_t seed = 1; seed <= 8; ++seed) {
    Story call({.seed = seed, .video_kbps = 0, .council = CouncilPolicy::kServers, .servers = 1});
    call.join_all({"ada", "bo", "cy", "di", "ed", "fay"});
    call.run_for(3s);
    call.set_rendezvous_up(false);
    if (seed % 2 == 0) call.kill("ada");
    call.run_for(2s);
    const Names raised{"fay", "cy", "ed", "bo", "di"};
    for (const std::string& name : raised) {
      if (seed > 4) call.chat(name, "may I?");
      call.order(name, kRaiseHand, {});
      call.run_for(1500ms);
    }
    call.set_rendezvous_up(true);
    ASSERT_TRUE(call.run_until([&] { return call.peer("bo").meeting().hands.size() == 5; }));
    EXPECT_EQ(call.peer("bo").meeting().hands, raised) << seed;
  }
}

class ServerDown : public testing::Test {
 protected:
  void SetUp() override {
    call.join_all({"ada", "bo", "cy"});
    call.run_for(3s);
    call.set_rendezvous_up(false);
    call.run_for(7s);
  }
  void reload(const std::string& name) {
    call.kill(name);
    call.restart(name);
    call.run_for(5s);
  }

  Story call{with_a_lone_server()};
};

TEST_F(ServerDown, AnEndDoesNotPassTheLineThatWaitsBehindAKick) {
  call.order("ada", kKick, "cy");
  call.run_for(1s);
  const Ticket line = call.chat("ada", "carried");
  const Ticket end = call.order("ada", kEnd, {});
  call.set_rendezvous_up(true);
  EXPECT_EQ(call.await(end), Answer::kAcked);
  EXPECT_EQ(call.answer(line), Answer::kAcked);
}

TEST_F(ServerDown, AMuteOfAllOutlastsItsAuthor) {
  call.partition({"cy"}, 3s);
  call.order("ada", kMuteAll, {});
  call.run_for(1s);
  call.kill("ada");
  EXPECT_TRUE(call.run_until([&] { return !call.diary("cy").all<MicrophoneMuted>().empty(); }));
}

TEST_F(ServerDown, AMuteOfAllDoesNotSilenceForGoodOneWhoRestarts) {
  call.order("ada", kMuteAll, {});
  call.order("ada", kMute, "cy");
  call.run_for(1s);
  reload("bo");
  EXPECT_TRUE(call.peer("bo").may_send());
}

TEST_F(ServerDown, ANapperTakesOverFromAHostWhoseKickItHolds) {
  reload("ada");
  call.order("ada", kKick, "cy");
  call.run_for(2s);
  call.kill("ada");
  call.pause("bo");
  call.set_rendezvous_up(true);
  ASSERT_TRUE(call.run_until([&] { return call.host() == "cy"; }, 20s));
  call.run_for(8s);
  call.wake("bo");
  say(call, "bo", "back", 3s);
  EXPECT_TRUE(call.run_until([&] { return !call.is_up("cy"); }));
  EXPECT_THAT(call.chats("cy"), testing::IsEmpty());
}

TEST_F(ServerDown, TheLineOfARestartedAuthorWhoIsDroppedIsInDoubt) {
  reload("ada");
  call.chat("ada", "last words");
  call.run_for(2s);
  call.kill("ada");
  call.set_rendezvous_up(true);
  call.run_for(45s);
  EXPECT_EQ(call.diary("bo").all<UnsavedLine>().back().fate, UnsavedLine::Fate::kUnknown);
}

TEST_F(ServerDown, TwoRestartsGiveNoLeave) {
  reload("cy");
  reload("cy");
  call.run_for(35s);
  call.set_rendezvous_up(true);
  ASSERT_TRUE(call.settle());
  EXPECT_EQ(call.diary("ada").all<Applied>().size(), 3U);
}

TEST_F(ServerDown, AHandThatWentUpAndDownKeepsItsPlaceAndHoldsUpNoLine) {
  call.kill("ada");
  for (int toggles = 0; toggles < 10; ++toggles) {
    for (const RequestKind kind : {kLowerHand, kRaiseHand}) call.order("cy", kind, {});
  }
  const Ticket line = call.chat("cy", "sorry");
  call.run_for(3s);
  const Ticket later = call.order("bo", kRaiseHand, {});
  call.set_rendezvous_up(true);
  ASSERT_EQ(call.await(later), Answer::kAcked);
  EXPECT_EQ(call.await(line, 1s), Answer::kAcked);
  EXPECT_EQ(call.peer("cy").meeting().hands, (Names{"cy", "bo"}));
}

TEST_F(ServerDown, ANewcomerDoesNotWaitForAKickWhoseAuthorHasGone) {
  call.order("ada", kKick, "cy");
  call.run_for(2s);
  call.kill("ada");
  call.set_rendezvous_up(true);
  ASSERT_TRUE(call.run_until([&] { return call.host() == "bo"; }));
  call.count_as_cut_off("cy", true);
  call.arrive("di");
  EXPECT_TRUE(call.run_until([&] { return !call.diary("di").arrivals.empty(); }, 2s));
}

TEST_F(ServerDown, OneWhoRestartsAfterAnotherHasLeftIsHeard) {
  leave_in_turn(call, {"cy"});
  reload("bo");
  EXPECT_TRUE(call.peer("bo").may_send());
}

TEST_F(ServerDown, TwoWhoRestartTogetherAreHeard) {
  call.kill("cy");
  call.restart("cy");
  reload("bo");
  EXPECT_TRUE(call.peer("bo").may_send() && call.peer("cy").may_send());
}

TEST_F(ServerDown, AWaitingMuteWhoseAuthorHasDiedOutlastsARestart) {
  call.order("ada", kMute, "bo");
  call.run_for(1s);
  call.kill("ada");
  reload("bo");
  call.give_floor("bo");
  const size_t before = call.diary("cy").arrivals.size();
  call.run_for(5s);
  EXPECT_EQ(call.diary("cy").arrivals.size(), before);
}

TEST_F(ServerDown, AMuteThatWaitsStrikesOnlyOnce) {
  const auto strikes = [&] {
    return std::ranges::count(call.diary("bo").all<MicrophoneMuted>(), false,
                              &MicrophoneMuted::came_ahead);
  };
  const Ticket mute = call.order("ada", kMuteAll, {});
  call.run_for(2s);
  ASSERT_EQ(strikes(), 1);
  reload("bo");
  EXPECT_EQ(strikes(), 1);
  call.kill("bo");
  call.set_rendezvous_up(true);
  ASSERT_EQ(call.await(mute), Answer::kAcked);
  call.restart("bo");
  ASSERT_TRUE(call.settle());
  EXPECT_EQ(strikes(), 1);
}

TEST_F(ServerDown, EachOfManyMutesStrikesAsItIsGivenAndNotAgainAsItIsSaved) {
  Ticket last;
  for (size_t mutes = 1; mutes <= 30; ++mutes) {
    for (const RequestKind kind : {kMute, kUnmute, kMuteMicrophone}) {
      last = call.order("ada", kind, "bo");
      call.run_for(700ms);
    }
    ASSERT_EQ(call.diary("bo").all<MicrophoneMuted>().size(), mutes);
  }
  call.set_rendezvous_up(true);
  ASSERT_EQ(call.await(last), Answer::kAcked);
  ASSERT_TRUE(call.settle());
  for (const Applied& event : call.diary("bo").all<Applied>())
    EXPECT_EQ(event.was_foretold, event.kind == EventKind::kMute) << event.index;
}

TEST_F(ServerDown, OneWhoseKickIsTakenBackGetsChatAgain) {
  for (const RequestKind kind : {kKick, kUnban, kKick}) {
    call.order("ada", kind, "cy");
    call.run_for(4s);
    call.chat("bo", kind == kKick ? "good riddance" : "welcome back");
    call.run_for(4s);
  }
  const std::vector<UnsavedLine> lines = call.diary("cy").all<UnsavedLine>();
  ASSERT_FALSE(lines.empty());
  EXPECT_EQ(lines.back().text, "welcome back");
}

TEST_F(ServerDown, AHandThatIsRaisedTwiceKeepsItsFirstPlace) {
  reload("ada");
  for (const char* name : {"bo", "cy", "bo"}) {
    call.order(name, kRaiseHand, {});
    call.run_for(2s);
  }
  call.order("cy", kLowerHand, {});
  call.order("ada", kRaiseHand, {});
  call.run_for(2s);
  for (int raises = 0; raises < 2; ++raises) call.order("cy", kRaiseHand, {});
  call.set_rendezvous_up(true);
  call.run_for(10s);
  EXPECT_EQ(call.peer("cy").meeting().hands, (Names{"bo", "ada", "cy"}));
}

TEST_F(ServerDown, AHandThatIsRaisedAfterARestartKeepsItsPlace) {
  reload("cy");
  for (const char* name : {"cy", "bo", "ada"}) {
    call.order(name, kRaiseHand, {});
    call.run_for(2s);
  }
  call.set_rendezvous_up(true);
  call.run_for(10s);
  EXPECT_EQ(call.peer("cy").meeting().hands, (Names{"cy", "bo", "ada"}));
}

TEST_F(ServerDown, NoLineIsCalledLostThatARestartedAuthorSavesAfterItsUnban) {
  for (const RequestKind kind : {kKick, kUnban}) {
    call.run_for(2s);
    call.order("ada", kind, "cy");
  }
  call.run_for(2s);
  reload("cy");
  const Ticket line = call.chat("cy", "still here");
  call.run_for(2s);
  call.set_rendezvous_up(true);
  ASSERT_EQ(call.await(line), Answer::kAcked);
  for (const UnsavedLine& told : call.diary("bo").all<UnsavedLine>())
    EXPECT_NE(told.fate, UnsavedLine::Fate::kLost);
}

TEST_F(ServerDown, AMuteThatIsObeyedIsNotRefusedAsItsRestartedAuthorLeaves) {
  reload("ada");
  const Ticket mute = call.order("ada", kMute, "cy");
  call.run_for(2s);
  ASSERT_EQ(call.diary("bo").all<UnsavedMutes>().back().names, Names{"cy"});
  call.leave("ada");
  EXPECT_EQ(call.await(mute), Answer::kUnknown);
}

TEST_F(ServerDown, OrdersThatFollowAWaitingEndAreObeyedAndStoredAheadOfIt) {
  const Ticket end = call.order("ada", kEnd, "");
  const std::array later{call.order("ada", kMuteMicrophone, "bo"), call.order("ada", kMuteAll, ""),
                         call.order("ada", kDoor, "locked")};
  call.run_for(2s);
  ASSERT_FALSE(call.diary("cy").all<MicrophoneMuted>().empty());
  call.set_rendezvous_up(true);
  EXPECT_EQ(call.await(end), Answer::kAcked);
  for (const Ticket& order : later) EXPECT_EQ(call.await(order), Answer::kAcked);
}

TEST(AMicrophoneMuteThatWasObeyed, IsNotCalledRefusedIfAnEndIsStoredFirst) {
  Story call(with_a_lone_server());
  call.join_all({"ada", "bo", "cy"});
  call.run_for(3s);
  call.set_rendezvous_up(false);
  // The host does not know of the outage yet, and logs the end at once.
  const Ticket end = call.order("ada", kEnd, "");
  call.run_for(7s);
  const std::array mutes{call.order("ada", kMuteMicrophone, "bo"), call.order("ada", kMuteAll, "")};
  const Ticket door = call.order("ada", kDoor, "locked");
  call.run_for(2s);
  ASSERT_FALSE(call.diary("cy").all<MicrophoneMuted>().empty());
  call.set_rendezvous_up(true);
  EXPECT_EQ(call.await(end), Answer::kAcked);
  for (const Ticket& mute : mutes) EXPECT_EQ(call.await(mute), Answer::kUnknown);
  EXPECT_EQ(call.await(door), Answer::kRefused);
}

// Cy's program switches its devices off at this mute, and nothing switches them on again.
TEST(AWholeMuteThatWasObeyed, IsNotCalledRefusedIfAnEndIsStoredFirst) {
  Story call(with_a_lone_server());
  call.join_all({"ada", "bo", "cy"});
  call.run_for(3s);
  call.set_rendezvous_up(false);
  const Ticket end = call.order("ada", kEnd, "");
  call.run_for(7s);
  const Ticket mute = call.order("ada", kMute, "cy");
  call.run_for(2s);
  ASSERT_EQ(call.diary("cy").all<UnsavedMutes>().at(0).self_muted_by, "ada");
  call.set_rendezvous_up(true);
  EXPECT_EQ(call.await(end), Answer::kAcked);
  EXPECT_EQ(call.await(mute), Answer::kUnknown);
}

TEST(KickBehindAnOrderThatPassesNoChat, LetsNoLinePassAnothersKick) {
  Story call(with_a_lone_server());
  call.join_all({"ada", "bo", "cy", "di", "pest"});
  for (const char* name : {"bo", "cy"})
    ASSERT_EQ(call.await(call.order("ada", kPromote, name)), Answer::kAcked);
  call.run_for(3s);
  call.set_rendezvous_up(false);
  call.kill("ada");
  call.run_for(2s);
  call.order("cy", kKick, "pest");
  call.run_for(2s);
  call.chat("bo", "now that he has gone");
  call.order("bo", kEnd, "");
  call.order("bo", kKick, "di");
  call.run_for(1s);
  call.set_rendezvous_up(true);
  call.run_for(20s);
  EXPECT_THAT(call.chats("pest"), testing::IsEmpty());
  EXPECT_THAT(call.chats("cy"), testing::ElementsAre("now that he has gone"));
}

TEST(AWaitingKick, KeepsNoModeratorFromReopeningUnasked) {
  Story call(with_a_lone_server());
  call.join_all({"ada", "bo", "pest"});
  call.run_for(3s);
  call.set_rendezvous_up(false);
  call.run_for(1s);
  const Ticket kick = call.order("ada", kKick, "pest");
  call.run_for(7s);
  call.set_rendezvous_up(true);
  suffer(call, Loss::kLogs);
  EXPECT_EQ(call.await(kick, 20s), Answer::kAcked);
}

TEST(KickBehindAnOrderThatPassesNoChat, HoldsUpNobodysRequests) {
  for (const RequestKind kind : {kEnd, kDeleteChat}) {
    for (const Names& moderators : {Names{"ada"}, Names{"ada", "bo"}}) {
      Story call(with_a_lone_server());
      call.join_all({"ada", "bo", "cy", "pest"});
      ASSERT_EQ(call.await(call.order("ada", kPromote, "bo")), Answer::kAcked);
      call.run_for(3s);
      call.set_rendezvous_up(false);
      call.run_for(1s);
      std::vector<Ticket> asked;
      for (const std::string& name : moderators) {
        for (const char letter : {'x', 'y', 'z'})
          asked.push_back(call.chat(name, std::string(800, letter)));
        asked.push_back(call.order(name, kind, ""));
        asked.push_back(call.order(name, kKick, "pest"));
      }
      call.run_for(7s);
      asked.push_back(call.chat("cy", "hello?"));
      call.run_for(2s);
      call.set_rendezvous_up(true);
      for (const Ticket& ticket : asked) ASSERT_NE(call.await(ticket, 15s), Answer::kNone);
      EXPECT_TRUE(call.run_until([&] { return !call.is_up("pest"); }, 15s));
    }
  }
}

// Its folder then holds a join that could not be saved.
TEST(RestartInAnOutage, OneWhoHasRestartedTwiceGetsChatOnceTheHostHasGone) {
  Story call(with_a_lone_server());
  call.join_all({"ada", "bo", "cy"});
  call.run_for(3s);
  call.set_rendezvous_up(false);
  call.run_for(8s);
  call.kill("bo");
  call.run_for(5s);
  call.restart("bo");
  call.run_for(6s);
  call.order("ada", kMute, "cy");
  call.run_for(5s);
  for (const char* name : {"ada", "bo"}) call.kill(name);
  call.restart("bo");
  call.chat("cy", "still there?");
  call.run_for(8s);
  EXPECT_FALSE(call.diary("bo").all<UnsavedLine>().empty());
}

TEST(RestartInAnOutage, OneWhoMissedANewInviteHearsTheCall) {
  Story call(with_a_lone_server());
  call.join_all({"ada", "bo", "cy"});
  call.run_for(3s);
  call.kill("bo");
  ASSERT_EQ(call.await(call.order("ada", kReplaceInvite, {})), Answer::kAcked);
  call.set_rendezvous_up(false);
  call.run_for(7s);
  const size_t before = call.diary("bo").arrivals.size();
  call.restart("bo");
  call.run_for(10s);
  EXPECT_GT(call.diary("bo").arrivals.size(), before);
  EXPECT_TRUE(call.peer("bo").may_send());
  call.set_rendezvous_up(true);
  EXPECT_TRUE(call.settle());
}

// The queue is the order of the events, so Bo's hand could only keep behind by waiting for Cy.
TEST(HandsThatWaited, NobodyCanTellWhetherOneWhoIsCutOffHasRaisedAHand) {
  const auto acknowledged_at = [](bool is_raised) {
    Story call(with_a_lone_server());
    call.join_all({"ada", "bo", "cy"});
    call.partition({"cy"}, 4s);
    if (is_raised) call.order("cy", kRaiseHand, {});
    call.run_for(2s);
    EXPECT_EQ(call.await(call.order("bo", kRaiseHand, {}), 500ms), Answer::kAcked);
    const uint64_t index = call.diary("bo").all<Applied>().back().index;
    call.run_for(8s);
    EXPECT_EQ(call.peer("cy").meeting().hands, (is_raised ? Names{"bo", "cy"} : Names{"bo"}));
    return index;
  };
  EXPECT_EQ(acknowledged_at(true), acknowledged_at(false));
}

// To Bo and Cy, Ada has died in the outage.
TEST(RestartInAnOutage, OneWhoIsMutedBeyondALaterSplitIsNotHeard) {
  Story call(with_a_lone_server());
  call.join_all({"ada", "bo", "cy"});
  call.set_rendezvous_up(false);
  call.run_for(9s);
  call.kill("bo");
  call.partition({"bo", "cy"});
  call.set_rendezvous_up(true);
  ASSERT_EQ(call.await(call.order("ada", kMute, "bo"), 20s), Answer::kAcked);
  call.restart("bo");
  call.run_for(6s);
  EXPECT_FALSE(call.peer("bo").may_send());
}

TEST(NapInAnOutage, AMuteBehindAWithheldLineIsObeyed) {
  Story call(with_a_lone_server());
  call.join_all({"ada", "bo"});
  call.partition({"bo"}, 4s);
  say(call, "ada", "quiet, please");
  ASSERT_EQ(call.await(call.order("ada", kMute, "bo")), Answer::kAcked);
  call.set_rendezvous_up(false);
  call.pause("ada", 8s);
  call.run_for(14s);
  EXPECT_TRUE(call.peer("bo").gate().is_muted());
  call.set_rendezvous_up(true);
  ASSERT_TRUE(call.settle());
  EXPECT_EQ(call.diary("bo").all<Applied>().back().kind, EventKind::kMute);
}

TEST(NoticeOfRecording, WhoseFateALeaverNeverLearntIsWithdrawnByItsReturn) {
  Story call({.video_kbps = 0, .fsync_ms = 150});
  call.join_all({"ada", "bo"});
  call.run_for(1s);
  const Ticket notice = call.order("bo", kRecording, "on");
  call.run_for(80ms);
  call.pause("ada");
  call.partition({"bo"});
  call.leave("bo");
  ASSERT_EQ(call.await(notice, 4s), Answer::kUnknown);
  call.run_for(1s);
  call.heal();
  call.wake("ada");
  call.restart("bo");
  ASSERT_TRUE(call.settle());

  const Applied last = call.diary("ada").all<Applied>().back();
  EXPECT_EQ(std::tie(last.kind, last.text), std::tuple(EventKind::kRecording, "off"));
}

TEST(NoticeOfRecording, IsWithdrawnByARestartOnlyWithAnEvent) {
  Story call({.video_kbps = 0});
  call.join_all({"ada", "bo"});
  ASSERT_EQ(call.await(call.order("bo", kRecording, "on")), Answer::kAcked);
  for (int restarts = 0; restarts < 2; ++restarts) {
    call.kill("bo");
    call.restart("bo");
    ASSERT_TRUE(call.settle());
  }
  const std::vector<Applied> events = call.diary("ada").all<Applied>();
  ASSERT_EQ(events.size(), 4U);
  EXPECT_EQ(std::tie(events[3].kind, events[3].from, events[3].text),
            std::tuple(EventKind::kRecording, "bo", "off"));
  EXPECT_EQ(call.peer("ada").meeting().recording, Names{});
}

TEST(OneWhoMissedAnUnban, HearsItsTargetWithNobodyElseThere) {
  for (const bool chair_stays : {true, false}) {
    play_unchecked(with_a_lone_server(), [&](Story& call) {
      call.join_all({"ada", "bo", "cy"});
      ASSERT_EQ(call.await(call.order("ada", kKick, "cy")), Answer::kAcked);
      call.run_for(3s);
      call.partition({"bo"});
      ASSERT_EQ(call.await(call.order("ada", kUnban, "cy")), Answer::kAcked);
      call.restart("cy");
      ASSERT_TRUE(call.run_until([&] { return call.state("cy") == PeerState::kConnected; }));
      call.run_for(2s);
      call.set_rendezvous_up(false);
      if (!chair_stays) call.kill("ada");
      call.heal();
      call.run_for(10s);
      call.give_floor("cy");
      call.run_for(1s);
      const size_t before = call.diary("bo").arrivals.size();
      call.run_for(2s);
      EXPECT_GT(call.diary("bo").arrivals.size(), before);
      EXPECT_TRUE(call.is_up("cy"));
    });
  }
}

}  // namespace
}  // namespace lanternhall::story
