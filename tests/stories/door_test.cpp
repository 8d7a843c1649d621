#include "open_microphones.h"
#include "stories/chaired_call.h"
#include "stories/lost_calls.h"

// The lobby and the lock. Everyone comes with the link that was first published, and the checker
// fails a story in which one who is kept out gets anything.
namespace lanternhall::story {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using enum RequestKind;

class Door : public ChairedCall {
 protected:
  Door() {
    call.join_all({"ada", "bo", "cy", "di", "ed"});
    call.run_for(2s);
  }
  void set_door(const std::string& word) {
    ask("ada", kDoor, word);
    call.run_for(3s);
  }
  Names lobby(const std::string& at = "ada") const {
    Names names;
    for (const MeetingState::Visitor& visitor : meeting(at).waiting) names.push_back(visitor.name);
    return names;
  }
  [[nodiscard]] bool comes_to(const std::string& name, PeerState state, Duration within = 10s) {
    return call.run_until([&] { return call.is_up(name) && call.state(name) == state; }, within);
  }
  void wait(const std::string& name, const Person& person = {}) {
    call.arrive(name, person);
    ASSERT_TRUE(comes_to(name, PeerState::kWaiting)) << name;
    ASSERT_TRUE(call.run_until([&] { return std::ranges::count(lobby(), name) == 1; })) << name;
  }
  void admit(const std::string& name, Duration within = 10s) {
    ask("ada", kAdmit, name);
    EXPECT_TRUE(comes_to(name, PeerState::kConnected, within)) << name;
  }
  std::string why_refused(const std::string& name) {
    if (!call.run_until([&] { return !call.is_up(name); })) return {};
    return call.diary(name).all<JoinRefused>().at(0).why;
  }
};

INSTANTIATE_TEST_SUITE_P(Under, Door, kBothCouncils, name_of_council);

TEST_P(Door, AVisitorIsToldThatTheMeetingIsOverButNotAfterAnOutage) {
  const auto why = [&] { return call.diary("flo").all<StateChanged>().back().why; };
  set_door("lobby");
  wait("flo");
  call.set_rendezvous_up(false);
  call.run_for(20s);
  call.set_rendezvous_up(true);
  EXPECT_FALSE(call.run_until([&] { return why().ends_with("may be over"); }, 30s));
  ask("ada", kEnd);
  call.run_for(40s);
  EXPECT_EQ(call.state("flo"), PeerState::kWaiting);
  EXPECT_THAT(why(), HasSubstr("may be over"));
}

TEST_P(Door, ALongOutageCostsNoVisitorItsPlaceOrItsAdmission) {
  set_door("lobby");
  wait("flo");
  wait("gus");
  call.set_rendezvous_up(false);
  call.count_as_cut_off("flo", true);
  call.run_for(7s);
  const Ticket early = call.order("ada", kAdmit, "flo");
  call.run_for(35s);
  const Ticket late = call.order("ada", kAdmit, "gus");
  call.set_rendezvous_up(true);
  call.count_as_cut_off("flo", false);
  EXPECT_EQ(call.await(early), Answer::kAcked);
  EXPECT_EQ(call.await(late), Answer::kAcked);
  for (const char* name : {"flo", "gus"})
    EXPECT_TRUE(comes_to(name, PeerState::kConnected)) << name;
}

TEST_P(Door, ALockKeepsNobodyOutWhoWasAdmittedBeforeIt) {
  set_door("lobby");
  const Names visitors{"flo", "gus", "hal", "ida"};
  for (const std::string& name : visitors) wait(name);
  call.run_for(5s);
  call.impair(visitors, {.loss = {1}}, 1s);
  for (const std::string& name : visitors) ask("ada", kAdmit, name);
  ask("ada", kDoor, "locked");
  for (const std::string& name : visitors)
    EXPECT_TRUE(comes_to(name, PeerState::kConnected)) << name;
}

TEST_P(Door, ALockDoesNotKeepOutOneWhoWasAdmittedAndThenOfflineForLong) {
  set_door("lobby");
  const Names visitors{"flo", "gus", "hal", "ida", "jo", "kit"};
  for (const std::string& name : visitors) wait(name);
  call.partition(visitors, 25s);
  call.run_for(15s);
  for (const std::string& name : visitors) ask("ada", kAdmit, name);
  ask("ada", kDoor, "locked");
  call.run_for(10s);
  for (const std::string& name : visitors)
    EXPECT_TRUE(comes_to(name, PeerState::kConnected)) << name;
}

TEST_P(Door, StrangersWaitInOrderWithNothingUntilEachIsAnswered) {
  set_door("lobby");
  wait("flo", {.nat = NatKind::kCone});
  wait("gus", {.nat = NatKind::kCone, .client = Client::kTab});
  wait("hal");
  ASSERT_EQ(call.await(call.chat("bo", "before")), Answer::kAcked);
  call.run_for(70s);
  EXPECT_THAT(lobby("ed"), ElementsAre("flo", "gus", "hal"));
  EXPECT_EQ(call.diary("flo").events.size(), 2U);  // joining, and waiting
  EXPECT_EQ(refusal_of("bo", kAdmit, "flo"), "not a moderator");
  EXPECT_EQ(refusal_of("ada", kAdmit, "nobody"), "nobody of that name is waiting");
  admit("gus", 5s);
  admit("flo", 5s);
  EXPECT_THAT(call.chats("flo"), ElementsAre("before"));
  ask("ada", kTurnAway, "hal");
  EXPECT_EQ(why_refused("hal"), "a moderator did not let you in");
  EXPECT_THAT(lobby(), IsEmpty());
  EXPECT_TRUE(call.settle());
}

TEST_P(Door, OneWhoIsCutOffWhileItWaitsSaysSoAndKeepsItsPlace) {
  set_door("lobby");
  wait("flo");
  wait("gus");
  call.partition({"flo"}, 15s);
  EXPECT_TRUE(comes_to("flo", PeerState::kDisconnected));
  EXPECT_TRUE(comes_to("flo", PeerState::kWaiting, 15s));
  call.run_for(30s);
  EXPECT_THAT(lobby(), ElementsAre("flo", "gus"));
}

TEST_P(Door, AVisitorWhoStopsKnockingIsShownAsSilentUntilItKnocksAgain) {
  const auto is_silent = [&](size_t place) { return meeting("bo").waiting.at(place).is_silent; };
  set_door("lobby");
  wait("flo");
  wait("gus");
  call.partition({"flo"}, 15s);
  EXPECT_TRUE(call.run_until([&] { return is_silent(0); }, 7s));
  EXPECT_FALSE(is_silent(1));
  EXPECT_TRUE(call.run_until([&] { return !is_silent(0); }, 15s));
  EXPECT_THAT(lobby(), ElementsAre("flo", "gus"));
}

TEST_P(Door, AVisitorIsToldThatTheInviteWasReplacedAsSoonAsItCame) {
  set_door("lobby");
  wait("flo");
  ask("ada", kReplaceInvite);
  EXPECT_THAT(why_refused("flo"), HasSubstr("invite was replaced"));
}

// Ada chairs alone, and the others wait.
void fill_lobby(Story& call, const Names& visitors) {
  call.join("ada");
  ASSERT_EQ(call.await(call.order("ada", kDoor, "lobby")), Answer::kAcked);
  call.run_for(3s);
  for (const std::string& name : visitors) call.arrive(name);
  ASSERT_TRUE(call.run_until(
      [&] { return call.peer("ada").meeting().waiting.size() == visitors.size(); }, 20s));
}

bool has_said_disconnected(Story& call, const std::string& name) {
  return std::ranges::count(call.diary(name).all<StateChanged>(), PeerState::kDisconnected,
                            &StateChanged::state) > 0;
}

// The first of `visitors` is admitted.
bool says_that_it_is_unanswered(const Names& visitors, Duration waited) {
  bool says_so = false;
  play_unchecked({.video_kbps = 0, .first_invite = true}, [&](Story& call) {
    const std::string& name = visitors.front();
    fill_lobby(call, visitors);
    call.run_for(waited);
    call.partition({name}, 1s);
    ASSERT_EQ(call.await(call.order("ada", kAdmit, name)), Answer::kAcked);
    call.pause("ada");
    call.run_for(6s);
    says_so = call.state(name) == PeerState::kDisconnected &&
              call.diary(name).all<StateChanged>().back().why.starts_with("nobody in the meeting");
    call.wake("ada");
    EXPECT_TRUE(call.run_until([&] { return call.state(name) == PeerState::kConnected; }, 10s));
  });
  return says_so;
}

TEST(Knocks, OneWhoMissedItsAdmissionAndGetsNoAnswerDoesNotSayThatItWaits) {
  for (const Duration waited : {200ms, 700ms, 40'000ms})
    EXPECT_TRUE(says_that_it_is_unanswered({"flo"}, waited)) << to_seconds(waited);
  EXPECT_TRUE(says_that_it_is_unanswered(numbered(28), 10s));
}

// It cannot tell how long ago it was admitted, so the late news does not give it five more seconds.
TEST(Knocks, OneWhoLearnsLateOfItsAdmissionAndCannotJoinSaysSoInTime) {
  play_unchecked({.video_kbps = 0, .first_invite = true}, [](Story& call) {
    fill_lobby(call, {"flo"});
    call.run_for(3s);
    call.partition({"flo"}, 2500ms);
    ASSERT_EQ(call.await(call.order("ada", kAdmit, "flo")), Answer::kAcked);
    const Time admitted_at = call.now();
    ASSERT_TRUE(call.run_until([&] { return call.state("flo") == PeerState::kJoining; }, 5s));
    call.partition({"flo"}, 10s);
    call.run_for(admitted_at + 6s - call.now());
    EXPECT_EQ(call.state("flo"), PeerState::kDisconnected);
  });
}

// Its first lists of the door's room are empty, and only later ones show the dead.
TEST(Knocks, OneWhoComesAfterEveryoneInsideHasDiedSaysSoInTime) {
  play_unchecked({.video_kbps = 0, .first_invite = true}, [](Story& call) {
    call.join_all({"ada", "bo"});
    call.run_for(2s);
    call.set_server_up(1, false);
    ASSERT_EQ(call.await(call.order("ada", kDoor, "lobby")), Answer::kAcked);
    for (const char* name : {"ada", "bo"}) call.kill(name);
    call.run_for(2s);
    call.arrive("flo");
    call.run_for(6s);
    EXPECT_EQ(call.state("flo"), PeerState::kDisconnected);
  });
}

TEST(Knocks, OneWhoMissedItsAdmissionFromACrowdedLobbyDoesNotSayThatItWaits) {
  EXPECT_TRUE(says_that_it_is_unanswered(numbered(50), 10s));
}

TEST(Knocks, ABlipOfTwoSecondsDisconnectsNoVisitor) {
  for (const size_t count : {1, 28, 100}) {
    play_unchecked({.video_kbps = 0, .servers = 1, .first_invite = true}, [&](Story& call) {
      const Names visitors = numbered(count);
      fill_lobby(call, visitors);
      for (int blip = 0; blip < 12; ++blip) {
        call.run_for(6300ms);
        call.partition({blip % 2 == 0 ? visitors.front() : "ada"}, 2s);
        call.run_for(2s);
      }
      for (const std::string& name : visitors)
        EXPECT_FALSE(has_said_disconnected(call, name)) << name << " of " << count;
    });
  }
}

TEST(Knocks, ALossyLineOrABreakBetweenMeetingsDisconnectsNoVisitor) {
  for (uint64_t seed = 1; seed <= 10; ++seed) {
    play_unchecked({.seed = seed, .video_kbps = 0, .first_invite = true}, [](Story& call) {
      fill_lobby(call, {"flo", "gus"});
      call.impair({"flo"}, {.loss = {.share = 0.2}}, 1min);
      call.run_for(70s);
      call.leave("ada");
      call.run_for(15s);
      call.partition({"gus"}, 2s);
      call.run_for(10s);
      call.restart("ada");
      call.run_for(10s);
      for (const char* name : {"flo", "gus"})
        EXPECT_FALSE(has_said_disconnected(call, name)) << name;
    });
  }
}

TEST(DoorBehindANat, APhoneThatWasSentBackToWaitNeedsNoSecondHunt) {
  Story call({.video_kbps = 0, .first_invite = true});
  call.join("ada", {.nat = NatKind::kCone});
  call.lose(control::MessageType::kKnock).from("flo");
  call.arrive("flo", {.nat = NatKind::kSymmetric, .ports = NatPorts::kRandom});
  call.run_for(3s);
  ASSERT_EQ(call.await(call.order("ada", kDoor, "lobby")), Answer::kAcked);
  call.heal();
  ASSERT_TRUE(call.run_until([&] { return !call.peer("ada").meeting().waiting.empty(); }));
  call.run_for(2s);
  const Rule& datagrams = call.watch(kEverything).from("flo");
  call.order("ada", kAdmit, "flo");
  ASSERT_TRUE(call.run_until([&] { return call.state("flo") == PeerState::kConnected; }));
  EXPECT_LT(datagrams.hits(), 100U);
}

// With the host stalled, the visitor is the only one to whom the talker has a direct path.
void stall_as_the_door_closes(bool talker_learns_of_it) {
  Story call({.video_kbps = 0, .first_invite = true});
  call.join("ada");
  call.join_all({"bo", "cy"}, {.nat = NatKind::kSymmetric});
  call.give_floor("cy");
  call.run_for(5s);
  Rule& events = call.lose(Channel::kLog).to("cy");
  if (talker_learns_of_it) events.end();
  // What it is only asked to relay is sealed for another.
  const Rule& uploads = call.watch(media::MessageType::kUploadOnward).to("sam");
  const Ticket door = call.order("ada", kDoor, "lobby");
  call.run_for(10ms);
  call.arrive("sam");
  ASSERT_EQ(call.await(door), Answer::kAcked);
  call.run_for(100ms);
  call.pause("ada", 1s);
  call.run_for(1s);
  events.end();
  call.run_for(2s);
  EXPECT_EQ(call.state("sam"), PeerState::kWaiting);
  EXPECT_EQ(uploads.hits(), 0U);
}

TEST(DoorAsTheHostStalls, NoTalkerSendsToAVisitor) { stall_as_the_door_closes(true); }

TEST(DoorAsTheHostStalls, NoTalkerSendsToAVisitorBeforeLearningThatTheDoorIsClosed) {
  stall_as_the_door_closes(false);
}

// Strangers outbid each other at the servers, and are refused as the host returns.
TEST(DoorOutOfTheServersReach, ShowsNoChatToStrangersWhoStandMeanwhile) {
  const Names members{"ada", "bo", "cy"};
  const Names strangers{"sam", "tia", "uma"};
  for (const uint64_t seed : {3, 4}) {
    for (Duration outage = 3400ms; outage <= 4100ms; outage += 100ms) {
      // They do learn addresses, which is a known issue.
      play_unchecked(
          seated_members(
              {.seed = seed, .video_kbps = 0, .rtt_same_region_ms = 60, .first_invite = true}),
          [&](Story& call) {
            call.join_all(members);
            call.run_for(5s);
            say(call, "ada", "earlier");
            call.run_for(1s);
            call.partition(members, outage);
            ASSERT_EQ(call.await(call.order("ada", kDoor, "lobby")), Answer::kAcked);
            call.run_for(2s);
            for (const std::string& name : strangers) {
              call.arrive(name);
              call.run_for(60ms);
            }
            call.run_for(8s);
            for (const std::string& name : strangers) EXPECT_THAT(call.chats(name), IsEmpty());
          });
    }
  }
}

TEST(DoorAfterAnEnd, IsNotClosedByAKickThatWasRefused) {
  Story call({.video_kbps = 0, .council = CouncilPolicy::kServers});
  call.join_all({"ada", "bo", "cy"});
  call.run_for(2s);
  call.set_rendezvous_up(false);
  call.order("ada", kEnd, {});
  const Ticket kick = call.order("ada", kKick, "cy");
  call.run_for(300ms);
  call.set_rendezvous_up(true);
  ASSERT_EQ(call.await(kick), Answer::kRefused);
  call.run_for(8s);
  call.restart("ada");
  ASSERT_TRUE(call.settle());
  EXPECT_EQ(call.peer("ada").meeting().door, DoorState::kOpen);
}

TEST_P(Door, OneWhoGivesUpOrDiesLeavesTheLobby) {
  set_door("lobby");
  wait("flo");
  wait("gus");
  call.leave("flo");
  call.kill("gus");
  EXPECT_TRUE(call.run_until([&] { return lobby() == Names{"gus"}; }, 1s));
  EXPECT_TRUE(call.run_until([&] { return lobby().empty(); }, 35s));
}

TEST_P(Door, ALockRefusesStrangersAndThoseWhoWaitButNoMember) {
  call.leave("ed");
  set_door("lobby");
  wait("flo");
  set_door("locked");
  EXPECT_THAT(why_refused("flo"), HasSubstr("locked"));
  call.arrive("gus", {.client = Client::kTab});
  EXPECT_THAT(why_refused("gus"), HasSubstr("locked"));
  call.restart("ed");
  EXPECT_TRUE(comes_to("ed", PeerState::kConnected, 3s));
  call.kill("di", DiskFate::kEmpty);
  call.restart("di");
  EXPECT_TRUE(comes_to("di", PeerState::kConnected));
}

TEST_P(Door, ThePublishedLinkOutlastsAKickAndAdmitsAgainOnceTheDoorIsOpened) {
  ask("ada", kKick, "ed");
  call.run_for(1s);
  EXPECT_EQ(meeting("bo").door, DoorState::kLobby);
  wait("flo");
  admit("flo");
  wait("gus");
  set_door("open");
  EXPECT_TRUE(comes_to("gus", PeerState::kConnected));
  call.join("hal", {.nat = NatKind::kSymmetric});
  call.restart("ed");
  EXPECT_TRUE(call.run_until([&] { return !call.is_up("ed"); }));
  EXPECT_EQ(call.diary("ed").all<StateChanged>().back().state, PeerState::kKicked);
}

TEST_P(Door, TheLobbyKeepsItsOrderThroughTwoDeadHosts) {
  set_door("lobby");
  wait("flo");
  wait("gus", {.client = Client::kTab});
  for (const char* host : {"bo", "cy"}) {
    make_host_and_kill(host);
    call.run_for(10s);
  }
  wait("hal");
  call.run_for(40s);
  EXPECT_THAT(lobby(), ElementsAre("flo", "gus", "hal"));
  for (const char* name : {"flo", "gus", "hal"}) admit(name);
}

TEST_P(Door, OneWhoWaitsThroughAPowerCutIsListedAfterIt) {
  const Names everyone{"ada", "bo", "cy", "di", "ed"};
  set_door("lobby");
  for (const std::string& name : everyone) call.kill(name);
  call.run_for(30s);
  call.arrive("flo");
  ASSERT_TRUE(comes_to("flo", PeerState::kWaiting));
  for (const std::string& name : everyone) call.restart(name);
  ASSERT_TRUE(call.run_until([&] { return lobby() == Names{"flo"}; }));
  admit("flo");
}

TEST_P(Door, NextWeekAStrangerWhoIsFirstWaitsAndTheAdmittedComeStraightIn) {
  set_door("lobby");
  wait("flo");
  admit("flo");
  part({"flo", "ed", "di", "cy", "bo", "ada"});
  call.arrive("gus");
  call.arrive("hal", {.client = Client::kTab});
  ASSERT_TRUE(comes_to("gus", PeerState::kWaiting, 3s));
  call.run_for(40s);
  call.restart("flo");
  EXPECT_TRUE(comes_to("flo", PeerState::kConnected, 6s));
  call.restart("ada");
  ASSERT_TRUE(comes_to("ada", PeerState::kConnected, 6s));
  ASSERT_TRUE(call.run_until([&] { return lobby().size() == 2; }));
  admit("gus");
  call.run_for(5s);
  EXPECT_EQ(call.connections("hal"), 0U);
  admit("hal");
}

TEST_P(Door, ALockLastsUntilNextWeek) {
  set_door("locked");
  part({"ed", "di", "cy", "bo", "ada"});
  call.arrive("flo");
  EXPECT_THAT(why_refused("flo"), HasSubstr("locked"));
}

TEST_P(Door, OnceItIsOpenAgainAStrangerMayBeginTheNextMeeting) {
  ask("ada", kKick, "ed");
  set_door("open");
  part({"di", "cy", "bo", "ada"});
  call.join("flo");
}

TEST(FullLobby, RefusesTheRestAndKeepsNoMemberOut) {
  constexpr size_t kPlaces = 100;
  constexpr size_t kTooMany = 10;
  Story call({.seed = story_seed(), .video_kbps = 0, .servers = 1, .first_invite = true});
  call.join_all({"ada", "bo", "cy"});
  call.leave("cy");
  call.run_for(3s);
  ASSERT_EQ(call.await(call.order("ada", kDoor, "lobby")), Answer::kAcked);
  call.run_for(3s);
  const auto name = [](size_t number) { return "guest " + std::to_string(number); };
  for (size_t number = 0; number < kPlaces; ++number) call.arrive(name(number));
  ASSERT_TRUE(
      call.run_until([&] { return call.peer("ada").meeting().waiting.size() == kPlaces; }, 20s));
  for (size_t number = kPlaces; number < kPlaces + kTooMany; ++number) call.arrive(name(number));
  call.restart("cy");
  EXPECT_TRUE(call.run_until([&] { return call.state("cy") == PeerState::kConnected; }, 3s));
  call.run_for(10s);
  for (size_t number = kPlaces; number < kPlaces + kTooMany; ++number) {
    EXPECT_THAT(call.diary(name(number)).all<JoinRefused>(),
                ElementsAre(testing::Field(&JoinRefused::why, HasSubstr("lobby is full"))));
  }
  EXPECT_EQ(call.peer("ada").meeting().waiting.size(), kPlaces);
}

TEST(CrowdedLobby, IsAdmittedAllAtOnceThroughLoss) {
  constexpr size_t kCrowd = 30;
  Story call({.seed = story_seed(), .video_kbps = 0, .servers = 1, .first_invite = true});
  call.join_all({"ada", "bo", "cy"});
  ASSERT_EQ(call.await(call.order("ada", kDoor, "lobby")), Answer::kAcked);
  call.run_for(3s);
  Names crowd;
  while (crowd.size() < kCrowd) {
    crowd.push_back("guest " + std::to_string(crowd.size()));
    call.arrive(crowd.back(), {.nat = NatKind::kCone});
  }
  call.impair(crowd, {.loss = {.share = 0.1}});
  call.run_for(15s);
  const MeetingState before = call.peer("ada").meeting();
  ASSERT_EQ(before.waiting.size(), kCrowd);
  call.run_for(1min);
  EXPECT_TRUE(call.peer("ada").meeting() == before);
  for (const std::string& name : crowd) call.order("ada", kAdmit, name);
  const auto is_in = [&](const std::string& name) {
    return call.state(name) == PeerState::kConnected;
  };
  EXPECT_TRUE(call.run_until([&] { return std::ranges::all_of(crowd, is_in); }, 6s));
}

}  // namespace
}  // namespace lanternhall::story
