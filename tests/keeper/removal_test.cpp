#include <gtest/gtest.h>

#include "keeper/bed.h"

namespace lanternhall::keeper::testing {
namespace {

class Removal : public ::testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(ada.create());
    for (int n = 0; n < 300; ++n) ada.append(std::string(500, 'x'));
    ASSERT_TRUE(ada.say("last"));
    ada.is_up = false;
    bed.run_for(3min);
  }
  Listing listing(size_t server) {
    return bed.server(server).server()->listing_after(bed.now, {}).value_or(Listing{});
  }

  Bed bed{3};
  Member& ada = bed.add(1);
};

TEST_F(Removal, ReachesEveryServerThroughRestartsAndOldDisks) {
  EXPECT_GE(listing(0).idle, 2min);
  EXPECT_EQ(listing(0).entries, ada.last());
  const Time backup = bed.now;
  bed.server(2).stop();
  bed.server(0).server()->remove(bed.now, listing(0).record);
  bed.run_for(2s);
  bed.restart(2);
  ASSERT_TRUE(bed.run_until([&] { return bed.counters().journal_bytes < 100'000; }, 2min));
  bed.restart(0);  // half way through the erasing
  bed.run_for(10s);
  bed.restart(1, backup);
  bed.run_for(2min);
  for (size_t server = 0; server < kMaxServers; ++server) {
    EXPECT_TRUE(bed.serves(server) && listing(server).is_removed);
    EXPECT_EQ(bed.counters(server).records, 0);
    EXPECT_LT(std::ranges::max(bed.server(server).rows(), {}, &Bytes::size).size(), 200);
  }
}

TEST_F(Removal, ARefilledServerKnowsHowLongACallHasBeenIdle) {
  bed.run_for(30min);
  bed.restart(0, kLongAgo);
  bed.run_for(10s);
  EXPECT_GE(listing(0).idle, 30min);
  EXPECT_LE(listing(0).idle, listing(1).idle);
}

TEST_F(Removal, IsNotForAServerThatIsCutOff) {
  EXPECT_TRUE(bed.server(0).server()->knows_what_is_idle(bed.now));
  bed.set_cut(Bed::address_of(0), Bed::address_of(1));
  bed.run_for(3s);
  EXPECT_FALSE(bed.server(0).server()->knows_what_is_idle(bed.now));
}

TEST_F(Removal, LetsNobodyWriteOrBeginTheCallAgain) {
  bed.server(0).server()->remove(bed.now, listing(0).record);
  bed.run_for(2s);
  ada.is_up = true;
  EXPECT_FALSE(ada.say("more"));
  Member& again = bed.add(1);
  EXPECT_FALSE(again.create());
  ASSERT_TRUE(again.look());
  EXPECT_EQ(again.client.view().status, AccessStatus::kRemoved);
}

TEST_F(Removal, IsVoidIfTheCallMetAgainBeforeAnotherServerHeardOfIt) {
  for (const size_t other : {1, 2}) bed.set_cut(Bed::address_of(0), Bed::address_of(other));
  bed.server(0).server()->remove(bed.now, listing(0).record);
  bed.run_for(3min);
  Member& back = bed.add(1);
  ASSERT_TRUE(back.host());
  ASSERT_TRUE(back.say("the motion is carried"));
  bed.heal();
  bed.run_for(3min);
  bed.restart(0);
  bed.run_for(10s);
  EXPECT_EQ(bed.counters(0).records, 1);
  bed.server(1).stop();
  EXPECT_TRUE(back.say("next item"));
  EXPECT_EQ(listing(0).entries, back.last());
}

TEST_F(Removal, ThatAFullDiskPutOffEndsNoLaterMeeting) {
  bed.server(0).set_disk_failing(true);
  bed.server(0).server()->remove(bed.now, listing(0).record);
  bed.run_for(3min);
  Member& back = bed.add(1);
  ASSERT_TRUE(back.host());
  ASSERT_TRUE(back.say("the motion is carried"));
  bed.server(0).set_disk_failing(false);
  bed.run_for(3min);
  EXPECT_TRUE(back.say("next item"));
  EXPECT_FALSE(listing(0).is_removed);
}

TEST_F(Removal, ThatIsWithdrawnLeavesTheCallWhole) {
  Server& server = *bed.server(0).server();
  const RecordId record = listing(0).record;
  bed.server(0).set_disk_failing(true);
  server.remove(bed.now, record);
  bed.run_for(3min);
  ASSERT_TRUE(server.withdraw_removal(bed.now, record));
  bed.server(0).set_disk_failing(false);
  bed.run_for(3min);
  bed.restart(0);
  for (size_t each = 0; each < kMaxServers; ++each) {
    EXPECT_FALSE(listing(each).is_removed);
    EXPECT_EQ(listing(each).entries, ada.last());
  }
}

TEST_F(Removal, IsConfirmedOnlyOnceTwoServersHaveIt) {
  Server& server = *bed.server(0).server();
  const RecordId record = listing(0).record;
  for (const size_t other : {1, 2}) bed.server(other).set_disk_failing(true);
  server.remove(bed.now, record);
  bed.run_for(5s);
  EXPECT_FALSE(server.is_removed_by_quorum(bed.now, record));
  bed.server(1).set_disk_failing(false);
  bed.run_for(2s);
  EXPECT_TRUE(server.is_removed_by_quorum(bed.now, record));
}

TEST_F(Removal, ErasesAbandonedBranchesToo) {
  Member& back = bed.add(1);
  ASSERT_TRUE(back.read());
  ASSERT_TRUE(back.reopen({Change::promote(back.id())}));
  back.is_up = false;
  bed.run_for(1min);
  bed.server(0).server()->remove(bed.now, listing(0).record);
  bed.run_for(3min);
  for (size_t server = 0; server < kMaxServers; ++server)
    EXPECT_LT(std::ranges::max(bed.server(server).rows(), {}, &Bytes::size).size(), 200);
}

// Nobody writes in it.
class OpenRoom : public ::testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(ada.create());
    record = server(0).listing_after(bed.now, {}).value_or(Listing{}).record;
  }
  Server& server(size_t index) { return *bed.server(index).server(); }
  std::shared_ptr<const Inquiry> ask_first_server(Duration idle) {
    auto inquiry = server(0).inquire(bed.now, {record}, idle);
    bed.run_for(3s);
    return inquiry;
  }

  Bed bed{3};
  Member& ada = bed.add(1);
  RecordId record{};
};

TEST_F(OpenRoom, IsNotIdleForLongerThanItsHostHasBeenGone) {
  bed.run_for(20min);
  ada.is_up = false;
  bed.run_for(5min + 10s);
  EXPECT_EQ(server(0).listing_of(bed.now, record).idle, 5min);
  bed.restart_after(0, 48h);
  EXPECT_GE(server(0).listing_of(bed.now, record).idle, 48h);
  EXPECT_LE(server(0).listing_of(bed.now, record).idle, 48h + 5min);
}

TEST_F(OpenRoom, IsReportedByAPartnerToWhichAMemberIsConnected) {
  bed.set_cut(ada.address, Bed::address_of(0));
  bed.restart_after(0, 48h);
  bed.run_for(10s);
  const Listing seen = server(0).listing_of(bed.now, record);
  ASSERT_TRUE(seen.idle >= 48h && !seen.is_in_use);
  bed.loss = 0.2;
  const auto inquiry = ask_first_server(24h);
  EXPECT_TRUE(inquiry->awaited.none() && inquiry->records.empty());
}

TEST_F(OpenRoom, IsReportedByAPartnerUntilItsHostHasBeenGoneForThatLong) {
  bed.set_cut(ada.address, Bed::address_of(0));
  bed.run_for(20min);
  ada.is_up = false;
  bed.run_for(5min);
  EXPECT_TRUE(ask_first_server(10min)->records.empty());
  const auto inquiry = ask_first_server(4min);
  EXPECT_TRUE(inquiry->awaited.none() && inquiry->records.size() == 1);
}

TEST_F(OpenRoom, IsNotCalledUnusedByAPartnerThatHasOnlyJustStarted) {
  bed.run_for(10s);
  bed.restart(2);
  const auto inquiry = ask_first_server(24h);
  EXPECT_TRUE(bed.serves(2) && inquiry->awaited[2] && !inquiry->awaited[1]);
  bed.run_for(5s);
  EXPECT_TRUE(inquiry->awaited.none());
}

TEST_F(OpenRoom, TheLargestInquiryFitsInADatagram) {
  bed.run_for(10s);
  std::vector<RecordId> records(Inquiry::kMostRecords, record);
  const auto inquiry = server(0).inquire(bed.now, records, Stop::kLongest);
  bed.run_for(3s);
  EXPECT_TRUE(inquiry->awaited.none() && inquiry->records.empty());
}

}  // namespace
}  // namespace lanternhall::keeper::testing
