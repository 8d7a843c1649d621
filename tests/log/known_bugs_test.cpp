#include <gmock/gmock.h>

#include "log/call.h"

// Bugs that other Raft and lease implementations have shipped. Each test names its report.
namespace lanternhall::log_test {
namespace {

using control::Append;
using control::AppendReply;
using testing::ElementsAre;

bool carries_entries(const Datagram& sent) {
  const auto append = sent.as<Append>();
  return append && !append->entries.empty();
}

class KnownBugs : public testing::Test {
 protected:
  KnownBugs() { call.gather(7); }

  Call call;
};

// tikv/raft-rs#234
TEST_F(KnownBugs, AnOrderToTakeOverThatComesLateLosesNothing) {
  Node& host = *call.host();
  Node& heir = call.heir();
  call.hold = [](const Datagram& sent) {
    const auto append = sent.as<Append>();
    return append && append->take_over ? 2s : 0s;
  };
  host.hand_over_to(heir);
  const RequestId meanwhile = host.chat("while the order is on its way");
  EXPECT_TRUE(call.run_until([&] { return host.acked(meanwhile); }, 1500ms));
  call.run_for(4s);

  EXPECT_TRUE(call.converged());
  EXPECT_THAT(heir.chats(), ElementsAre("while the order is on its way"));
}

// etcd-io/etcd#15247 and WireGuard/wireguard-go#29
TEST_F(KnownBugs, AWokenHostKnowsThatItIsNoneAndExpelsNobody) {
  Node& sleeper = *call.host();
  const size_t events = call.judge.events();
  sleeper.pause_for(25s);
  call.run_for(25s - 1ms);
  EXPECT_TRUE(sleeper.log().view().hosting);
  EXPECT_GT(sleeper.hostless_for(), 24s);
  call.run_for(40s);

  EXPECT_TRUE(call.converged());
  EXPECT_EQ(call.judge.events(), events);
  EXPECT_EQ(call.judge.hosts(), 2U);
}

TEST(KnownBugsOfTwo, AWokenHostThatNobodyReplacedDoesNotTakeItsSleepForTheirSilence) {
  Call call;
  call.gather(2);
  call.isolate(call[0]);
  call.run_for(60ms);
  call[0].pause_for(1min);
  call[1].reaches_keeper = false;
  const control::Position council = call[0].stored().council_position();
  call.run_for(1min);
  call.heal();
  call.run_for(5s);

  EXPECT_TRUE(call.converged());
  // The only new council is the mark of the next meeting.
  EXPECT_EQ(call[0].stored().council_position(), council + 1);
  EXPECT_TRUE(call[0].stored().council() == call[0].stored().seating_at(council).council);
  // Each leaves that one and joins the next, once.
  EXPECT_EQ(call.judge.events(), 6U);
  EXPECT_EQ(std::ranges::count(call[1].told.events, true, &Applied::after_meeting), 2);
}

// canonical/raft, commit 524f735
TEST_F(KnownBugs, CopiesOfAnEarlierTermsEntryCommitNothing) {
  Node& host = *call.host();
  const Term term = host.log().term();
  call.lose(carries_entries);
  const RequestId first = host.chat(std::string(900, 'a'));
  const control::Position position = host.stored().last() + 1;
  host.chat(std::string(900, 'b'));
  call.run_for(300ms);
  // Only the host has the log to win the next term. Then only the datagram with the first message
  // gets through.
  call.lose([&](const Datagram& sent) {
    return carries_entries(sent) &&
           (sent.as<Append>()->term == term || sent.as<Append>()->previous.position >= position);
  });
  Message rebuff(Channel::kLog);
  Encoder{rebuff}(control::MessageType::kAppendReply, AppendReply{.term = term + 1},
                  control::HistoryId{0});
  host.receive(call.heir().run(), host.run().boot,
               {rebuff.written().begin(), rebuff.written().end()});
  call.run_for(2s);

  for (const Node* voter : call.voters()) EXPECT_GE(voter->stored().last(), position);
  EXPECT_FALSE(host.acked(first));
  call.heal();
  EXPECT_TRUE(call.converges());
  EXPECT_TRUE(host.acked(first));
}

// atomix/copycat#23
TEST_F(KnownBugs, ANewHostChangesNoSeatBeforeItHasCommittedAnEntry) {
  Node& dead = *call.host();
  Node& heir = call.heir();
  // The others' disks take their votes, and nothing after that.
  call.lose([&](const Datagram& sent) {
    if (&sent.from == &heir && sent.as<Append>()) call.node(sent.to.id()).disk_full = true;
    return false;
  });
  dead.kill();
  call.run_for(5s);
  EXPECT_FALSE(heir.terms_led.empty());
  EXPECT_TRUE(seat_of(heir.stored().council(), dead.id()));

  call.heal();
  for (const auto& node : call.nodes()) node->disk_full = false;
  call.run_for(2s);
  EXPECT_FALSE(seat_of(heir.stored().council(), dead.id()));
}

// etcd-io/etcd#8243
TEST(KnownBugsOfThree, AVoterThatMissedATermStillHelpsToElect) {
  Call call;
  call.gather(3);
  Node& first = *call.host();
  Node& second = call.heir();
  Node& laggard = call.node(first.log().view().succession[1]);
  call.isolate(laggard);
  first.hand_over_to(second);
  ASSERT_TRUE(call.run_until([&] { return call.host() == &second; }, 1s));
  second.kill();
  call.heal();

  EXPECT_TRUE(call.converges(2s)) << call.describe();
}

// tikv/raft-rs#571
TEST_F(KnownBugs, LateRepliesOfAVotersEarlierRunDoNotCountForItsNext) {
  Node& voter = call.heir();
  call.hold = [&](const Datagram& sent) { return &sent.from == &voter ? 3s : 0s; };
  call.host()->chat("stored by the earlier run");
  call.run_for(200ms);
  call.heal();
  voter.kill();
  voter.disk = {};
  voter.start();
  call.run_for(6s);

  EXPECT_TRUE(call.converged());
  EXPECT_EQ(voter.stored().end(), call.host()->stored().end());
}

// camunda/camunda#5360
TEST_F(KnownBugs, ADeposedHostsOwnEntryGoesThroughItsSuccessor) {
  Node& deposed = *call.host();
  Node& heir = call.heir();
  call.isolate(deposed);
  const RequestId lost_race = deposed.chat("appended by the old host");
  heir.chat("appended by the new host");
  call.run_for(1s);
  call.heal();

  EXPECT_TRUE(call.converges());
  EXPECT_TRUE(deposed.acked(lost_race));
  EXPECT_THAT(deposed.chats(), ElementsAre("appended by the new host", "appended by the old host"));
}

// hashicorp/memberlist#311
TEST_F(KnownBugs, IncarnationsRiseAcrossAWipedDisk) {
  Node& member = call.non_voter();
  for (int restarts = 0; restarts < 3; ++restarts) {
    const uint64_t before = member.log().view().incarnation;
    member.kill();
    member.disk = {};
    member.start();
    ASSERT_TRUE(call.converges());
    EXPECT_GT(member.log().view().incarnation, before);
  }
}

// livekit/client-sdk-js#561
TEST_F(KnownBugs, AMemberThatWasAwayLearnsWhoLeftMeanwhile) {
  Node& away = call.non_voter();
  Node& leaver = call.heir();
  call.isolate(away);
  leaver.input([](ControlLog& log) { log.leave(); });
  call.run_for(10s);
  EXPECT_TRUE(away.log().roster().find(leaver.id()));
  call.heal();

  EXPECT_TRUE(call.converges());
  EXPECT_FALSE(away.log().roster().find(leaver.id()));
}

// jitsi/jicofo#1143
TEST_F(KnownBugs, AMemberDroppedForItsSilenceComesBackByItself) {
  Node& away = call.heir();
  call.isolate(away);
  call.run_for(40s);
  EXPECT_FALSE(call.host()->log().roster().find(away.id()));
  call.heal();

  EXPECT_TRUE(call.converges(3s));
  EXPECT_EQ(away.told.events.back().kind, EventKind::kJoin);
  EXPECT_EQ(away.told.events.back().from, away.name());
}

// hashicorp/raft#73
TEST_F(KnownBugs, ALongConflictIsMendedInAFewRoundTrips) {
  Node& deposed = *call.host();
  Node& heir = call.heir();
  call.isolate(deposed);
  for (int number = 0; number < 100; ++number) {
    deposed.chat("never stored by others " + std::to_string(number));
    heir.chat("in its place " + std::to_string(number));
  }
  call.run_for(5s);
  int rejections = 0;
  call.lose([&](const Datagram& sent) {
    const auto reply = sent.as<AppendReply>();
    rejections += &sent.from == &deposed && reply && reply->rejected > 0;
    return false;
  });

  EXPECT_TRUE(call.converges(5s));
  EXPECT_LE(rejections, 5);
}

// eBay/NuRaft#185
TEST(KnownBugsOfThree, AVoterWithAnEmptyDiskCannotElectOneThatMissedAnEvent) {
  Call call;
  call.gather(3);
  Node& host = *call.host();
  Node& wiped = call.heir();
  Node& laggard = call.node(host.log().view().succession[1]);
  call.isolate(laggard);
  const RequestId request = host.chat("on two disks");
  ASSERT_TRUE(call.run_until([&] { return host.acked(request); }, 1s));
  call.isolate(host);
  wiped.kill();
  wiped.disk = {};
  wiped.start();
  call.run_for(20s);
  EXPECT_EQ(call.judge.hosts(), 1U);

  call.heal();
  EXPECT_TRUE(call.converges());
  EXPECT_THAT(laggard.chats(), ElementsAre("on two disks"));
}

}  // namespace
}  // namespace lanternhall::log_test
