#include "support/story.h"

namespace lanternhall::story {
namespace {

// Only ada's log has the council of four, and bo's log is too old for her vote.
TEST(UnsettledCouncil, AChangeThatNobodyHeardOfDoesNotBlockTheCommittedMajority) {
  Story call;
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

}  // namespace
}  // namespace lanternhall::story
