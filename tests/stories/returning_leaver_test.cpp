#include "support/story.h"

namespace lanternhall::story {
namespace {

// Bo comes back while it reaches nobody, and leaves again. The parameter is how long into that
// leave the others come in reach, in ms.
class AFormerMemberThatLeavesAsItReturns : public testing::TestWithParam<int> {
 protected:
  AFormerMemberThatLeavesAsItReturns() {
    call.join_all(others);
    call.join("bo");
    call.run_for(5s);
    call.leave("bo");
    call.run_for(10s);
    call.restart("bo");
    call.partition(others);
    call.run_for(1500ms);
  }

  void leave() {
    call.leave("bo");
    call.run_for(GetParam() * 1ms);
    call.heal();
    call.run_for(22s);
  }

  Story call{{.video_kbps = 0, .rtt_same_region_ms = 300}};
  const Names others{"ada", "cy", "di"};
};

TEST_P(AFormerMemberThatLeavesAsItReturns, IsNotLeftOnTheRoster) {
  leave();

  EXPECT_FALSE(call.is_up("bo"));
  EXPECT_EQ(call.stats("ada").members.size(), others.size());
}

TEST_P(AFormerMemberThatLeavesAsItReturns, IsNotLeftOnTheRosterIfItHadWrittenALine) {
  call.chat("bo", "sorry, wrong call");
  leave();

  EXPECT_FALSE(call.is_up("bo"));
  EXPECT_EQ(call.stats("ada").members.size(), others.size());
}

INSTANTIATE_TEST_SUITE_P(Milliseconds, AFormerMemberThatLeavesAsItReturns,
                         testing::Range(1500, 2500, 100));

}  // namespace
}  // namespace lanternhall::story
