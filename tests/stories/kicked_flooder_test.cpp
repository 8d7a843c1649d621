#include "either_council.h"

namespace lanternhall::story {
namespace {

TEST(KickedFlooder, IsOutThoughTheOnlyMemberWhoCanTakeItsSeatIsFarAway) {
  Story call({.rtt_same_region_ms = 6});
  const LinkKind far{.name = "far", .up_kbps = 5e3, .down_kbps = 1e5, .delay_ms = 77};
  call.join_all({"ada", "bo", "pest"}, {.link = kFibre});
  call.join("di", {.link = far});
  call.run_for(4s);
  ASSERT_TRUE(council_is_servers_or(call, {"ada", "bo", "pest"}));
  int lines = 0;
  const auto flood_for = [&](Duration length) {
    for (const Time end = call.now() + length; call.now() < end; call.run_for(100ms)) {
      for (int line = 0; line < 10 && call.is_active("pest"); ++line)
        call.chat("pest", std::to_string(++lines) + std::string(870, 'x'));
    }
  };
  flood_for(2s);
  const Ticket kick = call.order("ada", RequestKind::kKick, "pest");
  flood_for(3s);
  EXPECT_EQ(call.answer(kick), Answer::kAcked);
}

}  // namespace
}  // namespace lanternhall::story
