#include "core/self/departure.h"

#include <gtest/gtest.h>

namespace lanternhall {
namespace {

using enum OwnDeparture::Stage;

constexpr Time kStart{100s};

TEST(OwnDeparture, EveryDeadlineCountsFromTheFirstStep) {
  OwnDeparture departure;
  EXPECT_EQ(departure.end_of(leave_budget::kSignOff), kNever);
  departure.reach(kHandingOver, kStart);
  departure.reach(kSigningOff, kStart + 2s);
  departure.reach(kHandingOver, kStart + 2100ms);
  EXPECT_TRUE(departure.has_reached(kSigningOff));
  EXPECT_EQ(departure.end_of(leave_budget::kSignOff), kStart + 2400ms);
  departure.reach(kGone, kStart + 2400ms);
  EXPECT_EQ(departure.last_write_by(), kStart + 2500ms);
}

TEST(OwnDeparture, OneThatWasExtendedStillHasTimeForItsLastWrite) {
  OwnDeparture departure;
  departure.reach(kSigningOff, kStart);
  departure.reach(kExtended, kStart + 2400ms);
  departure.reach(kGone, kStart + 9s);
  EXPECT_FALSE(departure.is_extended());
  EXPECT_EQ(departure.last_write_by(), kStart + 9500ms);
}

TEST(OwnDeparture, APeerThatWasStoppedCannotBeginToLeave) {
  OwnDeparture departure;
  departure.reach(kGone, kStart);
  departure.reach(kHandingOver, kStart + 1s);
  EXPECT_FALSE(departure.is_leaving());
  EXPECT_EQ(departure.last_write_by(), kStart + 2500ms);
}

}  // namespace
}  // namespace lanternhall
