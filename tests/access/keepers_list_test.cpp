#include "access/devices.h"

// The keeper's access list gives people the rights that the ledger gives them.
namespace lanternhall::access {
namespace {

using testing::IsEmpty;

TEST(KeepersList, HasAModeratorWhoWasPromotedUnseen) {
  World call;
  call.gather(3);
  ASSERT_TRUE(call[0].is_acked(call[0].request(RequestKind::kPromote, "m1")));
  call[2].leave();
  call[1].offline = true;
  Device& colleague = call.join("colleague");
  const RequestId promotion = call[1].request(RequestKind::kPromote, "colleague");
  call[1].offline = false;
  ASSERT_TRUE(call[1].is_acked(promotion));
  ASSERT_TRUE(call[0].is_acked(call[0].chat("pasted by mistake")));
  call.run_for(1s);
  ASSERT_TRUE(colleague.is_acked(colleague.request(RequestKind::kDeleteChat)));
  call.run_for(1s);
  call[2].start();
  ASSERT_TRUE(call[2].is_acked(call[2].request(RequestKind::kRaiseHand)));
  EXPECT_THAT(call[2].applied(EventKind::kChat), IsEmpty());
}

}  // namespace
}  // namespace lanternhall::access
