#include "support/story.h"

// `connected` needs more than packets that arrive: the peer is heard, and what it gets is current.
namespace lanternhall::story {
namespace {

using testing::HasSubstr;

std::string why(const Story& call, const std::string& name) {
  return call.diary(name).all<StateChanged>().back().why;
}

class UnheardGroup : public testing::TestWithParam<bool> {};

TEST_P(UnheardGroup, SaysDisconnectedWithinSixSecondsOfTheCut) {
  Story call;
  call.join_all({"ada", "bo", "cy", "di", "eli", "fay", "gus"});
  call.run_for(3s);
  call.place("fay", "ada");
  call.place("gus", GetParam() ? "fay" : "ada");
  const Names group{"fay", "gus"};
  call.partition(group, 15s, true);
  call.run_for(5800ms);

  for (const std::string& name : group) {
    EXPECT_EQ(call.state(name), PeerState::kDisconnected) << name;
  }
  EXPECT_EQ(call.state("bo"), PeerState::kConnected);
  call.heal();
  EXPECT_TRUE(call.settle());
}

INSTANTIATE_TEST_SUITE_P(OneBelowTheOther, UnheardGroup, testing::Bool());

TEST(LateEvents, AreNoConnectionThoughSomeKeepComing) {
  // From further servers, too few lines would come to fill that downlink.
  Story call({.video_kbps = 0, .rtt_cross_region_ms = 10});
  const Names writers{"bo", "cy", "di", "eli"};
  call.join("ada");
  call.join_all(writers);
  LinkKind thin = kPhone;
  thin.down_kbps = 400;
  call.join("fay", {.link = thin, .max_children = 0});
  call.run_for(3s);
  for (int line = 0; line < 250; ++line) {
    for (const std::string& name : writers) call.chat(name, std::string(900, 'x'));
  }

  std::deque<size_t> at_the_host;  // for each second
  bool said_so = false;
  for (int second = 0; second < 20; ++second, call.run_for(1s)) {
    at_the_host.push_back(call.chats("ada").size());
    if (second < 6 || call.chats("fay").size() >= at_the_host[second - 6]) continue;
    ASSERT_EQ(call.state("fay"), PeerState::kDisconnected) << second;
    said_so |= testing::Matches(HasSubstr("behind on"))(why(call, "fay"));
  }
  EXPECT_TRUE(said_so);
  EXPECT_TRUE(call.settle(60s));
}

// Delay that stands still for long passes for a new route, and is then no queue any more.
TEST(LateMedia, StaysLateWhenItsDelayHasStoodStillOnOneLeg) {
  Story call({.video_kbps = 0});
  call.join_all({"ada", "bo", "cy"});
  call.join("di", {.max_children = 0});
  call.run_for(2s);
  // The checker knows of this part, and so asks for no timely audio.
  call.impair({"di"}, {.delay_ms = 420});
  Rule* buffer = nullptr;
  for (Duration queue = 50ms; queue <= 800ms; queue += 50ms) {
    if (buffer != nullptr) buffer->end();
    buffer = &call.delay(kEverything, queue).to("di");
    call.run_for(30ms);
  }
  call.run_for(6s);

  EXPECT_FALSE(call.run_until([&] { return call.state("di") != PeerState::kDisconnected; }, 50s));
  EXPECT_THAT(why(call, "di"), HasSubstr("late"));
  call.heal();
  EXPECT_TRUE(call.settle());
}

}  // namespace
}  // namespace lanternhall::story
