#include "support/story.h"

namespace lanternhall::story {
namespace {

// Only ada's log has the council of four, and bo's log is too old for her vote.
TEST(UnsettledCouncil, AChangeThatNobodyHeardOfDoesNotBlockTheCommittedMajority) {
  Story call{seated_members()};
  call.join_all({"ada", "bo", "cy"});
  call.run_for(3s);
  call.join("di");
  call.run_for(1s);
  call.mark();
  call.pause("bo");
  call.run_for(100ms);
  call.chat("ada", "bo misses this");
  call.lose(control::MessageType::kAppend).from("cy").to("bo");
  call.lose(control::MessageType::kNews).to("bo").only_if([&](Reader /*body*/) {
    return call.count("", TraceKind::kElected) < 2;
  });
  call.when("ada", TraceKind::kVotersProposed, [&] {
    call.partition({"ada"}, 2s);
    call.kill("di");
  });
  call.lose(control::MessageType::kAppend).from("ada").only_if([&](Reader /*body*/) {
    return call.count("ada", TraceKind::kVotersProposed) > 0 &&
           call.count("", TraceKind::kElected) == 0;
  });
  ASSERT_TRUE(call.run_until([&] { return call.count("ada", TraceKind::kVotersProposed) > 0; }));
  call.run_for(500ms);
  call.when("cy", TraceKind::kElected, [&] { call.kill("cy"); });
  call.wake("bo");
  call.run_for(3s);

  ASSERT_TRUE(call.settle());
  EXPECT_THAT(call.chats("bo"), testing::ElementsAre("bo misses this"));
}

// The fourth must have a seat before the leaver's goes, since a council of two needs both disks.
TEST(HungDisk, ACallOfFourOutlivesItsHostsHungDiskThoughAVoterLeaves) {
  Story call(seated_members({.video_kbps = 0}));
  call.join_all({"ada", "bo", "cy", "di"});
  call.run_for(5s);
  Names guests = call.voters();
  std::erase(guests, "ada");
  ASSERT_THAT(guests, testing::SizeIs(2));
  call.hang_disk("ada");
  call.run_for(1s);
  call.leave(guests[0]);
  call.run_for(3s);
  const Answer answer = call.await(call.chat(guests[1], "anyone?"), 40s);

  EXPECT_EQ(answer, Answer::kAcked);
}

}  // namespace
}  // namespace lanternhall::story
