#include "access/devices.h"

// One sender's requests apply in its order, except that an order may pass waiting chat.
namespace lanternhall::access {
namespace {

using testing::IsEmpty;

bool has_read(const Device& device, const std::string& text) {
  return std::ranges::count(device.applied(EventKind::kChat), text, &Applied::text) > 0;
}

TEST(OwnOrder, ALineFollowsADeletionThatWasAskedBeforeTheJoin) {
  World call;
  call.gather(2);
  call[1].leave();
  call[0].leave();
  call[0].start();
  const RequestId deletion = call[0].request(RequestKind::kDeleteChat);
  ASSERT_TRUE(call[0].is_acked(call[0].chat("agenda")));
  ASSERT_TRUE(call[0].is_acked(deletion));
  call[1].start();
  ASSERT_TRUE(call[1].connects());
  EXPECT_TRUE(call.run_until([&] { return has_read(call[1], "agenda"); }));
}

TEST(OwnOrder, ALineFollowsAKickThatWaitsBehindAnUnknownName) {
  World call;
  call.gather(3);
  call[0].request(RequestKind::kMute, "absent");
  call[0].request(RequestKind::kKick, "m2");
  ASSERT_TRUE(call[0].is_acked(call[0].chat("not for the pest")));
  ASSERT_TRUE(call[2].stops());
  EXPECT_THAT(call[2].applied(EventKind::kChat), IsEmpty());
}

TEST(OwnOrder, NoOrderPassesALineThatOnlyWaitsForAnEarlierOrder) {
  for (const RequestKind last : {RequestKind::kEnd, RequestKind::kDeleteChat}) {
    World call;
    call.gather(2);
    call[0].request(RequestKind::kMute, "absent");
    const RequestId line = call[0].chat("good night");
    // A deletion would spare the line, and so is refused.
    EXPECT_EQ(call[0].is_acked(call[0].request(last)), last == RequestKind::kEnd);
    EXPECT_TRUE(last == RequestKind::kEnd ? call[0].is_acked(line, {}) : call[0].is_acked(line));
    if (last == RequestKind::kDeleteChat) EXPECT_TRUE(call[0].is_acked(call[0].request(last)));
  }
}

TEST(OwnOrder, AHandAndALineFollowMoreOrdersThanADatagramHolds) {
  World call;
  call.gather(2);
  for (int order = 0; order < 16; ++order) call[0].request(RequestKind::kLowerHand, "m1");
  call[0].request(RequestKind::kRaiseHand);
  ASSERT_TRUE(call[0].is_acked(call[0].chat("next")));
  call.run_for(1s);
  const uint64_t last_order = call[1].applied(EventKind::kHandLowered).at(15).index;
  EXPECT_GT(call[1].applied(EventKind::kHandRaised).at(0).index, last_order);
  EXPECT_GT(call[1].applied(EventKind::kChat).at(0).index, last_order);
}

}  // namespace
}  // namespace lanternhall::access
