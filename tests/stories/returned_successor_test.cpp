// A member that has just left and come back is asked to host.

#include "support/story.h"

namespace lanternhall::story {
namespace {

int refusals_as_leaving(double loss) {
  int refusals = 0;
  for (uint64_t seed = 1; seed <= 20; ++seed) {
    Story call({.seed = seed, .video_kbps = 0, .rtt_same_region_ms = 100, .fsync_ms = 1});
    call.join_all({"ada", "bo", "cy", "di", "eli"});
    call.run_for(2s + seed * 50ms);
    call.impair({"eli"}, {.loss = {loss}}, 1s);
    call.leave("eli");
    EXPECT_TRUE(call.run_until([&] { return !call.is_up("eli"); }));
    call.restart("eli");
    EXPECT_TRUE(call.run_until([&] { return call.state("eli") == PeerState::kConnected; }));
    call.await(call.transfer_host("ada", "eli"));
    for (const Refused& refusal : call.diary("ada").all<Refused>())
      refusals += refusal.why.find("leaving") != std::string::npos ? 1 : 0;
  }
  return refusals;
}

TEST(AMemberThatHasJustReturned, IsNotTakenForOneThatLeaves) {
  EXPECT_EQ(refusals_as_leaving(0), 0);
  EXPECT_EQ(refusals_as_leaving(0.1), 0);
}

}  // namespace
}  // namespace lanternhall::story
