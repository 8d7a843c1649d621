#include <gtest/gtest-spi.h>

#include "stories/lost_calls.h"
#include "support/seeds.h"

// Calls whose council is the rendezvous servers: events outlive every member, and anyone may host.
namespace lanternhall::story {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

const Names kSeven{"ada", "bo", "cy", "di", "ed", "flo", "gus"};

TEST(KeeperCouncil, NoMemberHasASeat) {
  Story call(kept_by_servers());
  call.join_all(kSeven);
  call.run_for(5s);
  say(call, "gus", "hello");
  EXPECT_EQ(call.host(), "ada");
  for (const std::string& name : kSeven) {
    EXPECT_FALSE(call.stats(name).voter) << name;
    EXPECT_EQ(call.stats(name).council, CouncilPolicy::kServers) << name;
  }
}

TEST(KeeperCouncil, TheSurvivorOfAPairGoesOn) {
  Story call(kept_by_servers());
  call.join_all({"ada", "bo"});
  call.run_for(3s);
  say(call, "ada", "one");
  call.kill("ada", DiskFate::kEmpty);
  say(call, "bo", "two", 2s);
  call.join("cy");
  EXPECT_THAT(call.chats("cy"), ElementsAre("one", "two"));
}

TEST(KeeperCouncil, AnyOneSurvivorHosts) {
  for (const std::string& survivor : Names(kSeven.begin() + 1, kSeven.end())) {
    Story call(kept_by_servers());
    call.join_all(kSeven);
    call.run_for(5s);
    say(call, "ada", "one");
    for (const std::string& name : kSeven) {
      if (name != survivor) call.kill(name);
    }
    say(call, survivor, "two");
    EXPECT_THAT(call.chats(survivor), ElementsAre("one", "two")) << survivor;
  }
}

TEST(KeeperCouncil, TheWinnerGetsWhatOnlyTheDeadHostWasTold) {
  Story call(kept_by_servers());
  call.join_all({"ada", "bo"});
  call.run_for(3s);
  call.lose(control::MessageType::kAppend).from("ada");
  call.lose(control::MessageType::kNews).from("ada");
  say(call, "ada", "one");
  call.kill("ada", DiskFate::kEmpty);
  EXPECT_THAT(call.chats("bo"), ElementsAre());
  say(call, "bo", "two");
  EXPECT_THAT(call.chats("bo"), ElementsAre("one", "two"));
}

TEST(KeeperCouncil, WhoeverComesFirstResumesFromAnyDisk) {
  for (const DiskFate disk : {DiskFate::kIntact, DiskFate::kOld, DiskFate::kEmpty}) {
    Story call(kept_by_servers());
    call.join_all({"ada", "bo", "cy"});
    call.run_for(12s);
    say(call, "ada", "one");
    for (const char* name : {"ada", "bo", "cy"}) call.kill(name, disk);
    call.run_for(5s);
    call.restart("cy");
    say(call, "cy", "two");
    call.restart("ada");
    EXPECT_TRUE(call.settle());
    for (const char* name : {"ada", "cy"}) EXPECT_THAT(call.chats(name), ElementsAre("one", "two"));
  }
}

TEST(KeeperCouncil, AfterAPowerCutTheNewHostIsTheRootAtOnce) {
  Story call(kept_by_servers());
  call.join_all(kSeven);
  for (const std::string& name : kSeven) call.kill(name);
  call.run_for(5s);
  call.mark();
  for (const std::string& name : kSeven) call.restart(name);
  ASSERT_TRUE(call.run_until([&] { return !call.host().empty(); }, 3s));
  call.run_for(50ms);
  EXPECT_EQ(call.count(call.host(), TraceKind::kRootBegan), 1);
  EXPECT_TRUE(call.settle(1s));
}

TEST(KeeperCouncil, ANewcomerResumesAloneAndDoesNotBecomeTheModerator) {
  Story call(kept_by_servers());
  call.join_all({"ada", "bo"});
  say(call, "ada", "one");
  for (const char* name : {"ada", "bo"}) call.kill(name, DiskFate::kEmpty);
  call.arrive("cy");
  say(call, "cy", "two");
  EXPECT_EQ(call.await(call.order("cy", RequestKind::kReplaceInvite, {})), Answer::kRefused);
  call.restart("ada");
  EXPECT_TRUE(call.settle());
  EXPECT_THAT(call.chats("ada"), ElementsAre("one", "two"));
}

TEST(KeeperCouncil, NewcomersAreNotGivenAnEarlierMeetingsChatButItsMembersAre) {
  for (const char* first : {"bo", "cy"}) {
    Story call(kept_by_servers());
    call.join_all({"ada", "bo", "ed"});
    call.leave("ed");
    call.run_for(4s);
    say(call, "ada", "last week");
    for (const char* name : {"ada", "bo"}) call.kill(name);
    call.run_for(40s);
    first == std::string("bo") ? call.restart(first) : call.arrive(first);
    say(call, first, "this week");
    call.join("di");
    call.restart("ed");
    EXPECT_TRUE(call.settle());
    EXPECT_THAT(call.chats("di"), ElementsAre("this week")) << first;
    EXPECT_THAT(call.chats("ed"), ElementsAre("last week", "this week")) << first;
    if (first == std::string("cy")) {
      EXPECT_THAT(call.chats("cy"), ElementsAre("this week"));
    }
    call.run_for(4s);
    EXPECT_EQ(call.stats("di").members.size(), 3) << "those who vanished are soon dropped";
  }
}

TEST(KeeperCouncil, AMemberThatLostItsFolderGetsEveryMeetingSinceItsJoin) {
  Story call(kept_by_servers());
  call.join_all({"ada", "bo"});
  say(call, "ada", "one");
  call.kill("bo", DiskFate::kEmpty);
  call.kill("ada");
  call.run_for(40s);
  call.restart("ada");
  say(call, "ada", "two");
  call.run_for(500ms);
  call.kill("ada");
  call.restart("bo");
  say(call, "bo", "three");
  EXPECT_THAT(call.chats("bo"), ElementsAre("one", "two", "three"));
}

TEST(KeeperCouncil, AHostThatTheServersHearIsNotUnseatedByOneWhoMissesIt) {
  Story call(kept_by_servers());
  call.join_all({"ada", "bo", "cy"});
  call.run_for(3s);
  call.mark();
  call.lose(control::MessageType::kAppend).to("bo");
  call.run_for(10s);
  EXPECT_GT(call.count("bo", TraceKind::kStood), 1);
  EXPECT_EQ(call.count("", TraceKind::kElected), 0);
}

TEST(KeeperCouncil, AHostGivesWayToALargerPartThatMissesIt) {
  Story call(kept_by_servers());
  call.join_all({"ada", "bo", "cy", "di"});
  call.run_for(3s);
  call.partition({"ada"}, kForever, false, true);
  say(call, "bo", "most of us");
  const std::string winner = call.host();
  const std::string root = call.diary("bo").all<RootChanged>().back().name.value_or("");
  call.mark();
  call.run_for(20s);
  EXPECT_EQ(call.count("ada", TraceKind::kElected), 0) << "the smaller part does not take it back";
  EXPECT_EQ(call.count("", TraceKind::kElected), winner == root ? 0 : 1);
  EXPECT_EQ(call.host(), root) << "the winner hands over only to the root";
  call.heal();
  EXPECT_TRUE(call.settle());
}

TEST(KeeperCouncil, AHostThatReachesOnlyTheServersSaysInTimeThatItIsDisconnected) {
  Story call(kept_by_servers());
  call.join_all({"ada", "bo", "cy", "di"});
  call.run_for(3s);
  const std::string host = call.host();
  call.partition({host}, kForever, false, true);
  call.run_for(6s);
  EXPECT_EQ(call.state(host), PeerState::kDisconnected);
}

TEST(KeeperCouncil, AllOfTheHostsSmallerPartSayInTimeThatTheyAreDisconnected) {
  for (uint64_t seed = 1; seed <= 7; ++seed) {
    Story call(kept_by_servers(seed));
    call.join_all(kSeven);
    call.run_for(3s);
    const std::string host = call.host();
    const std::string& fellow = kSeven[host == kSeven[seed % 7] ? (seed + 1) % 7 : seed % 7];
    call.partition({host, fellow}, 8s, false, true);
    call.run_for(6s);
    EXPECT_EQ(call.state(host), PeerState::kDisconnected) << seed;
    EXPECT_EQ(call.state(fellow), PeerState::kDisconnected) << seed;
    call.run_for(2s);
    EXPECT_TRUE(call.settle(10s)) << seed;
  }
}

TEST(KeeperCouncil, TheSmallerPartStaysConnectedIfTheSplitHealsBeforeTheHostIsReplaced) {
  for (uint64_t seed = 1; seed <= 3; ++seed) {
    Story call(kept_by_servers(seed));
    call.join_all(kSeven);
    call.run_for(3s);
    const std::string host = call.host();
    const std::string& fellow = kSeven[host == kSeven[6] ? 5 : 6];
    call.partition({host, fellow}, 2500ms, false, true);
    for (int step = 0; step < 80; ++step) {
      call.run_for(100ms);
      ASSERT_NE(call.state(host), PeerState::kDisconnected) << seed;
      ASSERT_NE(call.state(fellow), PeerState::kDisconnected) << seed;
    }
  }
}

// The host hears one of them again before it has been replaced.
TEST(KeeperCouncil, ADeafHostDoesNotTellTheLargerPartThatItIsTheSmaller) {
  for_each_seed(4, [](uint64_t seed) {
    Story call(kept_by_servers(seed));
    call.join_all(kSeven);
    call.impair(kSeven, {.loss = {0.2}});
    call.run_for(3s);
    Names rest = kSeven;
    std::erase(rest, call.host());
    call.partition(rest, 5300ms, true, true);
    call.run_for(10s);
    for (const std::string& name : rest) {
      for (const StateChanged& said : call.diary(name).all<StateChanged>())
        EXPECT_THAT(said.why, testing::Not(HasSubstr("smaller part"))) << name;
    }
  });
}

// Nobody hears of the winner at first, so a rival's ballot finds it without followers.
TEST(KeeperCouncil, ANewHostDoesNotTakeALateBallotForASplitThatHasLastedSeconds) {
  for_each_seed(4, [](uint64_t seed) {
    Story call(kept_by_servers(seed));
    call.join_all(kSeven);
    call.run_for(3s);
    call.mark();
    call.kill(call.host());
    ASSERT_TRUE(call.run_until([&] { return call.count("", TraceKind::kElected) > 0; }));
    for (const std::string& name : kSeven) {
      if (call.count(name, TraceKind::kElected) > 0) call.lose(Channel::kLog).from(name);
    }
    call.run_for(2s);
    call.heal();
    call.run_for(8s);
    for (const std::string& name : kSeven) {
      for (const StateChanged& said : call.diary(name).all<StateChanged>())
        EXPECT_THAT(said.why, testing::Not(HasSubstr("smaller part"))) << name;
    }
  });
}

TEST(KeeperCouncil, TheLargerPartGetsAHostWithoutWaitingForMembersWhoAreNoDeputies) {
  for (uint64_t seed = 1; seed <= 4; ++seed) {
    Story call(kept_by_servers(seed));
    call.join_all(kSeven);
    call.run_for(3s);
    call.partition({"ada", kSeven[5], kSeven[6]}, kForever, false, true);
    say(call, "bo", "four of seven", 5500ms);
  }
}

TEST(KeeperCouncil, ARestartedServerElectsOnlyOneOfThoseWhoWaitedForIt) {
  for (uint64_t seed = 1; seed <= 4; ++seed) {
    Story call({.seed = seed, .video_kbps = 0, .council = CouncilPolicy::kServers, .servers = 1});
    call.join_all(kSeven);
    for (const std::string& name : kSeven) call.kill(name);
    call.set_rendezvous_up(false);
    call.run_for(1min);
    call.set_rendezvous_up(true);
    call.mark();
    for (const std::string& name : kSeven) call.restart(name);
    EXPECT_TRUE(call.settle(6s));
    EXPECT_EQ(call.count("", TraceKind::kElected), 1) << seed;
  }
}

TEST(KeeperCouncil, AHostGivesWayInTimeThoughItsLoneServerHasJustRestarted) {
  for (uint64_t seed = 1; seed <= 4; ++seed) {
    Story call({.seed = seed, .video_kbps = 0, .council = CouncilPolicy::kServers, .servers = 1});
    call.join_all(kSeven);
    call.run_for(3s);
    call.set_rendezvous_up(false);
    call.partition({"ada"}, kForever, false, true);
    ++call.keeper_config().custody;
    call.set_rendezvous_up(true);
    // After a reboot, the server elects nobody for 4 s.
    say(call, "bo", "six of seven", 5s);
  }
}

// The host dies as its lone server stops. Gives the time from the server's first start to the next
// host. It starts twice, a second apart.
Duration time_to_next_host(const std::function<void(Story&)>& while_stopped) {
  Story call({.video_kbps = 0, .council = CouncilPolicy::kServers, .servers = 1});
  call.join_all({"ada", "bo", "cy"});
  call.run_for(3s);
  call.set_rendezvous_up(false);
  call.kill("ada");
  while_stopped(call);
  const Time started = call.now();
  call.set_rendezvous_up(true);
  call.run_for(1s);
  call.set_rendezvous_up(false);
  call.set_rendezvous_up(true);
  say(call, "bo", "hosted");
  return call.now() - started;
}

TEST(KeeperCouncil, ALoneServerAwaitsNoReceiptsIfItsMachineHasSeenEveryWrite) {
  EXPECT_LT(time_to_next_host([](Story&) {}), 3500ms);
}

TEST(KeeperCouncil, ALoneServerAwaitsReceiptsAfterARebootHoweverOftenItStarts) {
  EXPECT_GT(time_to_next_host([](Story& call) { ++call.keeper_config().custody; }), 5s);
}

TEST(KeeperCouncil, AHostThatHearsOnlyTheServersIsReplaced) {
  Story call(kept_by_servers());
  call.join_all({"ada", "bo", "cy"});
  call.run_for(3s);
  call.partition({"bo", "cy"}, kForever, true, true);
  EXPECT_TRUE(call.run_until([&] { return call.host() != "ada"; }, 6s));
  say(call, "bo", "most of us");
  const std::string winner = call.host();
  const std::string root = call.diary("bo").all<RootChanged>().back().name.value_or("");
}

TEST(KeeperCouncil, AGuestWhomNobodyReachesGivesWayToAModeratorOrToTwoMembers) {
  for (const Names& back : {Names{"ada"}, Names{"bo", "cy"}}) {
    Story call(kept_by_servers());
    call.join_all({"ada", "bo", "cy", "di"});
    call.run_for(3s);
    for (const char* name : {"ada", "bo", "cy"}) call.kill(name);
    call.partition({"di"}, kForever, false, true);
    say(call, "di", "alone");
    for (const std::string& name : back) call.restart(name);
    EXPECT_TRUE(call.run_until([&] { return call.host() != "di"; }, 6s)) << back[0];
    say(call, back[0], "back");
    call.mark();
    call.run_for(10s);
    EXPECT_EQ(call.count("di", TraceKind::kElected), 0) << back[0];
  }
}

TEST(KeeperCouncil, TwoNewcomersOutnumberAGuestWhomNobodyReaches) {
  Story call(kept_by_servers());
  call.join_all({"ada", "di"});
  call.run_for(3s);
  call.kill("ada");
  call.partition({"di"}, kForever, false, true);
  say(call, "di", "alone");
  for (const char* name : {"bo", "cy"}) call.arrive(name);
  say(call, "bo", "hello");
  call.mark();
  call.run_for(30s);
  EXPECT_EQ(call.count("di", TraceKind::kElected), 0);
}

// Both reach the server and neither the other, whoever is at fault. A newcomer that took the call
// in the one story would take it from a guest whom everyone can reach in the other.
TEST(TwoWhoCannotMeet, CannotTellWhoseNetworkIsAtFault) {
  for (const std::string blocked : {"bo", "cy"}) {
    play_unchecked(with_a_lone_server(), [&](Story& call) {
      call.join_all({"ada", "bo"});
      call.run_for(3s);
      call.kill("ada");
      say(call, "bo", "alone", 20s);
      call.arrive("cy");
      call.partition({blocked}, kForever, false, true);
      EXPECT_EQ(call.await(call.chat("cy", "hello"), 40s), Answer::kNone);
      say(call, "bo", "still here", 1s);

      call.arrive("di");
      say(call, "di", "who is there?", 20s);
      say(call, blocked == "bo" ? "cy" : "bo", "I am");
    });
  }
}

TEST(KeeperCouncil, APausedMemberKeepsItsPlaceThoughHostAndServersRestart) {
  Story call(kept_by_servers());
  call.join_all({"ada", "bo"});
  call.run_for(3s);
  call.pause("bo", 20s);
  call.kill("ada");
  call.set_rendezvous_up(false);
  call.set_rendezvous_up(true);
  call.restart("ada");
  say(call, "ada", "back");
  call.run_for(12s);
  EXPECT_EQ(call.stats("ada").members.size(), 2);
}

TEST(KeeperCouncil, OneServerOfThreeMayDieWithTheHost) {
  for (size_t server = 0; server < 3; ++server) {
    Story call(kept_by_servers());
    call.join_all({"ada", "bo", "cy"});
    say(call, "ada", "one");
    call.set_server_up(server, false, DiskFate::kEmpty);
    call.kill("ada");
    say(call, "bo", "two", 2s);
  }
}

TEST(KeeperCouncil, MediaAndTheRootGoOnWithNoServerAndNoHost) {
  Story call(kept_by_servers());
  call.join_all({"ada", "bo", "cy", "di"});
  call.give_floor("di");
  call.run_for(5s);
  call.set_rendezvous_up(false);
  const Ticket waiting = call.chat("cy", "during");
  call.run_for(3s);
  call.kill("ada");
  call.run_for(4s);
  call.mark();
  EXPECT_EQ(call.await(waiting, 10s), Answer::kNone);
  for (const char* name : {"bo", "cy"}) {
    EXPECT_LT(call.gap(name), 300ms) << name;
    EXPECT_EQ(call.state(name), PeerState::kDisconnected) << name;
    EXPECT_THAT(last_reason(call, name), HasSubstr("rendezvous")) << name;
  }
  call.set_rendezvous_up(true);
  EXPECT_EQ(call.await(waiting, 6s), Answer::kAcked);
}

TEST(KeeperCouncil, AModeratorsOrdersBindMediaWithNoServerAndNoHost) {
  for (const RequestKind kind : {RequestKind::kMute, RequestKind::kKick}) {
    Story call(kept_by_servers());
    call.join_all({"ada", "bo", "cy", "di"});
    EXPECT_EQ(call.await(call.order("ada", RequestKind::kPromote, "bo")), Answer::kAcked);
    call.give_floor("di");
    call.run_for(3s);
    call.set_rendezvous_up(false);
    call.kill("ada");
    call.run_for(3s);
    const auto packets_in = [&](Duration length) {
      const size_t before = call.diary("cy").arrivals.size();
      call.run_for(length);
      return call.diary("cy").arrivals.size() - before;
    };
    // Past the director, which would give the floor to somebody else.
    const auto order = [&](const std::string& who) {
      call.tell(who, [&](Peer& peer, Time now) { peer.submit(now, {1000, kind, "di"}); });
      call.run_for(1s);
    };
    order("cy");
    EXPECT_GT(packets_in(1s), 0) << "a guest's order binds nobody";
    order("bo");
    EXPECT_EQ(packets_in(4s), 0);
  }
}

TEST(KeeperCouncil, TheHostStaysWhileTheServersAreSilent) {
  Story call(kept_by_servers());
  call.join_all({"ada", "bo", "cy"});
  call.run_for(3s);
  call.mark();
  call.set_rendezvous_up(false);
  const Ticket waiting = call.chat("cy", "during");
  EXPECT_EQ(call.await(waiting, 20s), Answer::kNone);
  EXPECT_EQ(call.count("ada", TraceKind::kHostEnded), 0);
  EXPECT_LT(call.gap("cy"), 300ms);
  call.set_rendezvous_up(true);
  EXPECT_EQ(call.await(waiting, 3s), Answer::kAcked);
}

TEST(KeeperCouncil, AHostHandsOverAtOnceWhenAsked) {
  Story call(kept_by_servers());
  call.join_all(kSeven);
  call.run_for(5s);
  EXPECT_EQ(call.await(call.transfer_host("ada", "gus"), 4s), Answer::kAcked);
  EXPECT_EQ(call.host(), "gus");
}

// The story itself fails if a leave without a seat takes over 3 s.
TEST(KeeperCouncil, EveryoneLeavesTogetherWithinThreeSeconds) {
  Story call({.rtt_same_region_ms = 400, .council = CouncilPolicy::kServers});
  call.join_all(kSeven);
  say(call, "bo", "bye");
  for (const std::string& name : kSeven) call.leave(name);
  call.run_for(3100ms);
  for (const std::string& name : kSeven) EXPECT_FALSE(call.is_up(name)) << name;
  call.restart("flo");
  say(call, "flo", "again", 10s);
  EXPECT_THAT(call.chats("flo"), ElementsAre("bye", "again"));
}

TEST(KeeperCouncil, AKickedGuestWhoComesFirstNeitherHostsNorReadsOn) {
  Story call(kept_by_servers());
  call.join_all({"ada", "bo"});
  call.kill("bo");
  EXPECT_EQ(call.await(call.order("ada", RequestKind::kKick, "bo")), Answer::kAcked);
  say(call, "ada", "secret");
  call.kill("ada");
  call.mark();
  call.restart("bo");
  call.run_for(6s);
  EXPECT_EQ(call.diary("bo").all<StateChanged>().back().state, PeerState::kKicked);
  EXPECT_EQ(call.count("bo", TraceKind::kElected), 0);
  EXPECT_THAT(call.chats("bo"), ElementsAre());
  call.arrive("cy");  // with the invite that followed the kick
  say(call, "cy", "hello");
}

TEST(KeeperCouncil, AKickedModeratorIsShutOutToo) {
  Story call(with_an_absent_owner(kept_by_servers()));
  call.join_all({"ada", "bo"});
  EXPECT_EQ(call.await(call.order("ada", RequestKind::kPromote, "bo")), Answer::kAcked);
  call.kill("ada");
  EXPECT_EQ(call.await(call.order("bo", RequestKind::kKick, "ada")), Answer::kAcked);
  call.kill("bo");
  call.mark();
  call.restart("ada");
  call.run_for(6s);
  EXPECT_EQ(call.diary("ada").all<StateChanged>().back().state, PeerState::kKicked);
  EXPECT_EQ(call.count("ada", TraceKind::kElected), 0);
}

TEST(KeeperCouncil, ACallWithNoWritableDiskGoesOn) {
  Story call(kept_by_servers());
  call.join_all({"ada", "bo", "cy"});
  call.run_for(3s);
  for (const char* name : {"ada", "bo", "cy"}) call.set_disk_full(name, true);
  say(call, "bo", "one");
  call.kill("ada");
  say(call, "cy", "two");
}

TEST(KeeperCouncil, AFullKeeperTakesJoinsAndKicksButNoChat) {
  Story call(kept_by_servers());
  const auto restart_servers_with = [&](const keeper::Limits& limits) {
    call.set_keeper_limits(limits);
    call.set_rendezvous_up(false);
    call.set_rendezvous_up(true);
    call.run_for(10s);
  };
  call.join_all(kSeven);
  say(call, "bo", "fits");

  restart_servers_with({.record_bytes = 1});
  for (const std::string& name : kSeven)
    EXPECT_EQ(call.await(call.chat(name, "too much")), Answer::kRefused) << name;
  call.join("hal");
  EXPECT_EQ(call.await(call.order("ada", RequestKind::kKick, "cy")), Answer::kAcked);

  restart_servers_with({});
  say(call, "bo", "fits again");
  EXPECT_THAT(call.chats("ada"), ElementsAre("fits", "fits again"));
}

TEST(KeeperCouncil, ACreatorThatRestartsBeforeAnyServerAnswersStillCreatesTheCall) {
  Story call(kept_by_servers());
  call.set_rendezvous_up(false);
  call.arrive("ada");
  call.run_for(6s);
  EXPECT_THAT(last_reason(call, "ada"), HasSubstr("rendezvous"));
  call.kill("ada");
  call.set_rendezvous_up(true);
  call.restart("ada");
  say(call, "ada", "hello");
  call.join("bo");
}

}  // namespace
}  // namespace lanternhall::story
