#include <gmock/gmock.h>

#include "log/call.h"

// A stopped process keeps what is sent to it until its buffer is full, and answers that on waking.
namespace lanternhall::log_test {
namespace {

class FrozenHost : public testing::TestWithParam<int> {};

TEST_P(FrozenHost, DoesNotSlowTheFailoverAfterItWakes) {
  Call call;
  call.gather(GetParam());
  Node& frozen = *call.host();
  frozen.pause_for(5s);
  call.run_for(1s);
  call.lose([&](const Datagram& sent) { return &sent.to == &frozen && frozen.paused(); });
  call.run_for(5s);
  ASSERT_NE(call.host(), &frozen);

  const size_t hosts = call.judge.hosts();
  call.host()->kill();
  EXPECT_TRUE(
      call.run_until([&] { return call.judge.hosts() > hosts; }, control::kPatience + 450ms));
}

INSTANTIATE_TEST_SUITE_P(Members, FrozenHost, testing::Values(3, 5, 6));

}  // namespace
}  // namespace lanternhall::log_test
