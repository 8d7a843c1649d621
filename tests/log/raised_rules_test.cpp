#include <gmock/gmock.h>

#include "log/call.h"

namespace lanternhall::log_test {
namespace {

using control::Rules;

Rules rules_at(const Node& node) { return node.log().view().ledger->rules(); }

TEST(RaisedRules, WaitSixHoursForAMemberWhoWentSilentAndNoLonger) {
  Call call;
  call.gather(2);
  call[1].kill();
  call.run_for(1min);
  call.keeper.finalise();
  call.run_for(5h);
  EXPECT_EQ(rules_at(call[0]), Rules::kThird);
  call.run_for(61min);
  EXPECT_EQ(rules_at(call[0]), Rules::kLatest);
}

TEST(RaisedRules, DoNotWaitForASilentMemberWhoIsKnownToHaveThem) {
  Call call;
  call.gather(2);
  call[1].kill();
  call.run_for(1min);
  call.keeper.finalise();
  call.run_for(10s);
  call.gather(3);
  call[2].kill();
  call.run_for(1min);
  ASSERT_EQ(rules_at(call[0]), Rules::kThird);
  call[1].start();
  call.run_for(10s);
  EXPECT_EQ(rules_at(call[0]), Rules::kLatest);
}

}  // namespace
}  // namespace lanternhall::log_test
