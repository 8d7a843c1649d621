#include "sim/engine/processor.h"

#include <gtest/gtest.h>

namespace lanternhall::sim {
namespace {

using scenario::Client;

TEST(Processor, APagePreparesConnectionsOneAfterAnother) {
  Processor tab(Client::kTab, 0, Random(1), Time{});
  EXPECT_EQ(tab.prepare_connection(Time{}), 130ms);
  EXPECT_EQ(tab.prepare_connection(Time{}), 138ms);
  EXPECT_EQ(tab.prepare_connection(Time{1s}), 130ms);
}

TEST(Processor, ADatagramWaitsForAStepOfConnecting) {
  Processor phone(Client::kPhone, 0, Random(1), Time{});
  phone.take_step_of_connecting(Time{});
  EXPECT_EQ(phone.take(Time{}), 9ms);
  Processor program(Client::kProgram, 0, Random(1), Time{});
  program.take_step_of_connecting(Time{});
  EXPECT_EQ(program.take(Time{}), 0ms);
}

// The machines of sixty real browsers lost 2% of their cores in the median second, and 6% in all.
TEST(Processor, StandsStillAsMuchAsTheMeasuredMachines) {
  constexpr int kSamples = 500'000;
  const auto share_held_up = [](double stolen) {
    Processor tab(Client::kTab, stolen, Random(1), Time{});
    int held_up = 0;
    for (int sample = 0; sample < kSamples; ++sample)
      held_up += tab.backlog(Time{100ms * sample}) > 0ms ? 1 : 0;
    return 1. * held_up / kSamples;
  };
  EXPECT_EQ(share_held_up(0), 0);
  EXPECT_NEAR(share_held_up(0.02), 0.06, 0.015);
}

}  // namespace
}  // namespace lanternhall::sim
