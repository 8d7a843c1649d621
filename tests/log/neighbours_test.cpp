#include <gmock/gmock.h>

#include "log/call.h"

// Events and requests when the host is not reached.
namespace lanternhall::log_test {
namespace {

using testing::ElementsAre;

class Neighbours : public testing::Test {
 protected:
  Neighbours() {
    call.gather(5);
    call.gather(8);
    relay().parent = &call[0];
    middle().parent = &relay();
    leaf().parent = &middle();
  }

  Node& relay() { return call[5]; }
  Node& middle() { return call[6]; }
  Node& leaf() { return call[7]; }
  // These two reach nobody but their neighbours in the tree.
  void confine() {
    call.lose([this](const Datagram& sent) {
      const auto confined = [&](const Node& node) {
        return &node == &middle() || &node == &leaf();
      };
      return (confined(sent.from) || confined(sent.to)) && sent.from.parent != &sent.to &&
             sent.to.parent != &sent.from;
    });
  }
  bool acked_within(Duration limit, Node& author, const std::string& text) {
    const RequestId id = author.chat(text);
    return call.run_until([&] { return author.acked(id); }, limit);
  }
  bool anyone_has_left() const {
    return std::ranges::count(call[0].told.events, EventKind::kLeave, &Applied::kind) > 0;
  }

  Call call;
};

TEST_F(Neighbours, AMemberThatReachesOnlyItsParentStaysInTheCall) {
  confine();
  EXPECT_TRUE(acked_within(2s, leaf(), "at once"));
  for (int second = 0; second < 90; ++second) {
    call.run_for(1s);
    EXPECT_TRUE(leaf().knows_of_a_host_within(5s)) << second;
  }

  EXPECT_TRUE(acked_within(400ms, leaf(), "much later"));
  EXPECT_FALSE(anyone_has_left());
}

TEST_F(Neighbours, AMemberThatReachesOnlyItsParentFollowsAChangeOfHost) {
  confine();
  call.run_for(10s);
  call[0].kill();
  relay().parent = nullptr;

  EXPECT_TRUE(acked_within(6s, leaf(), "to the next host"));
  EXPECT_TRUE(call.converges(2s));
}

TEST_F(Neighbours, WhatIsPassedOnDoesNotMultiplyOnALossyPath) {
  call.network.loss = 0.2;
  for (Node* node : {&relay(), &middle(), &leaf()}) node->start();
  ASSERT_TRUE(call.converges());
  confine();
  std::map<const Node*, int> errands;
  call.hold = [&, confined = call.hold](const Datagram& sent) {
    if (sent.as<control::Errand>()) ++errands[&sent.to];
    return confined(sent);
  };

  EXPECT_TRUE(acked_within(5s, leaf(), "through two others"));
  EXPECT_LE(errands[&call[0]], errands[&middle()]);
}

TEST_F(Neighbours, AMemberThatReachesOnlyItsParentCanRestart) {
  confine();
  leaf().start();

  EXPECT_TRUE(acked_within(10s, leaf(), "back"));
}

TEST_F(Neighbours, AMemberThatTheHostDoesNotHearIsNotDropped) {
  call.lose([&](const Datagram& sent) { return &sent.from == &leaf() && &sent.to == &call[0]; });
  call.run_for(90s);

  EXPECT_TRUE(acked_within(2s, leaf(), "still here"));
  EXPECT_FALSE(anyone_has_left());
}

TEST_F(Neighbours, AParentThatCannotHearTheHostLearnsOfAKickAsFastAsMediaFlows) {
  confine();
  const RequestId kick = call[0].request(RequestKind::kKick, leaf().name());
  ASSERT_TRUE(call.run_until([&] { return call[0].acked(kick); }, 1s));
  call.run_for(100ms);

  EXPECT_THAT(middle().told.banned, ElementsAre(leaf().id()));
  EXPECT_EQ(leaf().log().join_status(), JoinStatus::kKicked);
  EXPECT_THAT(leaf().told.invites, testing::IsEmpty());
}

TEST_F(Neighbours, TwoThatCompareTheirLogsWithoutAHostEndLevelWhicheverBegins) {
  for (Node* node : {&relay(), &middle(), &leaf()}) node->parent = nullptr;
  call.lose([&](const Datagram& sent) { return &sent.to == &middle() || &sent.to == &leaf(); });
  call[0].request(RequestKind::kMute, "m1");
  call.run_for(500ms);
  for (size_t voter = 0; voter < 5; ++voter) call[voter].kill();
  call.run_for(100ms);
  call.heal();
  ASSERT_FALSE(leaf().log().view().silences(call[1].id()));

  leaf().input([&](ControlLog& log) { log.compare_with(relay().id()); });
  relay().input([&](ControlLog& log) { log.compare_with(middle().id()); });
  call.run_for(100ms);

  EXPECT_TRUE(leaf().log().view().silences(call[1].id()));
  EXPECT_TRUE(middle().log().view().silences(call[1].id()));
}

}  // namespace
}  // namespace lanternhall::log_test
