#include "support/leave_watch.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

namespace lanternhall::story {
namespace {

constexpr MemberId kVoter{1};
constexpr MemberId kGuest{2};

void leave(MemberId leaver, bool seats_move, Duration takes) {
  const std::array voters{kVoter};
  const Time told{1min};
  LeaveWatch watch;
  watch.on_trace(Time{}, {.kind = TraceKind::kVotersChanged, .voters = voters});
  watch.on_told(told, leaver);
  if (seats_move) watch.on_trace(told + 1s, {.kind = TraceKind::kStood});
  watch.finish(told + takes);
}

TEST(LeaveWatch, AllowsOverThreeSecondsOnlyForASeatThatMoves) {
  leave(kGuest, false, 3s);
  leave(kVoter, true, 21s);
  EXPECT_NONFATAL_FAILURE(leave(kGuest, true, 3100ms), "no seat");
  EXPECT_NONFATAL_FAILURE(leave(kVoter, false, 3100ms), "no seat");
  EXPECT_NONFATAL_FAILURE(leave(kVoter, true, 21100ms), "took 21.1");
}

}  // namespace
}  // namespace lanternhall::story
