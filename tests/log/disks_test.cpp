#include <gmock/gmock.h>

#include "log/call.h"

// Disks that fill up or hang, under members who go on answering.
namespace lanternhall::log_test {
namespace {

using testing::Contains;
using testing::HasSubstr;
using testing::Not;

class BadDisks : public testing::TestWithParam<bool Node::*> {
 protected:
  void spoil(Node& node, bool spoilt = true) { node.*GetParam() = spoilt; }

  Call call;
};

INSTANTIATE_TEST_SUITE_P(, BadDisks, testing::Values(&Node::disk_full, &Node::disk_hangs),
                         [](const auto& test) { return test.index == 0 ? "Full" : "Hung"; });

TEST_P(BadDisks, NobodyClaimsAHostWhileEventsAreStuck) {
  for (const size_t size : {2, 3, 5, 9}) {
    SCOPED_TRACE(size);
    Call stuck;
    stuck.gather(size);
    if (size == 2) stuck.keeper.stop();
    const std::vector<Node*> voters = stuck.voters();
    for (size_t i = voters.size() / 2; i < voters.size(); ++i) spoil(*voters[i]);
    Node& host = *stuck.host();
    const RequestId line = host.chat("anyone?");
    stuck.run_for(5500ms);
    EXPECT_FALSE(host.acked(line));
    for (const auto& node : stuck.nodes()) EXPECT_GE(node->hostless_for(), 5s) << node->name();
    if (size != 2) {
      EXPECT_THAT(host.log().trouble().why_no_host().text, HasSubstr("full or hung"));
    }

    for (const auto& node : stuck.nodes()) spoil(*node, false);
    EXPECT_TRUE(stuck.converges()) << stuck.describe();
    EXPECT_TRUE(host.acked(line));
  }
}

TEST_P(BadDisks, AHostOfTwoGoesOnWithANewcomerInPlaceOfItsCompanion) {
  call.gather(2);
  spoil(call[1]);
  const RequestId line = call[0].chat("anyone?");
  call.run_for(200ms);
  EXPECT_TRUE(call[0].acked(line));
  call.run_for(10s);
  const Node& newcomer = call.add();
  EXPECT_TRUE(call.converges()) << call.describe();
  EXPECT_THAT(newcomer.chats(), Contains("anyone?"));
}

TEST_P(BadDisks, AVoterThatCannotWriteIsReplacedAndSoIsAHost) {
  call.gather(9);
  for (Node* victim : {&call.heir(), call.host()}) {
    spoil(*victim);
    const RequestId line = victim->chat("from " + victim->name());
    call.run_for(8s);
    EXPECT_TRUE(victim->acked(line));
    EXPECT_THAT(call.voters(), Not(Contains(victim)));
  }
}

TEST(SlowDisks, ThatStillWriteCostNeitherTheHostNorASeat) {
  Call call;
  call.gather(5);
  call.quickest_write = call.slowest_write = 2s;
  for (int line = 0; line < 60; ++line) {
    call[1].chat(std::to_string(line));
    call.run_for(500ms);
    ASSERT_LT(call[4].hostless_for(), 5s);
  }
  EXPECT_TRUE(call.converges());
  EXPECT_EQ(call.judge.hosts(), 1U);
  EXPECT_EQ(call.voters().size(), 5U);
}

}  // namespace
}  // namespace lanternhall::log_test
