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

  void meet_again(Device& device, int meetings) {
    for (int meeting = 0; meeting < meetings; ++meeting) {
      call.run_for(1min);
      device.start();
      ASSERT_TRUE(device.connects(40s));
      device.leave();
    }
  }

  void replace_the_invite() {
    ASSERT_TRUE(first.is_acked(first.request(RequestKind::kReplaceInvite)));
    get_ahead_of_the_copy();
  }

  World call{CouncilPolicy::kMembers};
  Device& first;
  Device& copy;
};

class LastWordOfABranch : public LastWord {
 protected:
  LastWordOfABranch() { call.may_fork = true; }
};

// The rerun has the same address, and takes the word's place before the copy asks again.
TEST_F(LastWord, ACopyGoesOnThoughTheRunThatStoppedForItIsRerunAtOnce) {
  copy.start();
  ASSERT_TRUE(first.stops());
  copy.offline = true;
  call.run_for(100ms);
  first.start();
  call.run_for(200ms);
  copy.offline = false;
  EXPECT_TRUE(copy.connects(40s));
}

// As a log that was set aside: its last history began in one that the true folder never knew.
TEST_F(LastWordOfABranch, ABranchThatHasJustBeenReadDoesNotStopTheTrueFolder) {
  get_ahead_of_the_copy();
  first.leave();
  for (int meeting = 0; meeting < 2; ++meeting) {
    call.run_for(1min);
    copy.start();
    ASSERT_TRUE(copy.connects(40s));
    copy.leave();
  }
  first.start();
  EXPECT_TRUE(first.connects(40s));
}

TEST_F(LastWord, ACopyFromBeforeANewInviteWaitsAfterALeave) {
  ASSERT_TRUE(first.is_acked(first.request(RequestKind::kReplaceInvite)));
  get_ahead_of_the_copy();
  first.leave();
  expect_the_copy_to_wait(60s);
}

TEST_F(LastWord, ACopyFromBeforeANewInviteWaitsForASleeperThatIsStillListed) {
  ASSERT_TRUE(first.is_acked(first.request(RequestKind::kReplaceInvite)));
  get_ahead_of_the_copy();
  first.asleep = true;
  expect_the_copy_to_wait(15s);
}

TEST_F(LastWord, ACopyFromBeforeAGuestWaitsThoughTheGuestLeftLast) {
  Device& guest = call.join("guest");
  get_ahead_of_the_copy();
  first.leave();
  guest.leave();
  expect_the_copy_to_wait(60s);
}

TEST_F(LastWord, ACopyFromBeforeAGuestWaitsThoughTheFirstLeftALargerCouncil) {
  std::vector<Device*> guests;
  for (const char* name : {"bo", "cy", "di"}) guests.push_back(&call.join(name));
  get_ahead_of_the_copy();
  first.leave();
  for (Device* guest : guests) guest->leave();
  expect_the_copy_to_wait(60s);
}

TEST_F(LastWord, ACopyFromBeforeANewInviteGoesOnWaitingAfterACrash) {
  replace_the_invite();
  first.kill();
  call.run_for(15s);
  expect_the_copy_to_wait(2min);
}

TEST_F(LastWord, ACopyFromBeforeANewInviteWaitsForASleepingCallOfThree) {
  std::vector<Device*> members{&first, &call.join("bo"), &call.join("cy")};
  replace_the_invite();
  call.run_for(1min);
  for (Device* member : members) member->asleep = true;
  expect_the_copy_to_wait(15s);
}

TEST_F(LastWord, ACopyFromBeforeANewInviteWaitsForASleepingPairThatTheOtherHosts) {
  Device& guest = call.join("bo");
  replace_the_invite();
  first.leave();
  first.start();
  ASSERT_TRUE(first.connects());
  call.run_for(1min);
  ASSERT_EQ(&call.host(), &guest);
  first.asleep = guest.asleep = true;
  expect_the_copy_to_wait(15s);
}

TEST_F(LastWord, TheTrueFolderGoesOnAfterANewInviteAndACrash) {
  replace_the_invite();
  first.kill();
  first.change_port();
  first.start();
  EXPECT_TRUE(first.connects(6s));
}

TEST_F(LastWord, AWordThatIsNotTheLastEndsNoWait) {
  replace_the_invite();
  call.run_for(5s);
  Device& second = call.copy_of(first);
  first.disk_full = true;
  second.start();
  call.run_for(2s);
  first.offline = true;
  first.disk_full = false;
  EXPECT_TRUE(first.is_acked(first.chat("its last line")));
  EXPECT_FALSE(second.connects(2min));
}

class LastWordOfALaterMeeting : public LastWord, public testing::WithParamInterface<int> {};

TEST_P(LastWordOfALaterMeeting, StopsACopyThatHadEverythingUntilThen) {
  first.leave();
  copy.disk = first.disk;
  copy.disk.mark.clear();
  meet_again(first, GetParam());
  expect_the_copy_to_wait(60s);
}

INSTANTIATE_TEST_SUITE_P(Meetings, LastWordOfALaterMeeting, testing::Values(1, 2, 5, 40));

class BranchThatMetOften : public LastWordOfABranch {
 protected:
  bool lets_the_true_folder_go_on(int meetings) {
    get_ahead_of_the_copy();
    first.leave();
    meet_again(copy, meetings);
    first.start();
    return first.connects(40s);
  }
};

TEST_F(BranchThatMetOften, DoesNotStopTheTrueFolder) { EXPECT_TRUE(lets_the_true_folder_go_on(5)); }

// Its word has no room for the history in which the two parted.
TEST_F(BranchThatMetOften, NorDoesOneThatMetTwentyTimes) {
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(lets_the_true_folder_go_on(20)), "go_on");
}

}  // namespace
}  // namespace lanternhall::access
