#include "stories/kept_calls.h"

// Members on thin lines who must read much that they missed from the keeper.
namespace lanternhall::story {
namespace {

class SlowReading : public testing::TestWithParam<CouncilPolicy> {
 protected:
  void miss_a_long_chat(const Names& guests, double down_kbps) {
    call.join("ada", {.link = kFibre});
    call.join_all(guests, {.link = {.name = "thin", .up_kbps = 2000, .down_kbps = down_kbps}});
    for (const std::string& guest : guests) {
      call.leave(guest);
      call.run_for(4s);
      call.count_as_cut_off(guest, true);  // its line cannot bring those events within 6 s
    }
    Ticket last;
    for (int line = 0; line < kLines; ++line)
      last = call.chat("ada", std::to_string(line) + std::string(890, '.'));
    ASSERT_EQ(call.await(last, 60s), Answer::kAcked);
    call.leave("ada");
    call.run_for(40s);
  }

  static constexpr int kLines = 1000;
  Story call{{.video_kbps = 0, .council = GetParam(), .servers = 1}};
};

TEST_P(SlowReading, TwoWhoComeFirstDoNotOutbidEachOtherForEver) {
  miss_a_long_chat({"bo", "cy"}, 2000);
  call.restart("bo");
  call.run_for(2s);
  call.restart("cy");

  ASSERT_TRUE(call.settle(20s));
  EXPECT_EQ(call.chats("bo").size(), kLines);
  EXPECT_EQ(call.chats("cy").size(), kLines);
}

TEST_P(SlowReading, GoesOnForAsLongAsItTakesAndNobodyIsToldToGiveUp) {
  miss_a_long_chat({"bo"}, 250);
  call.join("cy");
  call.restart("bo");
  call.run_for(120s);

  EXPECT_EQ(call.chats("bo").size(), kLines);
  for (const StateChanged& change : call.diary("bo").all<StateChanged>())
    EXPECT_THAT(change.why, testing::Not(testing::HasSubstr("delete")));
}

INSTANTIATE_TEST_SUITE_P(Each, SlowReading,
                         testing::Values(CouncilPolicy::kServers, CouncilPolicy::kMembers));

}  // namespace
}  // namespace lanternhall::story
