#include "endpoint/audio/loudspeaker.h"

#include <gtest/gtest.h>

namespace lanternhall::endpoint {
namespace {

// Such a card plays a whole buffer before any answer to its reports can reach it.
TEST(Loudspeaker, SoonFeedsACardWithLargeBuffersWithoutGaps) {
  constexpr Samples kReport = 384;
  for (const Samples buffer : {8'064, 16'128}) {
    Loudspeaker loudspeaker;
    Samples queued = 0;
    Duration starved_at_first{};
    for (Samples elapsed = 0; elapsed < samples_in(30s); elapsed += buffer) {
      Samples added = 0;
      for (Samples done = 0; done < buffer; done += kReport) {
        const Samples played = std::min(queued, kReport);
        queued -= played;
        added += std::ssize(
            loudspeaker.refill({played, kReport - played, queued}, [](Samples, auto /*block*/) {}));
      }
      queued += added;
      if (elapsed < samples_in(5s)) starved_at_first = loudspeaker.starved();
    }
    EXPECT_LT(loudspeaker.starved() - starved_at_first, 100ms) << buffer;
  }
}

}  // namespace
}  // namespace lanternhall::endpoint
