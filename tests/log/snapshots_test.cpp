#include <gmock/gmock.h>

#include "log/talkative_call.h"

namespace lanternhall::log_test {
namespace {

using testing::HasSubstr;

class Snapshots : public testing::Test, public TalkativeCall {
 protected:
  void fill(size_t kilobytes) { talk(*call.host(), kilobytes); }
  size_t bytes_to_join() {
    size_t bytes = 0;
    const Node& newcomer = call.add();
    call.lose([&](const Datagram& sent) {
      if (&sent.to == &newcomer) bytes += sent.message.size();
      return false;
    });
    EXPECT_TRUE(call.run_until([&] { return newcomer.told.may_vote; }, 500ms));
    call.heal();
    return bytes;
  }
};

TEST_F(Snapshots, NeitherJoiningNorWhatARunLoadsGrowsWithTheLog) {
  call.gather(2);
  for (int round = 0; round < 3; ++round) {
    fill(700);
    EXPECT_LT(bytes_to_join(), 45'000U);
    const control::LogStore stored = call[0].stored();
    EXPECT_LT(stored.bytes_between(stored.base(), stored.last()), 300'000U);
  }
}

TEST_F(Snapshots, CarryEveryOrderAndTheCountOfEvents) {
  call.gather(5);
  call[0].request(RequestKind::kMute, "m1");
  call[0].request(RequestKind::kPromote, "m2");
  call[0].request(RequestKind::kKick, "m3");
  call[0].request(RequestKind::kReplaceInvite, {});
  fill(100);
  Node& newcomer = call.add();
  newcomer.invite_code = call[0].told.invites.back().code;
  newcomer.call_secret = call[0].told.invites.back().call_secret;
  newcomer.start();
  ASSERT_TRUE(call.converges());
  // Now that it is a member, it needs no invite, and can learn the secret from the snapshot.
  newcomer.kill();
  newcomer.disk = {};
  newcomer.call_secret = {};
  newcomer.start();
  ASSERT_TRUE(call.converges());

  EXPECT_GT(newcomer.told.events.front().index, 100U);
  EXPECT_TRUE(newcomer.log().view().silences(call[1].id()));
  EXPECT_TRUE(newcomer.log().roster().find("m2")->moderator);
  EXPECT_THAT(newcomer.told.banned, testing::ElementsAre(call[3].id()));
  EXPECT_EQ(newcomer.told.invites.back().call_secret, call[0].told.invites.back().call_secret);
}

TEST_F(Snapshots, ANewcomerSeesItsOwnJoinHoweverLateItsSnapshotComes) {
  call.gather(3);
  fill(100);
  const Node& newcomer = call.add("late");
  call.lose([](const Datagram& sent) { return sent.as<control::SnapshotPart>().has_value(); });
  fill(400);
  call.heal();

  ASSERT_TRUE(call.converges());
  EXPECT_EQ(std::ranges::count(newcomer.told.events, "late", &Applied::from), 1);
}

TEST_F(Snapshots, AMemberWhoReturnsGetsAllThatItMissedFromADiskUnderLoss) {
  call.gather(4);
  call[3].kill();
  fill(900);
  ASSERT_GT(call[0].stored().base(), call[3].stored().last());
  call.network.loss = 0.2;
  call[3].start();

  EXPECT_TRUE(call.converges());
  EXPECT_EQ(call[3].chats().size(), lines);
}

TEST_F(Snapshots, AMemberWhoReturnsIsServedByVotersWhoCameLater) {
  call.gather(2);
  leave(call[1]);
  fill(600);
  call.gather(5);
  call.run_for(5s);
  leave(call[0]);
  call[1].start();

  EXPECT_TRUE(call.converges());
  EXPECT_EQ(call[1].chats().size(), lines);
}

// Until the holder returns, this is also the story in which it never does. A member that went on in
// that one would have skipped acknowledged events in this.
TEST_F(Snapshots, AMemberWhoseEventsNobodyHasIsToldSoAndWaitsForThem) {
  call.gather(2);
  leave(call[1]);
  fill(100);
  call.lose([](const Datagram& sent) {
    const auto fetch = sent.as<control::Fetch>();
    return fetch && fetch->purpose == control::Fetch::Purpose::kBackfill;
  });
  call.gather(5);
  leave(call[0]);
  call[1].reaches_keeper = false;
  call[1].start();

  call.run_for(1min);
  EXPECT_THAT(call[1].log().trouble().why_no_host().text,
              HasSubstr("nobody in the call still has the events"));
  call.run_for(5min);
  EXPECT_THAT(call[1].chats(), testing::IsEmpty());
  EXPECT_FALSE(call[1].log().is_voter());
  fill(1);

  call[0].start();
  EXPECT_TRUE(call.converges(1min)) << call.describe();
  EXPECT_EQ(call[1].chats().size(), lines);
  EXPECT_EQ(call[1].log().trouble().awaited().text, "");
}

TEST_F(Snapshots, KeepEveryReplacedSecret) {
  call.gather(3);
  for (int count = 0; count < 100; ++count) {
    const RequestId id = call[0].request(RequestKind::kReplaceInvite, {});
    ASSERT_TRUE(call.run_until([&] { return call[0].acked(id); }, 10s));
  }
  fill(400);
  ASSERT_GT(call[1].stored().base(), 100U);
  call[1].start();
  ASSERT_TRUE(call.converges());

  size_t retired = 0;
  call[1].input([&](ControlLog& log) { retired = log.guests().secrets.retired.size(); });
  EXPECT_EQ(retired, 100);
}

TEST_F(Snapshots, AWholeCallResumesFromThem) {
  call.gather(3);
  fill(400);
  call.gather(5);
  call.run_for(3s);
  for (const auto& node : call.nodes()) node->start();
  call[4].chat("after the power cut");

  EXPECT_TRUE(call.converges(20s)) << call.describe();
  EXPECT_GT(call[0].told.events.front().index, 1U);
}

TEST_F(Snapshots, ADiskThatWasFullForLongIsWholeAgainAfterwards) {
  call.gather(7);
  Node& member = call.non_voter();
  member.disk_full = true;
  fill(600);
  member.disk_full = false;
  call.run_for(5s);
  ASSERT_EQ(member.stored().last(), call[0].stored().last());
  member.start();

  EXPECT_TRUE(call.converges());
}

TEST_F(Snapshots, OneThatIsDamagedIsRefused) {
  call.gather(1);
  fill(400);
  call[0].kill();
  call[0].disk.snapshot.bytes.pop_back();

  EXPECT_THAT([&] { call[0].start(); },
              testing::ThrowsMessage<std::runtime_error>(HasSubstr("snapshot cannot be read")));
}

}  // namespace
}  // namespace lanternhall::log_test
