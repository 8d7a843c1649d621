#include "open_microphones.h"

// The host tells every member of every order, through the uplink that also carries its voice.
namespace lanternhall::story {
namespace {

class OrderStorm : public testing::TestWithParam<CouncilPolicy> {};

TEST_P(OrderStorm, MutingEveryoneDoesNotDelayTheSpeaker) {
  const Names all = numbered(45);
  Story call({.video_kbps = 0, .rtt_same_region_ms = 36, .council = GetParam()});
  call.join_all(
      all,
      {.link = {
           .name = "line", .up_kbps = 3000, .down_kbps = 1e5, .queue_ms = 300, .delay_ms = 1}});
  call.run_for(3s);
  ASSERT_EQ(call.host(), "m0");

  call.mark();
  const std::span guests = std::span(all).subspan(1);
  std::vector<Ticket> mutes;
  for (const std::string& guest : guests) {
    mutes.push_back(call.order("m0", RequestKind::kMute, guest));
  }
  call.run_for(3s);
  for (const Ticket& mute : mutes) EXPECT_EQ(call.answer(mute), Answer::kAcked);
  for (const std::string& guest : guests) EXPECT_LT(call.gap(guest), 100ms) << guest;
  EXPECT_EQ(call.host(), "m0");
  EXPECT_TRUE(call.settle(1s));
}

INSTANTIATE_TEST_SUITE_P(Councils, OrderStorm,
                         testing::Values(CouncilPolicy::kMembers, CouncilPolicy::kServers));

}  // namespace
}  // namespace lanternhall::story
