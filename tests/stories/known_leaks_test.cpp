#include "stories/lost_calls.h"
#include "stories/open_microphones.h"

// Open bugs by which someone gets what is not for them. Each test fails once its bug is mended.
namespace lanternhall::story {
namespace {

using enum RequestKind;
using testing::IsEmpty;

TEST(KnownIssue, AKickedPersonHearsNothingAtAMemberWhoMissedTheKick) {
  play_unchecked({.video_kbps = 0}, [](Story& call) {
    call.join_all(numbered(5));
    call.run_for(3s);
    call.partition({"m3", "m4"});
    call.run_for(1s);
    ASSERT_EQ(call.await(call.order("m0", kKick, "m4")), Answer::kAcked);
    call.run_for(10s);
    const size_t before = call.diary("m4").arrivals.size();
    OpenRooms(call, 3, 4, kVoice).run_for(10s);

    const size_t heard = call.diary("m4").arrivals.size() - before;
    EXPECT_NONFATAL_FAILURE(EXPECT_EQ(heard, 0U), "heard");
  });
}

TEST(KnownIssue, StrangersAtTheClosedDoorOfAnEmptyCallLearnNoAddressOfEachOther) {
  Story call({.video_kbps = 0, .first_invite = true});
  call.join("ada");
  ASSERT_EQ(call.await(call.order("ada", kDoor, "lobby")), Answer::kAcked);
  call.run_for(3s);
  leave_in_turn(call, {"ada"});
  call.run_for(40s);
  const Rule& there = call.watch(kEverything).from("bo").to("cy");
  const Rule& back = call.watch(kEverything).from("cy").to("bo");
  for (const char* name : {"bo", "cy"}) call.arrive(name);
  call.run_for(10s);
  for (const char* name : {"bo", "cy"}) ASSERT_EQ(call.state(name), PeerState::kWaiting) << name;

  const uint64_t datagrams = there.hits() + back.hits();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(datagrams, 0U), "datagrams");
}

TEST(KnownIssue, AMemberWhoSleptWhileTheDoorWasClosedShowsAStrangerNoAddress) {
  play_unchecked({.video_kbps = 0, .first_invite = true}, [](Story& call) {
    call.join_all({"ada", "bo", "cy"});
    call.run_for(3s);
    call.pause("cy");
    ASSERT_EQ(call.await(call.order("ada", kDoor, "lobby")), Answer::kAcked);
    call.run_for(40s);
    call.partition({"ada", "bo"}, kForever, false, true);  // so that Cy is slow to catch up
    call.wake("cy");
    const Rule& datagrams = call.watch(kEverything).from("sam").to("cy");
    call.arrive("sam");
    call.run_for(15s);
    ASSERT_THAT(call.diary("sam").all<Applied>(), IsEmpty());

    EXPECT_NONFATAL_FAILURE(EXPECT_EQ(datagrams.hits(), 0U), "datagrams");
  });
}

TEST(KnownIssue, AMemberHandsNoExpiredChatToOneWhoMissedIt) {
  play_unchecked(with_a_lone_server(), [](Story& call) {
    call.set_keeper_limits({.chat_days = 1});
    call.set_server_up(0, false);
    call.set_server_up(0, true);
    call.join_all({"ada", "bo", "cy"});
    leave_in_turn(call, {"bo", "cy"});
    say(call, "ada", "for a day");
    leave_in_turn(call, {"ada"});
    call.run_for(25h);
    // The server has erased it.
    call.restart("bo");
    ASSERT_TRUE(call.settle(20s));
    ASSERT_THAT(call.chats("bo"), IsEmpty());
    leave_in_turn(call, {"bo"});
    for (const char* name : {"ada", "cy"}) {
      call.restart(name);
      ASSERT_TRUE(call.settle(20s)) << name;
    }

    EXPECT_NONFATAL_FAILURE(EXPECT_THAT(call.chats("cy"), IsEmpty()), "for a day");
  });
}

}  // namespace
}  // namespace lanternhall::story
