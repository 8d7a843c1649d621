// What a run that ends leaves at the rendezvous must reach a copy of its folder.

#include <gtest/gtest-spi.h>

#include "access/devices.h"

namespace lanternhall::access {
namespace {

class LastWord : public testing::Test {
 protected:
  LastWord() : first(call.join("ada")), copy(settled_copy()) {}

  Device& settled_copy() {
    EXPECT_TRUE(first.is_acked(first.chat("before the copy")));
    call.run_for(3s);
    return call.copy_of(first);
  }

  void get_ahead_of_the_copy() {
    call.run_for(3s);
    ASSERT_TRUE(first.is_acked(first.chat("after the copy")));
  }

  void expect_the_copy_to_wait(Duration length) {
    copy.start();
    EXPECT_FALSE(copy.connects(length));
  }

  World call;
  Device& first;
  Device& copy;
};

class KnownIssueOfLastWords : public LastWord {
 protected:
  // Each test has one failure, and not one more for each index that is used again.
  KnownIssueOfLastWords() { call.may_fork = true; }
};

// The rerun has the same address, and takes the word's place before the copy asks again.
TEST_F(KnownIssueOfLastWords, ACopyGoesOnThoughTheRunThatStoppedForItIsRerunAtOnce) {
  copy.start();
  ASSERT_TRUE(first.stops());
  copy.offline = true;
  call.run_for(100ms);
  first.start();
  call.run_for(200ms);
  copy.offline = false;
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(copy.connects(40s)), "connects");
}

// As a log that was set aside: its last history began in one that the true folder never knew.
TEST_F(KnownIssueOfLastWords, ABranchThatHasJustBeenReadDoesNotStopTheTrueFolder) {
  get_ahead_of_the_copy();
  first.leave();
  for (int meeting = 0; meeting < 2; ++meeting) {
    call.run_for(1min);
    copy.start();
    ASSERT_TRUE(copy.connects(40s));
    copy.leave();
  }
  first.start();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(first.connects(40s)), "connects");
}

TEST_F(KnownIssueOfLastWords, ACopyFromBeforeANewInviteWaitsAfterALeave) {
  ASSERT_TRUE(first.is_acked(first.request(RequestKind::kReplaceInvite)));
  get_ahead_of_the_copy();
  first.leave();
  EXPECT_NONFATAL_FAILURE(expect_the_copy_to_wait(60s), "connects");
}

TEST_F(KnownIssueOfLastWords, ACopyFromBeforeANewInviteWaitsForASleeperThatIsStillListed) {
  ASSERT_TRUE(first.is_acked(first.request(RequestKind::kReplaceInvite)));
  get_ahead_of_the_copy();
  first.asleep = true;
  EXPECT_NONFATAL_FAILURE(expect_the_copy_to_wait(15s), "connects");
}

TEST_F(KnownIssueOfLastWords, ACopyFromBeforeAGuestWaitsThoughTheGuestLeftLast) {
  Device& guest = call.join("guest");
  get_ahead_of_the_copy();
  first.leave();
  guest.leave();
  EXPECT_NONFATAL_FAILURE(expect_the_copy_to_wait(60s), "connects");
}

}  // namespace
}  // namespace lanternhall::access
