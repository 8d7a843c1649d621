#include <gtest/gtest-spi.h>

#include "stories/lost_calls.h"
#include "stories/open_microphones.h"

// A member who has slept or been cut off may have missed anything, and must hand nothing out that
// the call has taken back.
namespace lanternhall::story {
namespace {

using enum RequestKind;
using testing::IsEmpty;

constexpr const char* kSecret = "pasted by mistake";

void order(Story& call, const std::string& chair, RequestKind kind, const std::string& target) {
  ASSERT_EQ(call.await(call.order(chair, kind, target)), Answer::kAcked);
}

// Cy and Di miss the deletion of a line that Bo has never had, and come back as Bo does.
void expect_no_deleted_chat(bool bo_crashes, bool they_sleep, uint32_t servers) {
  Story call({.video_kbps = 0, .council = CouncilPolicy::kServers, .servers = servers});
  call.join_all({"ada", "bo", "cy", "di"});
  bo_crashes ? call.kill("bo") : leave_in_turn(call, {"bo"});
  say(call, "ada", kSecret);
  call.run_for(2s);
  call.partition({"cy", "di"});
  if (they_sleep) {
    for (const char* name : {"cy", "di"}) call.pause(name);
  }
  order(call, "ada", kDeleteChat, "");
  call.run_for(34s);
  leave_in_turn(call, {"ada"});
  // They find each other through one server, but no host can be elected until the rest are back.
  for (size_t server = 1; server < servers; ++server) call.set_server_up(server, false);
  call.heal();
  call.restart("bo");
  call.run_for(200ms);
  for (const char* name : {"cy", "di"}) call.wake(name);
  call.run_for(they_sleep || !bo_crashes ? 8s : 1s);
  call.set_rendezvous_up(true);
  ASSERT_TRUE(call.settle(20s));
  EXPECT_THAT(call.chats("bo"), IsEmpty());
}

TEST(StaleMembers, HandOutNoChatThatWasDeletedMeanwhile) {
  for (const uint32_t servers : {1, 3}) {
    for (const int kind : {0, 1, 2, 3}) {
      SCOPED_TRACE(fmt::format("{} servers, kind {}", servers, kind));
      expect_no_deleted_chat(kind % 2 == 1, kind >= 2, servers);
    }
  }
}

TEST(StaleMembers, HandOutNoDeletedLineToOneWhoMissedItWhileTheServersAreDown) {
  for (const bool sleeps : {true, false}) {
    Story call(with_a_lone_server());
    call.join_all({"ada", "bo", "cy"});
    call.partition({"bo"});
    say(call, "ada", kSecret);
    call.run_for(1s);
    sleeps ? call.pause("cy") : call.partition({"cy"});
    order(call, "ada", kDeleteChat, "");
    call.run_for(7s);
    call.set_rendezvous_up(false);
    call.kill("ada");
    call.heal();
    call.wake("cy");
    call.run_for(10s);
    EXPECT_THAT(call.chats("bo"), IsEmpty()) << sleeps;
  }
}

TEST(StaleMembers, ANapperWithholdsALineUntilTheServersAreBackButNotTheMuteBehindIt) {
  Story call(with_a_lone_server());
  call.join_all({"ada", "bo", "cy", "di"});
  call.give_floor("cy");
  call.run_for(1s);
  call.partition({"bo", "cy", "di"}, 4s);
  say(call, "ada", "quiet, please");
  order(call, "ada", kMute, "cy");
  call.set_rendezvous_up(false);
  call.pause("ada", 8s);
  call.run_for(14s);
  EXPECT_THAT(call.chats("bo"), IsEmpty());
  const size_t heard = call.diary("bo").arrivals.size();
  call.run_for(3s);
  EXPECT_EQ(call.diary("bo").arrivals.size(), heard);
  call.set_rendezvous_up(true);
  ASSERT_TRUE(call.settle());
  EXPECT_EQ(call.chats("bo"), Names{"quiet, please"});
}

TEST(StaleMembers, HandOnAMissedLineInAnOutageOnlyWhileTheyHearEveryModerator) {
  for (const bool is_one_away : {false, true}) {
    Story call(with_a_lone_server());
    call.join_all({"ada", "bo", "cy", "di"});
    order(call, "ada", kPromote, "di");
    if (is_one_away) leave_in_turn(call, {"di"});
    call.partition({"bo"}, 9s);
    say(call, "ada", "item two");
    call.set_rendezvous_up(false);
    call.run_for(15s);
    EXPECT_EQ(call.chats("bo"), is_one_away ? Names{} : Names{"item two"});
    call.set_rendezvous_up(true);
    ASSERT_TRUE(call.settle());
    EXPECT_EQ(call.chats("bo"), Names{"item two"});
  }
}

TEST(StaleMembers, HandOnNoMissedLineInAnOutageIfTheOwnerHasYetToJoin) {
  Story call(with_an_absent_owner(with_a_lone_server()));
  call.join_all({"ada", "bo", "cy"});
  call.partition({"bo"}, 9s);
  say(call, "ada", "item two");
  call.set_rendezvous_up(false);
  call.run_for(15s);
  EXPECT_THAT(call.chats("bo"), IsEmpty());
  call.set_rendezvous_up(true);
  ASSERT_TRUE(call.settle());
  EXPECT_EQ(call.chats("bo"), Names{"item two"});
}

TEST(StaleMembers, WhoWereCutOffTogetherHandOnNoChatThatWasDeletedMeanwhile) {
  for (const bool bo_restarts : {false, true}) {
    Story call(with_a_lone_server());
    call.join_all({"ada", "bo", "cy", "di"});
    bo_restarts ? call.kill("bo") : call.partition({"bo"});
    say(call, "ada", kSecret);
    call.run_for(1s);
    call.partition({"cy", "di"});
    order(call, "ada", kDeleteChat, "");
    call.run_for(7s);
    call.kill("ada");
    call.set_server_up(0, false, DiskFate::kIntact);
    call.heal();
    if (bo_restarts) call.restart("bo");
    call.run_for(10s);
    EXPECT_THAT(call.chats("bo"), IsEmpty()) << bo_restarts;
  }
}

// Bo misses a line, and cy is away while ada, who had left, comes back to delete it.
Names chat_handed_on_after_an_absence(bool sleeps, bool deletes) {
  Story call(with_a_lone_server());
  call.join_all({"ada", "bo", "cy"});
  leave_in_turn(call, {"ada"});
  call.partition({"bo"});
  say(call, "cy", kSecret);
  sleeps ? call.pause("cy") : call.partition({"cy"});
  const Time back_at = call.now() + 15s;
  if (deletes) {
    call.restart("ada");
    say(call, "ada", "back");
    order(call, "ada", kDeleteChat, "");
  }
  call.run_for(back_at - call.now());
  call.set_rendezvous_up(false);
  if (deletes) call.kill("ada");
  call.run_for(100ms);
  call.heal();
  call.wake("cy");
  call.run_for(10s);
  Names in_outage = call.chats("bo");
  call.set_rendezvous_up(true);
  call.run_for(15s);
  if (!deletes) {
    EXPECT_EQ(call.chats("bo"), Names{kSecret});
  }
  return in_outage;
}

TEST(StaleMembers, ANapperHandsOnNoChatThatAModeratorCameBackToDelete) {
  for (const bool deletes : {true, false})
    EXPECT_THAT(chat_handed_on_after_an_absence(true, deletes), IsEmpty());
}

// To hear nobody is how a plain blip in an outage looks, and chat must go on after that.
TEST(StaleMembers, OneWhoHeardNobodyHandsOnNoChatUntilTheServersAreBack) {
  for (const bool deletes : {true, false})
    EXPECT_THAT(chat_handed_on_after_an_absence(false, deletes), IsEmpty());
}

TEST(StaleMembers, ANapperTakesNoWordFromAModeratorWhoHasLostItsFolder) {
  play_unchecked(with_a_lone_server(), [](Story& call) {
    call.join_all({"ada", "bo", "cy"});
    call.partition({"bo"});
    say(call, "ada", kSecret);
    call.run_for(1s);
    call.partition({"cy"});
    call.pause("cy");
    order(call, "ada", kDeleteChat, "");
    call.run_for(7s);
    call.set_rendezvous_up(false);
    call.kill("ada", DiskFate::kEmpty);
    call.heal();
    call.wake("cy");
    call.restart("ada");
    call.run_for(15s);
    EXPECT_THAT(call.chats("bo"), IsEmpty());
  });
}

TEST(StaleMembers, ANapperWaitsForAModeratorWhoWasMadeDuringItsNap) {
  Story call(with_a_lone_server());
  call.join_all({"ada", "bo", "cy", "di"});
  call.partition({"bo"});
  say(call, "ada", kSecret);
  call.run_for(1s);
  call.partition({"cy"});
  call.pause("cy");
  order(call, "ada", kPromote, "di");
  call.run_for(1s);
  call.partition({"ada"});
  say(call, "di", "mine now");
  order(call, "di", kDeleteChat, "");
  call.run_for(7s);
  call.set_rendezvous_up(false);
  call.kill("di");
  call.heal();
  call.wake("cy");
  call.run_for(15s);
  EXPECT_THAT(call.chats("bo"), IsEmpty());
}

TEST(StaleMembers, OneWhoMissedADeletionAndRestartsInAnOutageHearsTheCall) {
  Story call(with_a_lone_server());
  call.join_all({"ada", "bo", "cy"});
  call.run_for(3s);
  call.kill("bo");
  say(call, "ada", kSecret);
  order(call, "ada", kDeleteChat, "");
  say(call, "ada", "sorry");
  call.set_rendezvous_up(false);
  call.run_for(3s);
  const size_t before = call.diary("bo").arrivals.size();
  call.restart("bo");
  call.run_for(6s);
  EXPECT_GT(call.diary("bo").arrivals.size(), before);
  EXPECT_EQ(call.chats("bo"), Names{"sorry"});
}

TEST(StaleMembers, OneWhoRestartsInAnOutageHearsTheCallThoughALineIsWithheldFromIt) {
  Story call(with_a_lone_server());
  call.join_all({"ada", "bo", "cy", "di"});
  call.give_floor("cy");
  call.run_for(3s);
  call.kill("bo");
  say(call, "ada", kSecret);
  call.run_for(1s);
  call.set_rendezvous_up(false);
  call.kill("ada");
  call.run_for(6s);
  const size_t before = call.diary("bo").arrivals.size();
  call.restart("bo");
  call.run_for(6s);
  EXPECT_GT(call.diary("bo").arrivals.size(), before);
  EXPECT_THAT(call.chats("bo"), IsEmpty());
}

TEST(StaleMembers, HandNoExpiredChatToOneWhoMissedIt) {
  for (const CouncilPolicy council : {CouncilPolicy::kServers, CouncilPolicy::kMembers}) {
    // The checker knows nothing of the server's period.
    play_unchecked(with_a_lone_server(council), [](Story& call) {
      call.set_keeper_limits({.chat_days = 1});
      call.set_server_up(0, false);
      call.set_server_up(0, true);
      call.join_all({"ada", "bo"});
      leave_in_turn(call, {"bo"});
      for (const char* line : {"of yesterday", "of today"}) {
        say(call, "ada", line);
        leave_in_turn(call, {"ada"});
        call.run_for(13h);
        call.restart("ada");
        ASSERT_TRUE(call.settle(20s));
      }
      call.restart("bo");
      ASSERT_TRUE(call.settle(6s));
      EXPECT_EQ(call.chats("bo"), Names{"of today"});
    });
  }
}

void expect_sam_to_hear_nothing_from_before_their_switches(Story& call) {
  std::array switched_off{kNever, kNever};
  ASSERT_TRUE(call.run_until([&] {
    for (const size_t seat : {0, 1}) {
      if (!call.diary(seat == 0 ? "ada" : "bo").all<MicrophoneMuted>().empty())
        switched_off[seat] = std::min(switched_off[seat], call.now());
    }
    return std::ranges::max(switched_off) != kNever;
  }));
  ASSERT_TRUE(call.settle());
  for (const Arrival& heard : call.diary("sam").arrivals)
    ASSERT_GE(heard.stamp.captured, switched_off.at(heard.stamp.speaker));
}

TEST(StaleMembers, SleepersWhoWakeTogetherAreNotHeardInTheNextMeeting) {
  for (const Duration stranger_after : {2000ms, 2500ms, 3000ms, 3500ms, 4200ms}) {
    Story call(with_a_lone_server());
    call.join_all({"ada", "bo"});
    call.run_for(3s);
    for (const char* name : {"bo", "ada"}) call.pause(name);
    call.run_for(40s);
    for (const char* name : {"bo", "ada"}) {
      call.run_for(3s);
      call.partition({name}, 3s);
      call.wake(name);
    }
    call.run_for(stranger_after);
    call.arrive("sam");
    expect_sam_to_hear_nothing_from_before_their_switches(call);
  }
}

TEST(StaleMembers, SleepersWhoHaveTalkedOnWithNoHostAreNotHeardInTheNextMeeting) {
  for (int kind = 0; kind < 24; ++kind) {
    SCOPED_TRACE(kind);
    const bool servers_are_down = kind % 2 == 0;
    Story call({.seed = 1U + kind,
                .video_kbps = 0,
                .council = kind / 2 % 2 == 0 ? CouncilPolicy::kServers : CouncilPolicy::kMembers,
                .servers = kind / 4 % 2 == 0 ? 1U : 3U});
    const Names sleepers{"ada", "bo"};
    call.join_all(sleepers);
    call.run_for(3s);
    for (const std::string& name : sleepers) call.pause(name, 40s);
    call.run_for(38s);
    servers_are_down ? call.set_rendezvous_up(false) : call.partition(sleepers);
    call.run_for(12s);
    call.arrive("sam");
    call.run_for(kind / 8 * 4s);
    call.heal();
    call.set_rendezvous_up(true);
    expect_sam_to_hear_nothing_from_before_their_switches(call);
  }
}

TEST(StaleMembers, OneWhoRestartedOutOfReachAndThenSleptIsNotHeardInTheNextMeeting) {
  Story call(with_a_lone_server());
  call.join_all({"ada", "bo"});
  call.run_for(3s);
  call.kill("bo");
  call.restart("bo");
  call.partition({"bo"}, 10s);
  call.run_for(5s);
  call.pause("bo", 70s);
  call.kill("ada");
  call.run_for(60s);
  call.join("sam");
  ASSERT_TRUE(call.run_until([&] { return call.state("bo") == PeerState::kConnected; }, 20s));
  EXPECT_EQ(call.diary("bo").all<MicrophoneMuted>().size(), 1U);
}

size_t packets_heard_by_m4(Story& call, Duration length) {
  const size_t before = call.diary("m4").arrivals.size();
  OpenRooms(call, 3, 4, kVoice).run_for(length);
  return call.diary("m4").arrivals.size() - before;
}

TEST(StaleMembers, OneWhoSleptThroughAKickAsksTheServersBeforeItSpeaks) {
  Story call({.video_kbps = 0, .council = CouncilPolicy::kServers});
  call.join_all(numbered(5));
  call.place("m4", "m3");
  call.partition({"m3", "m4"}, kForever, false, true);
  for (const char* name : {"m3", "m4"}) call.pause(name);
  order(call, "m0", kKick, "m4");
  call.run_for(10s);
  for (const char* name : {"m3", "m4"}) call.wake(name);
  call.run_for(100ms);
  EXPECT_FALSE(call.peer("m3").may_send());
  EXPECT_EQ(packets_heard_by_m4(call, 6s), 0U);
  EXPECT_EQ(call.stats("m3").banned, Names{"m4"});
}

// Nothing reaches the two in either story, so no program of theirs can tell these apart. They must
// go on hearing each other in the one, and so they do in the other.
TEST(StaleMembers, TwoWhoAreCutOffCannotTellAKickFromAnOutage) {
  const auto heard = [](bool is_kicked) {
    size_t packets = 0;
    play_unchecked({.video_kbps = 0}, [&](Story& call) {
      call.join_all(numbered(5));
      call.run_for(3s);
      call.partition({"m3", "m4"});
      if (is_kicked) call.order("m0", kKick, "m4");
      call.run_for(10s);
      EXPECT_EQ(call.stats("m0").banned.empty(), !is_kicked);
      packets = packets_heard_by_m4(call, 4s);
    });
    return packets;
  };
  EXPECT_GT(heard(false), 190U);
  EXPECT_EQ(heard(true), heard(false));
}

TEST(StaleKeeper, TellsNoGuestOfAKickThatMembersHaveUndone) {
  for (const bool is_undone : {true, false}) {
    play_unchecked(with_a_lone_server(CouncilPolicy::kMembers), [&](Story& call) {
      const Names voters{"ada", "bo", "cy", "di", "ed"};
      call.join_all(voters);
      call.join("pest");
      call.run_for(8s);
      order(call, "ada", kKick, "pest");
      call.run_for(3s);
      call.set_rendezvous_up(false);
      if (is_undone) order(call, "ada", kUnban, "pest");
      for (const std::string& name : voters) call.kill(name);
      call.set_rendezvous_up(true);
      call.restart("pest");
      call.run_for(6s);
      EXPECT_TRUE(call.is_up("pest"));
      for (const std::string& name : voters) call.restart(name);
      call.run_for(15s);
      EXPECT_EQ(call.diary("pest").all<StateChanged>().back().state,
                is_undone ? PeerState::kConnected : PeerState::kKicked);
    });
  }
}

TEST(StaleKeeper, TellsOfAKickAtOnceAfterAnEnd) {
  Story call(with_a_lone_server(CouncilPolicy::kMembers));
  call.join_all({"ada", "bo", "cy", "pest"});
  call.run_for(4s);
  order(call, "ada", kKick, "pest");
  call.run_for(3s);
  order(call, "ada", kEnd, "");
  call.run_for(20s);
  call.restart("pest");
  EXPECT_TRUE(call.run_until([&] { return !call.is_up("pest"); }, 2s));
}

TEST(ClosedDoor, StrangersWhoComeToAnEmptyCallLearnNoAddressOfEachOther) {
  Story call({.video_kbps = 0, .first_invite = true});
  call.join("ada");
  order(call, "ada", kDoor, "lobby");
  call.run_for(3s);
  leave_in_turn(call, {"ada"});
  call.run_for(40s);
  const Rule& there = call.watch(kEverything).from("bo").to("cy");
  const Rule& back = call.watch(kEverything).from("cy").to("bo");
  for (const char* name : {"bo", "cy"}) call.arrive(name);
  call.run_for(10s);
  for (const char* name : {"bo", "cy"}) ASSERT_EQ(call.state(name), PeerState::kWaiting) << name;
  EXPECT_EQ(there.hits() + back.hits(), 0U);
}

TEST(ClosedDoor, AMemberWhoMissedItsClosingShowsAStrangerNoAddress) {
  for (const bool sleeps : {true, false}) {
    play_unchecked({.video_kbps = 0, .first_invite = true}, [&](Story& call) {
      call.join_all({"ada", "bo", "cy"});
      call.run_for(3s);
      sleeps ? call.pause("cy") : call.partition({"cy"});
      order(call, "ada", kDoor, "lobby");
      call.run_for(40s);
      call.heal();
      call.partition({"ada", "bo"}, kForever, false, true);  // so that Cy is slow to catch up
      call.wake("cy");
      const Rule& datagrams = call.watch(kEverything).from("sam").to("cy");
      call.arrive("sam");
      call.run_for(15s);
      ASSERT_THAT(call.diary("sam").all<Applied>(), IsEmpty());
      EXPECT_EQ(datagrams.hits(), 0U) << sleeps;
    });
  }
}

TEST(ClosedDoor, TheServersShowNoAddressOfAMemberWhoWasOfflineAsItClosed) {
  play_unchecked({.video_kbps = 0, .first_invite = true}, [&](Story& call) {
    call.join_all({"ada", "bo", "cy"});
    call.run_for(8s);
    call.partition({"cy"});
    order(call, "ada", kDoor, "lobby");
    call.run_for(1s);
    const Rule& datagrams = call.watch(kEverything).from("sam").to("cy");
    call.arrive("sam");
    call.run_for(5s);
    EXPECT_EQ(call.state("sam"), PeerState::kWaiting);
    EXPECT_EQ(datagrams.hits(), 0U);
  });
}

TEST(ClosedDoor, TheServersShowNoAddressOfAHostWhoWasCutOffAsTheyStoredItsClosing) {
  const Setting setting{.video_kbps = 0, .council = CouncilPolicy::kServers, .first_invite = true};
  play_unchecked(setting, [&](Story& call) {
    call.join_all({"ada"});
    call.run_for(8s);
    const auto closing = call.order("ada", kDoor, "lobby");
    call.run_for(2ms);
    call.partition({"ada"}, 6s);
    call.run_for(3s);
    const Rule& datagrams = call.watch(kEverything).from("sam").to("ada");
    call.arrive("sam");
    call.run_for(8s);
    EXPECT_EQ(call.await(closing), Answer::kAcked);
    EXPECT_EQ(call.state("sam"), PeerState::kWaiting);
    EXPECT_EQ(datagrams.hits(), 0U);
  });
}

TEST(ClosedDoor, AMemberWhoMissedItsClosingShowsNoAddressWhileNoKeeperAnswers) {
  const Setting setting{.video_kbps = 0, .council = CouncilPolicy::kServers, .first_invite = true};
  play_unchecked(setting, [&](Story& call) {
    call.join_all({"ada", "bo", "cy"});
    call.run_for(3s);
    call.partition({"cy"});
    order(call, "ada", kDoor, "lobby");
    call.run_for(27s);
    for (const char* name : {"ada", "bo"}) call.kill(name);
    for (const size_t server : {1, 2}) call.set_server_up(server, false);
    call.heal();
    call.run_for(6s);
    const Rule& datagrams = call.watch(kEverything).from("sam").to("cy");
    call.arrive("sam");
    call.run_for(10s);
    EXPECT_EQ(datagrams.hits(), 0U);
  });
}

TEST(ClosedDoor, AMemberWhoHadLeftAndComesBackToAnEmptyCallShowsNoAddress) {
  Story call({.video_kbps = 0, .council = CouncilPolicy::kServers, .first_invite = true});
  call.join_all({"ada", "bo"});
  leave_in_turn(call, {"bo"});
  order(call, "ada", kDoor, "lobby");
  leave_in_turn(call, {"ada"});
  call.run_for(40s);
  const Rule& datagrams = call.watch(kEverything).from("sam").to("bo");
  call.restart("bo");
  call.arrive("sam");
  call.run_for(10s);
  EXPECT_EQ(call.state("sam"), PeerState::kWaiting);
  EXPECT_EQ(datagrams.hits(), 0U);
}

TEST(ClosedDoor, MembersWhoClosedItOutOfTheServersReachTakeTheirAddressesBack) {
  Story call(seated_members({.video_kbps = 0, .first_invite = true}));
  const Names members{"ada", "bo", "cy", "di", "ed"};
  call.join_all(members);
  call.run_for(8s);
  call.partition(members, 8s);
  order(call, "ada", kDoor, "lobby");
  call.run_for(8500ms);
  call.arrive("sam");
  call.run_for(5s);
  EXPECT_EQ(call.state("sam"), PeerState::kWaiting);
}

}  // namespace
}  // namespace lanternhall::story
