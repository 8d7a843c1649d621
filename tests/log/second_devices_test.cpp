#include <gmock/gmock.h>

#include "log/call.h"

// A disk stands in for a voter's seat as an intact one only if the seated run used it.
namespace lanternhall::log_test {
namespace {

using testing::Contains;

// Starts the member on another machine, and gives the disk of the one that it was on.
StoredState change_device(Node& node, StoredState disk = {}) {
  node.kill();
  std::swap(node.disk, disk);
  node.start();
  return disk;
}

class SecondDevices : public testing::Test {
 protected:
  void SetUp() override { call.gather(3); }

  // The other two go on without the first.
  void meet_without_the_host() {
    call.isolate(call[0]);
    const RequestId line = call[1].chat("minutes");
    ASSERT_TRUE(call.run_until([&] { return call[1].acked(line); }, 5s));
  }

  void expect_a_wait_until_it_is_back_with(Node& node, StoredState disk) {
    const size_t hosts = call.judge.hosts();
    call.run_for(1min);
    ASSERT_EQ(call.judge.hosts(), hosts);
    EXPECT_TRUE(call[0].names_lost_disk());

    change_device(node, std::move(disk));
    ASSERT_TRUE(call.converges()) << call.describe();
    EXPECT_THAT(call[0].chats(), Contains("minutes"));
  }

  Call call;
};

TEST_F(SecondDevices, ThatHaveCopiedAStaleLogAreNoIntactDisksInThisRunOrTheNext) {
  call[0].pause_for(10s);
  meet_without_the_host();
  call[1].kill();
  call[2].kill();
  call.run_for(7s);
  change_device(call[1]);
  const StoredState laptop = change_device(call[2]);
  call.heal();
  call.run_for(20s);
  ASSERT_GT(call[1].stored().last(), 0U);
  ASSERT_GT(call[2].stored().last(), 0U);
  for (const auto& node : call.nodes()) node->start();

  expect_a_wait_until_it_is_back_with(call[2], laptop);
}

TEST_F(SecondDevices, AFirstDeviceIsOldOnceItsOwnerHasVotedFromASecond) {
  const StoredState first_laptop = change_device(call[1]);
  call.run_for(5s);
  meet_without_the_host();
  call[0].start();
  change_device(call[1], first_laptop);
  const StoredState second_laptop = change_device(call[2]);
  call.heal();

  expect_a_wait_until_it_is_back_with(call[2], second_laptop);
}

TEST_F(SecondDevices, CountInFullOnceTheyHaveHadASeat) {
  for (size_t member = 1; member < 3; ++member) {
    change_device(call[member]);
    call.run_for(5s);
  }
  for (int restarts = 0; restarts < 20; ++restarts) {
    call[0].kill();
    call[1].start();
    call[2].start();
    call.run_for(5s);
  }
  change_device(call[0]);

  EXPECT_TRUE(call.converges()) << call.describe();
}

}  // namespace
}  // namespace lanternhall::log_test
