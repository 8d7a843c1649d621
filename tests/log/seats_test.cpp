#include <gmock/gmock.h>

#include "log/call.h"

// How seats pass between members and the keeper, and what each council outlives.
namespace lanternhall::log_test {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

void kill_all(Call& call) {
  for (const auto& node : call.nodes()) node->kill();
}

bool orders(Call& call, Node& node, RequestKind kind, const std::string& target = {}) {
  const RequestId id = node.request(kind, target);
  call.run_until([&] { return node.told.answers.contains(id); }, 15s);
  return node.acked(id);
}

// The members' seats, and whether the keeper has one.
std::pair<size_t, bool> seats(Call& call) {
  call.run_for(2s);
  const control::Seating seating = call.host()->stored().seating();
  EXPECT_FALSE(seating.is_joint);
  return {seating.members(), seating.seats_keeper()};
}

TEST(Seats, FollowTheNumberOfMembersUpAndDown) {
  Call call;
  const std::array<std::pair<size_t, bool>, 5> expected{
      {{0, true}, {2, true}, {3, false}, {3, false}, {5, false}}};
  for (size_t size = 1; size <= expected.size(); ++size) {
    call.gather(size);
    EXPECT_EQ(seats(call), expected[size - 1]) << size;
  }
  for (size_t size = expected.size() - 1; size > 0; --size) {
    leave(call, call[size]);
    EXPECT_EQ(seats(call), expected[size - 1]) << size;
  }
  EXPECT_EQ(call.judge.hosts(), 1U);
}

TEST(Seats, TheGuestOfAPairOutlivesItsHost) {
  Call call;
  call.gather(2);
  call.lose([](const Datagram&) { return true; });
  ASSERT_TRUE(says(call, call[0], "only the keeper has this", 500ms));
  call[0].kill();

  ASSERT_TRUE(says(call, call[1], "alone", 2s));
  EXPECT_THAT(call[1].chats(), ElementsAre("only the keeper has this", "alone"));
}

TEST(Seats, APairChatsAndHandsOverWithNoServer) {
  Call call;
  call.gather(2);
  call.keeper.stop();
  ASSERT_TRUE(says(call, call[1], "first", 1s));
  call[0].hand_over_to(call[1]);
  call.run_for(1min);

  EXPECT_EQ(call.host(), &call[1]);
  EXPECT_TRUE(says(call, call[0], "second", 1s));
}

TEST(Seats, ThreeBecomeAPairWithNoServer) {
  for (const bool crashes : {false, true}) {
    Call call;
    call.gather(3);
    call.keeper.stop();
    crashes ? call[2].kill() : leave(call, call[2]);
    call.run_for(40s);

    EXPECT_EQ(call[0].log().roster().members().size(), 2U);
    EXPECT_EQ(seats(call), std::pair(size_t{2}, true));
    EXPECT_TRUE(says(call, call[1], "on", 1s));
  }
}

// The parameter is the number of long lines. The greater is more than a host keeps in memory.
class Outage : public testing::TestWithParam<size_t> {};

TEST_P(Outage, TheKeeperIsLaterSentAllThatItMissedAndWhoWasKicked) {
  Call call;
  call.gather(5);
  leave(call, call[4]);
  call.keeper.stop();
  ASSERT_TRUE(orders(call, call[0], RequestKind::kKick, "m3"));
  for (size_t line = 0; line < GetParam(); ++line)
    ASSERT_TRUE(says(call, call[line % 3], std::to_string(line) + std::string(800, '.')));
  call[0].hand_over_to(call[1]);
  call.run_for(5s);
  call.keeper.start();
  call.run_for(30s);
  for (const size_t gone : {0, 2, 1}) leave(call, call[gone]);
  call[3].start();
  call.run_for(5s);
  call[4].start();

  EXPECT_EQ(call[3].log().join_status(), JoinStatus::kKicked);
  ASSERT_TRUE(says(call, call[4], "next meeting")) << call.describe();
  EXPECT_EQ(call[4].chats().size(), GetParam() + 1);
}

INSTANTIATE_TEST_SUITE_P(Lines, Outage, testing::Values(3, 500));

TEST(Seats, MembersGiveAKeeperThatForgotItAllAgainWithNoPause) {
  for (const size_t size : {2, 3}) {
    for (const bool empty : {false, true}) {
      Call call;
      call.gather(size);
      const Time copied = call.now();
      ASSERT_TRUE(says(call, call[1], "forgotten"));
      call.run_for(1s);
      call.keeper.roll_back_to(empty ? kLongAgo : copied);
      for (int line = 0; line < 200; ++line)
        ASSERT_TRUE(says(call, call[1], std::to_string(line), 300ms));
      for (size_t gone = size; gone > 0; --gone) leave(call, call[gone - 1]);
      call[1].restore_folder({});
      call[1].start();

      ASSERT_TRUE(says(call, call[1], "next meeting")) << call.describe();
      EXPECT_EQ(call[1].chats().size(), 202U);
      EXPECT_EQ(call[1].told.history, 0U);
    }
  }
}

TEST(Seats, APowerCutAtAnyMomentOfAMeetingResumesUnasked) {
  for (Duration cut = 300ms; cut < 5s; cut += 15ms) {
    Call call(cut.count());
    const auto unless_cut = [&](Duration when, const std::function<void()>& step) {
      if (when < cut) call.at(Time{when}, step);
    };
    call.add();
    for (const Duration when : {400ms, 1200ms}) unless_cut(when, [&] { call.add(); });
    unless_cut(2s, [&] { call[1].start(); });
    for (const size_t gone : {0, 1})
      unless_cut(3s + 1s * gone,
                 [&, gone] { call[gone].input([](ControlLog& log) { log.leave(); }); });
    call.run_for(cut);
    kill_all(call);
    for (const auto& node : call.nodes()) node->start();

    ASSERT_TRUE(call.converges()) << to_ms(cut) << " ms\n" << call.describe();
  }
}

TEST(Seats, AnOldCopyOfALoneMembersFolderGoesOnWithEveryEvent) {
  Call call;
  call.gather(1);
  const StoredState copy = call[0].disk;
  ASSERT_TRUE(says(call, call[0], "after the copy"));
  call[0].restore_folder(copy);
  call[0].start();

  ASSERT_TRUE(says(call, call[0], "restored", 6s));
  EXPECT_THAT(call[0].chats(), ElementsAre("after the copy", "restored"));
}

// The path from the keeper to a restarted member stalls and then fails, at each datagram in turn.
// One of them completes a vote that the other member has since outbid, and then forgotten.
TEST(Seats, AnOldFolderAndALateVoteOfTheKeeperElectNobody) {
  for (int late = 1;; ++late) {
    ASSERT_LT(late, 300) << "the restarted member is never elected";
    SCOPED_TRACE(late);
    Call call;
    call.gather(2);
    const StoredState copy = call[1].disk;
    int sent = 0;
    call.keeper.hold = [&](const Node& to) {
      return &to == &call[0] && ++sent >= late ? 1500ms : 0ms;
    };
    call[1].reaches_keeper = false;
    call[0].start();
    ASSERT_TRUE(call.run_until([&] { return sent >= late; }, 1min));
    if (call[0].hosts()) break;

    call.isolate(call[0]);
    call[1].reaches_keeper = true;
    ASSERT_TRUE(says(call, call[1], "acknowledged"));
    call[1].restore_folder(copy);
    for (const auto& node : call.nodes()) node->reaches_keeper = false;
    call.heal();
    call[1].start();
    call[0].chat("later");
    call.run_for(10s);
    for (const auto& node : call.nodes()) node->reaches_keeper = true;

    ASSERT_TRUE(call.converges(30s)) << call.describe();
    ASSERT_THAT(call[0].chats(), ElementsAre("acknowledged", "later"));
  }
}

TEST(Seats, AStrangerIsNotGivenTheChatOfAnEarlierMeeting) {
  for (const bool power_cut : {false, true}) {
    Call call;
    call.gather(power_cut ? 2 : 3);
    ASSERT_TRUE(says(call, call[1], "private"));
    const control::Position line = call[0].stored().last();
    for (const auto& node : call.nodes()) power_cut ? node->kill() : leave(call, *node);
    call.run_for(1min);
    Node& stranger = call.add();
    call.run_for(10s);
    for (const size_t back : {0, 1}) call[back].start();

    ASSERT_TRUE(says(call, stranger, "hello")) << call.describe();
    call.run_for(10s);
    EXPECT_TRUE(stranger.log().is_voter());
    EXPECT_THAT(stranger.chats(), ElementsAre("hello"));
    EXPECT_GE(stranger.stored().oldest(), line);
    EXPECT_THAT(call[0].chats(), ElementsAre("private", "hello"));
  }
}

TEST(Seats, ATabHoldsNoneAndGivesWayToTwoWhoCan) {
  Call call;
  call.tabs = {0, 3};
  call.gather(2);
  EXPECT_EQ(seats(call), std::pair(size_t{0}, true));
  call.gather(4);
  call.run_for(3s);

  EXPECT_THAT(call.voters(), ElementsAre(&call[1], &call[2]));
  leave(call, *call.host());
  leave(call, call[call[1].running() ? 1 : 2]);
  EXPECT_TRUE(says(call, call[3], "among tabs"));
}

TEST(Seats, AModeratorChangesThePolicyEitherWay) {
  Call call;
  call.gather(5);
  EXPECT_FALSE(orders(call, call[1], RequestKind::kSetCouncil, "servers"));
  EXPECT_FALSE(orders(call, call[0], RequestKind::kSetCouncil, "nobody"));
  ASSERT_TRUE(orders(call, call[0], RequestKind::kSetCouncil, "servers"));
  call.run_for(1s);
  EXPECT_EQ(call[4].log().council_policy(), CouncilPolicy::kServers);
  for (size_t dead = 0; dead < 4; ++dead) call[dead].kill();
  ASSERT_TRUE(says(call, call[4], "the last one", 6s));

  for (size_t back = 0; back < 4; ++back) call[back].start();
  ASSERT_TRUE(orders(call, call[0], RequestKind::kSetCouncil, "members"));
  call.run_for(3s);
  call.keeper.stop();
  call.host()->kill();
  EXPECT_TRUE(says(call, call[1], "with no server", 6s));
}

// Three of five are gone for good.
class LostMajority : public testing::Test {
 protected:
  void SetUp() override {
    call.gather(5);
    call[0].kill();
    ASSERT_TRUE(says(call, call[1], "at the keeper"));
    call.run_for(1s);
  }

  Call call;
};

TEST_F(LostMajority, AModeratorReopensWithAllThatTheKeeperHas) {
  for (const size_t dead : {2, 3, 4}) call[dead].kill();
  call[0].start();
  EXPECT_FALSE(says(call, call[1], "waited", 1min));
  EXPECT_FALSE(orders(call, call[1], RequestKind::kReopen));

  ASSERT_TRUE(orders(call, call[0], RequestKind::kReopen, "force"));
  call[2].start();
  ASSERT_TRUE(call.converges()) << call.describe();
  for (const size_t member : {0, 1, 2}) {
    EXPECT_THAT(call[member].chats(), ElementsAre("at the keeper", "waited"));
    EXPECT_GT(call[member].told.history, 0U);
  }
}

TEST_F(LostMajority, ThoseWhoHoldMoreAreToldAndKeepTheirFolders) {
  call.may_fork = true;
  call.keeper.stop();
  ASSERT_TRUE(says(call, call[1], "among members only"));
  kill_all(call);
  call.keeper.start();
  call[0].start();
  call.run_for(10s);
  ASSERT_TRUE(orders(call, call[0], RequestKind::kReopen, "force"));
  ASSERT_TRUE(says(call, call[0], "reopened"));
  const std::vector<Bytes> records = call[1].disk.records;
  for (const size_t back : {1, 2, 3, 4}) call[back].start();
  call.run_for(10s);

  EXPECT_THAT(call[1].told.join_refusal, HasSubstr("forked"));
  EXPECT_EQ(call[1].disk.records, records);
  EXPECT_TRUE(says(call, call[0], "goes on"));
}

TEST_F(LostMajority, ACouncilThatWasOnlyCutOffStopsOnceItHearsOfTheReopening) {
  call.may_fork = true;
  for (const size_t cut : {1, 2, 3, 4}) call[cut].reaches_keeper = false;
  call.lose([&](const Datagram& sent) { return &sent.from == &call[0] || &sent.to == &call[0]; });
  ASSERT_TRUE(says(call, call[1], "among members only"));
  call[0].start();
  call.run_for(10s);
  ASSERT_TRUE(orders(call, call[0], RequestKind::kReopen, "force"));
  for (const size_t cut : {1, 2, 3, 4}) call[cut].reaches_keeper = true;
  call.run_for(20s);

  for (const size_t cut : {1, 2, 3, 4})
    EXPECT_THAT(call[cut].told.join_refusal, HasSubstr("forked"));
  EXPECT_TRUE(says(call, call[0], "goes on"));
}

// The host must first fetch the earlier meeting's last entries, and then read them from its disk.
TEST(Seats, AKeeperThatMissedAMeetingsEndCatchesUpFromAHostWhoJoinedLater) {
  Call call;
  call.gather(3);
  call.keeper.stop();
  ASSERT_TRUE(says(call, call[0], "missed by the keeper"));
  kill_all(call);
  for (const auto& node : call.nodes()) node->start();
  ASSERT_TRUE(call.converges());
  call.gather(5);
  Node& late = call[4];
  call.host()->hand_over_to(late);
  ASSERT_TRUE(call.run_until([&] { return call.host() == &late; }, 5s)) << call.describe();
  ASSERT_GT(late.stored().oldest(), 0U);

  call.quickest_write = call.slowest_write = 200ms;
  call.keeper.start();
  call.run_for(10s);
  for (size_t other = 0; other < 4; ++other) leave(call, call[other]);
  EXPECT_TRUE(says(call, late, "with only the keeper")) << call.describe();
  leave(call, late);
  call[0].start();
  EXPECT_TRUE(says(call, call[0], "next meeting")) << call.describe();
}

}  // namespace
}  // namespace lanternhall::log_test
