#include <gmock/gmock.h>

#include "log/call.h"

// What becomes of disks that cannot prove that they are the newest.
namespace lanternhall::log_test {
namespace {

using control::Lineage;
using testing::HasSubstr;

bool says(Call& call, Node& node, const std::string& text, Duration within = 10s) {
  const RequestId id = node.chat(text);
  return call.run_until([&] { return node.acked(id); }, within);
}

// The parameter is how many were in the call when the founder's disk was copied. The founder then
// went on with `keeper`, who has a line that the copy lacks.
class OldDisk : public testing::TestWithParam<size_t> {
 protected:
  void SetUp() override {
    call.gather(GetParam());
    copy = call[0].disk;
    if (GetParam() == 2) call[1].kill();
    call.run_for(2s);
    keeper = &call.add();
    call.run_for(3s);
    ASSERT_TRUE(says(call, *keeper, "first history"));
    call.run_for(1s);
    call.may_fork = true;
  }

  void restore() {
    call[0].kill();
    call[0].disk = copy;
    call[0].start();
    if (GetParam() == 2) call[1].start();
  }

  void fork() {
    call.isolate(*keeper);
    keeper->listed = false;
    restore();
    ASSERT_TRUE(says(call, call[0], "second history"));
    EXPECT_GT(call[0].told.history, keeper->told.history);
  }

  Call call;
  StoredState copy;
  Node* keeper = nullptr;
};

TEST_P(OldDisk, WaitsWhileTheRendezvousIsOutOfReach) {
  keeper->kill();
  call.rendezvous_is_up = false;
  restore();
  EXPECT_FALSE(says(call, call[0], "too soon", 1min));
  EXPECT_THAT(call[0].log().why_no_host(), HasSubstr("does not answer"));

  call.rendezvous_is_up = true;
  EXPECT_FALSE(says(call, call[0], "before the anchors have called again", 3s));
  EXPECT_TRUE(says(call, call[0], "now"));
}

TEST_P(OldDisk, WaitsWhileTheRendezvousListsSomeoneWhoIsNotHeard) {
  call.isolate(*keeper);
  restore();

  EXPECT_FALSE(says(call, call[0], "too soon", 1min));
  EXPECT_THAT(call[0].log().why_no_host(), HasSubstr("lists a member"));
}

TEST_P(OldDisk, ItsHistoryStopsOnMeetingTheFirstAndNoDiskIsTouched) {
  for (const bool restarted : {false, true}) {
    if (!restarted) fork();
    call.run_for(3s);
    const StoredState first = keeper->disk;
    const StoredState second = call[0].disk;
    if (restarted) {
      keeper->start();
      call[0].start();
    }
    call.heal();
    call.run_for(5s);

    EXPECT_THAT(call[0].told.join_refusal, HasSubstr("forked"));
    EXPECT_TRUE(keeper->running());
    EXPECT_EQ(keeper->disk.records, first.records);
    EXPECT_EQ(call[0].disk.records, second.records);
  }
}

TEST_P(OldDisk, EveryMemberOfTheLaterHistoryStops) {
  fork();
  for (int count = 0; count < 4; ++count) call.add();
  call.run_for(3s);
  const Node& door = *call.nodes().back();
  call.lose([&](const Datagram& sent) {
    return (&sent.from == keeper && &sent.to != &door) ||
           (&sent.to == keeper && &sent.from != &door);
  });
  call.run_for(30s);

  for (const auto& node : call.nodes()) EXPECT_EQ(node->running(), node.get() == keeper);
}

TEST_P(OldDisk, OfTwoHistoriesFromOneCopyTheLaterStops) {
  keeper->kill();
  fork();
  keeper = &call.add();
  ASSERT_TRUE(says(call, *keeper, "kept"));
  call.run_for(1s);
  if (GetParam() == 2) {
    call[1].kill();
    call[1].disk = {};
  }
  fork();
  call.heal();
  call.run_for(5s);

  EXPECT_FALSE(call[0].running());
  EXPECT_TRUE(keeper->running());
}

INSTANTIATE_TEST_SUITE_P(Members, OldDisk, testing::Values(1, 2));

TEST(Histories, AMemberThatMissedSeveralFollowsThemIfNothingWasLost) {
  Call call;
  call.gather(2);
  call[1].kill();
  call.run_for(2s);
  for (int restart = 0; restart < 3; ++restart) {
    call[0].start();
    call.run_for(6s);
  }
  call[1].start();

  EXPECT_TRUE(says(call, call[1], "back"));
  EXPECT_GT(call[1].told.history, 0U);
  EXPECT_EQ(call[1].told.history, call[0].told.history);
}

TEST(Histories, AnIntactDiskThatIsMerelyBehindIsNotBlamed) {
  Call call;
  call.gather(2);
  call.isolate(call[1]);
  call[0].chat("on the host's disk alone");
  call.run_for(100ms);
  call.rendezvous_is_up = false;
  for (const auto& node : call.nodes()) node->start();
  call.heal();
  call.run_for(6s);

  for (const auto& node : call.nodes()) EXPECT_FALSE(node->names_lost_disk());
}

TEST(Histories, ASoleVoterSaysThatAMemberHoldsWhatItsDiskLacks) {
  Call call;
  call.gather(1);
  const StoredState copy = call[0].disk;
  call.gather(2);
  call[1].input([](ControlLog& log) { log.leave(); });
  call.run_for(3s);
  call[0].kill();
  call[0].disk = copy;
  for (const auto& node : call.nodes()) node->start();

  EXPECT_FALSE(says(call, call[0], "too late", 1min));
  EXPECT_THAT(call[0].log().why_no_host(), HasSubstr("this state folder is old"));
}

TEST(Histories, GoOnWhereAnyMemoryOrAThirdDiskVouches) {
  Call three;
  three.gather(3);
  for (const auto& node : three.nodes()) node->start();
  Call two;
  two.gather(2);
  two[1].start();

  for (Call* call : {&three, &two}) {
    ASSERT_TRUE(says(*call, (*call)[1], "again"));
    EXPECT_EQ((*call)[1].told.history, 0U);
  }
}

TEST(Lineage, AForgottenAncestorStopsInPlaceOfTheLivingCall) {
  const Lineage first;
  Lineage latest;
  for (uint64_t id = 1; id < 100; ++id) latest = latest.forked(id, {id, id});

  EXPECT_FALSE(first.fits(latest, {1, 1}));
  EXPECT_TRUE(first.fits(latest, {}));
  EXPECT_TRUE(first.gives_way_to(latest));
  EXPECT_FALSE(latest.gives_way_to(first));
}

}  // namespace
}  // namespace lanternhall::log_test
