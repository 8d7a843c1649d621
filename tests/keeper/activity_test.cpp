#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "core/keeper/wire/channel.h"
#include "core/keeper/wire/messages.h"
#include "keeper/bed.h"

// What the first of three servers gives to the operator's webhook.
namespace lanternhall::keeper::testing {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;
using enum Activity::Kind;

const Change kJoin{
    .kind = Change::Kind::kPresence, .member = MemberId{7}, .presence = {.joined = true}};

class Webhook : public ::testing::Test {
 protected:
  void SetUp() override {
    bed.server().config().reports_activity = true;
    bed.restart();
    ASSERT_TRUE(ada.create() && ada.say("joins", {Change::admit(bo.id())}));
    ASSERT_THAT(reported_within(3s), IsEmpty());
  }

  std::vector<Activity::Kind> reported_within(Duration length) {
    std::vector<Activity::Kind> kinds;
    for (const Time end = bed.now + length; bed.now < end; bed.run_for(500ms)) {
      const ActivityBatch batch = bed.server().server()->read_activity(bed.now);
      bed.server().server()->acknowledge_activity(batch.through);
      for (const Activity& activity : batch.activities) kinds.push_back(activity.kind);
      all.insert(all.end(), batch.activities.begin(), batch.activities.end());
    }
    return kinds;
  }
  void set_cut(const Member& member, std::initializer_list<size_t> servers, bool is_cut = true) {
    for (const size_t server : servers)
      bed.set_cut(member.address, Bed::address_of(server), is_cut);
  }
  // Bo wins without the first server, which then stores one more entry of Ada's.
  void elect_bo_and_strand_a_join() {
    set_cut(ada, {1, 2});
    set_cut(bo, {0});
    ASSERT_TRUE(bo.win());
    ada.append("joins", {kJoin});
    bed.run_for(100ms);
    ada.is_up = false;
  }

  Bed bed{3};
  Member& ada = bed.add(1);
  Member& bo = bed.add(2);
  std::vector<Activity> all;
};

TEST_F(Webhook, AJoinIsReportedWithinThreeSecondsThoughAServerIsDown) {
  bed.server(2).lose_power();
  ASSERT_TRUE(ada.say("joins", {kJoin}));
  EXPECT_THAT(reported_within(3s), ElementsAre(kJoined));
}

TEST_F(Webhook, AJoinThatASlowSuccessorDropsIsNotReported) {
  elect_bo_and_strand_a_join();
  EXPECT_THAT(reported_within(5s), IsEmpty());
  bo.lead();
  ASSERT_TRUE(bo.say("leaves", {{.kind = Change::Kind::kPresence, .presence = {.left = true}}}));
  EXPECT_THAT(reported_within(30s), ElementsAre(kLeft));
}

TEST_F(Webhook, AJoinIsReportedIfTheWinnerOfAnElectionNeverWrites) {
  elect_bo_and_strand_a_join();
  bo.is_up = false;
  EXPECT_THAT(reported_within(25s), ::testing::Contains(kJoined));
  Member& heir = bed.add(1);
  ASSERT_TRUE(heir.host());
  EXPECT_THAT(heir.texts(), ElementsAre("first", "joins", "joins"));
}

// A known issue. The servers cannot tell this winner from one that will never write.
TEST_F(Webhook, AJoinThatAVerySlowSuccessorDropsIsStillReported) {
  elect_bo_and_strand_a_join();
  const std::vector<Activity::Kind> reported = reported_within(25s);
  bo.lead();
  ASSERT_TRUE(bo.say("begins"));
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(std::ranges::count(reported, kJoined), 0), "kJoined");
}

TEST_F(Webhook, EachSilenceIsToldApartAndFollowedByItsEnd) {
  for (int round = 0; round < 2; ++round) {
    set_cut(ada, {1, 2});
    EXPECT_THAT(reported_within(5s), IsEmpty());
    set_cut(ada, {0});
    EXPECT_THAT(reported_within(20s), ElementsAre(kSilent));
    bed.heal();
    EXPECT_THAT(reported_within(15s), ElementsAre(kResumed));
  }
  ASSERT_EQ(all.size(), 4);
  for (size_t at = 1; at < all.size(); ++at) {
    EXPECT_GT(all[at].heard, all[at - 1].heard);
    EXPECT_GT(all[at].time_ms, all[at - 1].time_ms);
  }
}

TEST_F(Webhook, AHostThatHearsNobodyIsSilentButStillTheHost) {
  ada.client.set_unattended(1h);
  EXPECT_THAT(reported_within(20s), ElementsAre(kSilent));
  ASSERT_TRUE(ada.say("gives an order"));
  EXPECT_THAT(reported_within(2min), IsEmpty());
  bo.client.refresh();
  bed.run_for(1s);
  EXPECT_LT(bo.client.view().host_silence, 10s);
  ada.client.set_unattended(0s);
  EXPECT_THAT(reported_within(15s), ElementsAre(kResumed));
}

TEST(UnattendedHost, HasRoomToSaySoBesideTheLongestItem) {
  constexpr uint64_t kLarge = (uint64_t{1} << 56) - 1;
  const Reign reign{kLarge, kLarge};
  const Append append{.reign = reign,
                      .previous = {UINT32_MAX},
                      .items = {{reign, Bytes(500), Bytes(kMaxItemBytes - 500)}},
                      .written = {UINT32_MAX}};
  const Request request{UINT32_MAX, 1h, append, UINT32_MAX, 100'000h, UINT8_MAX};
  EXPECT_LE(Header::kBytes + sizeof(uint64_t) + encode(request).size() + kTagBytes, kMaxBytes);
}

TEST_F(Webhook, AHostThatBeginsAnotherMeetingResumesNothing) {
  ada.is_up = false;
  reported_within(1min);
  ASSERT_TRUE(bo.host() && bo.say("begins", {Change::meeting(), Change::admit(bo.id())}));
  EXPECT_THAT(reported_within(5s), IsEmpty());
}

TEST_F(Webhook, AMarkThatEndsNoMeetingHidesNeitherItsSilenceNorItsResumption) {
  ASSERT_TRUE(ada.say("joins", {kJoin}));
  ada.is_up = false;
  ASSERT_THAT(reported_within(20s), ElementsAre(kJoined, kSilent));
  ASSERT_TRUE(bo.host() && bo.say("closes the backlog", {Change::meeting()}));
  EXPECT_THAT(reported_within(5s), ElementsAre(kResumed));
  set_cut(bo, {1, 2});  // so that the first server is the last to hear it, and the one to report
  EXPECT_THAT(reported_within(5s), IsEmpty());
  bo.is_up = false;
  EXPECT_THAT(reported_within(20s), ElementsAre(kSilent));
}

TEST_F(Webhook, AServiceThatHostsAfterTheEndIsNoMeeting) {
  ASSERT_TRUE(ada.say("ends", {{.kind = Change::Kind::kPresence, .presence = {.ended = true}}}));
  ASSERT_TRUE(ada.say("a service joins", {Change::admit(bo.id())}));
  set_cut(ada, {0, 1, 2});
  EXPECT_THAT(reported_within(20s), ElementsAre(kEnded));
  bed.heal();
  EXPECT_THAT(reported_within(20s), IsEmpty());
}

TEST_F(Webhook, ASilenceIsReportedThoughAnotherServerRestarts) {
  ada.is_up = false;
  bed.run_for(3s);
  bed.restart(1);
  EXPECT_THAT(reported_within(20s), ElementsAre(kSilent));
}

TEST_F(Webhook, ASilenceIsReportedThoughAllServersRestart) {
  reported_within(4min);  // after which a start replays none of the call's rows
  ada.is_up = false;
  for (const size_t server : {0, 1, 2}) bed.restart(server);
  EXPECT_THAT(reported_within(30s), ElementsAre(kSilent));
  ada.is_up = true;
  EXPECT_THAT(reported_within(20s), ElementsAre(kResumed));
}

TEST_F(Webhook, AHostThatHasNotFoundARestartedServerAgainIsNotSilent) {
  reported_within(4min);
  set_cut(ada, {0});
  bed.restart();
  EXPECT_THAT(reported_within(3min), IsEmpty());
  ada.is_up = false;
  EXPECT_THAT(reported_within(1min), ElementsAre(kSilent));
}

}  // namespace
}  // namespace lanternhall::keeper::testing
