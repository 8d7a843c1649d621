#include <gtest/gtest-spi.h>

#include "log/call.h"

// Open bugs. Each test fails once its bug is mended.
namespace lanternhall::log_test {
namespace {

bool holds_rejoin(const control::Store& log, control::Position after) {
  for (control::Position at = after + 1; at <= log.last(); ++at) {
    if (log.entry_at(at).kind == control::EntryKind::kJoin) return true;
  }
  return false;
}

// The third's folder is intact, but does not name the run that was rejoining, and so passes for a
// second old one.
TEST(KnownIssue, ThreeOutliveOneLostFolderThoughThePowerFailedAsAnotherRejoined) {
  Call call;
  call.gather(3);
  Node& host = call[0];
  Node& guest = call[1];
  Node& third = call[2];
  const control::Position before = host.stored().last();
  third.start();
  const auto is_rejoining = [&] {
    return host.stored().third() == third.id() && holds_rejoin(host.stored(), before);
  };
  ASSERT_TRUE(call.run_until(is_rejoining, 5s)) << call.describe();
  for (const auto& node : call.nodes()) node->kill();
  const StoredState lost = guest.disk;
  guest.disk = {};
  for (const auto& node : call.nodes()) node->start();
  const bool goes_on = call.converges(2min);

  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(goes_on), "goes_on");
  guest.kill();
  guest.disk = lost;
  guest.start();
  EXPECT_TRUE(call.converges(2min)) << call.describe();
}

}  // namespace
}  // namespace lanternhall::log_test
