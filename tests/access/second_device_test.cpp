#include "access/devices.h"

namespace lanternhall::access {
namespace {

using testing::Contains;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::SizeIs;

const auto kNamesTheCause = HasSubstr("another process has joined the call with this identity");

Device& move_to_second_device(World& call, const Device& first) {
  Device& second = call.second_device_of(first);
  second.start();
  EXPECT_TRUE(second.connects()) << second.turned_away;
  return second;
}

void expect_in_call(World& call, Device& device) {
  call.run_for(5s);
  EXPECT_EQ(device.state(), PeerState::kConnected) << device.turned_away;
  EXPECT_TRUE(device.is_acked(device.chat("from " + device.name), 2s));
}

// The size of the call, and who moves. The first is the host, and the last of seven has no seat.
class Moving : public testing::TestWithParam<std::pair<size_t, size_t>> {};

TEST_P(Moving, EndsTheFirstDeviceWithTheCauseAndTheCallGoesOn) {
  World call;
  call.gather(GetParam().first);
  Device& first = call[GetParam().second];
  Device& second = move_to_second_device(call, first);
  EXPECT_TRUE(first.stops(1s));
  EXPECT_THAT(first.turned_away, kNamesTheCause);
  expect_in_call(call, second);
  expect_in_call(call, call.join("newcomer"));
  EXPECT_THAT(second.applied(EventKind::kLeave), IsEmpty());
}

TEST_P(Moving, UnderOtherCapitalsLeavesOneOfTheTwoInTheCall) {
  World call;
  call.gather(GetParam().first);
  Device& first = call[GetParam().second];
  Device& second = call.second_device_of(first);
  second.name[0] = static_cast<char>(std::toupper(second.name[0]));
  ASSERT_NE(second.name, first.name);
  second.start();
  call.run_for(10s);
  EXPECT_NE(first.turned_away.empty(), second.turned_away.empty());
  expect_in_call(call, first.turned_away.empty() ? first : second);
}

TEST_P(Moving, UnderAnotherNameIsRefusedAndCostsTheFirstDeviceNothing) {
  World call;
  call.gather(GetParam().first);
  Device& first = call[GetParam().second];
  const PeerStats before = first.stats();
  Device& second = call.second_device_of(first);
  second.name = "phone";
  second.start();
  EXPECT_TRUE(second.stops());
  EXPECT_THAT(second.turned_away, HasSubstr("under another name"));
  expect_in_call(call, first);
  EXPECT_EQ(first.stats().term, before.term);
  EXPECT_EQ(first.stats().generation, before.generation);
}

INSTANTIATE_TEST_SUITE_P(SecondDevice, Moving,
                         testing::Values(std::pair(2, 0), std::pair(2, 1), std::pair(3, 0),
                                         std::pair(3, 2), std::pair(7, 0), std::pair(7, 6)));

TEST(SecondDevice, DoesNotCostTheMajorityWhileAnotherVoterIsGone) {
  World call{CouncilPolicy::kMembers};
  call.gather(3);
  call[1].kill();
  Device& second = move_to_second_device(call, call[2]);
  EXPECT_TRUE(call[2].stops());
  expect_in_call(call, second);
}

void add_two_phones(World& call) {
  for (const char* name : {"one phone", "another"}) {
    Device& phone = call.add(name);
    phone.max_children = 0;
    phone.start();
    ASSERT_TRUE(phone.connects());
  }
  call.run_for(3s);
}

TEST(SecondDevice, OfAHostAmongPhonesGetsIn) {
  World call;
  call.gather(1);
  ASSERT_NO_FATAL_FAILURE(add_two_phones(call));
  Device& second = move_to_second_device(call, call[0]);
  EXPECT_TRUE(call[0].stops());
  expect_in_call(call, second);
  expect_in_call(call, call[1]);
}

TEST(SecondDevice, OfAHostThatIsAloneTakesItsPlace) {
  World call{CouncilPolicy::kMembers};
  call.gather(1);
  Device& second = call.second_device_of(call[0]);
  second.start();
  EXPECT_TRUE(call[0].stops());
  expect_in_call(call, second);
}

TEST(SecondDevice, OfTwoThatStartAtOnceExactlyOneStays) {
  for (Duration apart{}; apart <= 300ms; apart += 20ms) {
    World call;
    call.gather(3);
    Device& one = call.add("twin");
    Device& other = call.second_device_of(one);
    one.start();
    call.run_for(apart);
    other.start();
    call.run_for(10s);
    ASSERT_NE(one.running(), other.running()) << to_ms(apart);
    expect_in_call(call, one.running() ? one : other);
  }
}

// A laptop sleeps while its owner moves to another device.
class WokenLaptop : public testing::Test {
 protected:
  WokenLaptop() {
    call.gather(3);
    call[2].asleep = true;
    present = &move_to_second_device(call, call[2]);
  }

  void wake_and_expect_no_harm() {
    Device& laptop = call[2];
    call.run_for(3s);
    laptop.asleep = false;
    const RequestId line = laptop.chat("written on the laptop");
    EXPECT_TRUE(laptop.stops(5s));
    EXPECT_THAT(laptop.turned_away, kNamesTheCause);
    EXPECT_THAT(laptop.refusal(line), kNamesTheCause);
    expect_in_call(call, *present);
  }

  World call;
  Device* present = nullptr;
};

TEST_F(WokenLaptop, IsToldThatItWasReplaced) { wake_and_expect_no_harm(); }

TEST_F(WokenLaptop, IsToldSoAfterAnHour) {
  call.run_for(1h);
  wake_and_expect_no_harm();
}

TEST_F(WokenLaptop, IsNotLetInByAHostThatNeverKnewIt) {
  call.join("newcomer");
  call.run_for(2s);
  ASSERT_TRUE(call[0].is_acked(call[0].request(RequestKind::kTransferHost, "newcomer")));
  wake_and_expect_no_harm();
}

TEST_F(WokenLaptop, IsNotLetInByMembersThatHaveRestarted) {
  for (const size_t member : {0, 1}) {
    call.run_for(3s);
    call[member].start();
    ASSERT_TRUE(call[member].connects());
  }
  wake_and_expect_no_harm();
}

TEST_F(WokenLaptop, IsNotTakenForTheMemberByANewcomerThatMeetsItLast) {
  Device& laptop = call[2];
  Device& newcomer = call.join("newcomer");
  call.tap = [&](const World::Datagram& datagram) {
    return datagram.from != laptop.address() || datagram.to == newcomer.address() ||
           datagram.to == World::rendezvous();
  };
  laptop.asleep = false;
  call.run_for(10s);
  laptop.kill();
  call[0].leave();
  call[1].leave();
  expect_in_call(call, newcomer);
  expect_in_call(call, *present);
}

TEST(Newcomer, ThatSleepsBeforeItHasTheLogHasEveryLineAnswered) {
  for (Duration awake{}; awake <= 100ms; awake += 20ms) {
    World call;
    call.gather(3);
    auto chat = [&, lines = 0](int more) mutable {
      for (; more > 0; --more) {
        ASSERT_TRUE(
            call[0].is_acked(call[0].chat(std::to_string(++lines) + std::string(800, '.'))));
      }
    };
    chat(45);
    Device& guest = call.add("guest");
    guest.start();
    const RequestId first = guest.chat("hello");
    ASSERT_TRUE(call.run_until([&] { return call[0].members().size() == 4; }));
    call.run_for(awake);
    guest.asleep = true;
    chat(70);
    ASSERT_TRUE(call.run_until([&] { return call[0].members().size() == 3; }, 40s));
    guest.asleep = false;
    EXPECT_TRUE(guest.is_acked(first)) << to_ms(awake);
  }
}

TEST(Renaming, RefusedTriesDoNotPutOffTheLeaveOfACrashedRun) {
  World call;
  call.gather(4);
  Device& member = call[3];
  const Time crashed = call.now();
  member.name = "renamed";
  for (member.start(); !member.connects() && call.now() < crashed + 60s; member.start()) {
    call.run_for(4s);
  }
  EXPECT_GT(call.now() - crashed, 30s);
  EXPECT_LT(call.now() - crashed, 40s);
  EXPECT_THAT(call[0].applied(EventKind::kLeave), SizeIs(1));
}

TEST(Leader, ThatComesBackUnderAnotherNameIsRenamed) {
  World call;
  call.gather(2);
  call[0].name = "renamed";
  call[0].start();
  call[1].start();
  ASSERT_TRUE(call[0].connects(60s)) << call[0].turned_away;
  expect_in_call(call, call[1]);
  EXPECT_THAT(call[1].members(), testing::UnorderedElementsAre("renamed", "m1"));
}

TEST(Leader, ThatAsksForAKeptNameIsRefusedAndGetsInUnderItsOwn) {
  World call;
  call.gather(3);
  for (const size_t member : {0, 1, 2}) call[member].leave();
  Device& last = call[2];
  last.name = "m0";
  for (const size_t member : {2, 1, 0}) call[member].start();
  EXPECT_TRUE(last.stops(60s));
  EXPECT_THAT(last.turned_away, HasSubstr("the name is"));
  last.name = "m2";
  last.start();
  EXPECT_TRUE(last.connects(60s));
  expect_in_call(call, call[0]);
}

TEST(Leader, ThatWasDroppedInItsSleepJoinsAgain) {
  World call;
  Device& laptop = call.join("laptop");
  ASSERT_NO_FATAL_FAILURE(add_two_phones(call));
  laptop.asleep = true;
  ASSERT_TRUE(call.run_until([&] { return call[1].members().size() == 2; }, 40s));
  call.run_for(1s);
  Device& host = call.host();
  host.kill();
  laptop.asleep = false;
  call.run_for(6s);
  host.start();
  EXPECT_TRUE(laptop.is_acked(laptop.chat("what did I miss?"), 40s));
  EXPECT_THAT(laptop.members(), Contains("laptop"));
}

}  // namespace
}  // namespace lanternhall::access
