#include <gtest/gtest.h>

#include "log/call.h"

// A voter of three restarts.
namespace lanternhall::log_test {
namespace {

bool holds_rejoin(const control::LogStore& log, control::Position after) {
  for (control::Position at = after + 1; at <= log.last(); ++at) {
    if (log.entry_at(at).kind == control::EntryKind::kJoin) return true;
  }
  return false;
}

// The third's folder is intact, and must not pass for a second old one.
TEST(Rejoin, ThreeOutliveOneLostFolderThoughThePowerFailedAsAnotherRejoined) {
  Call call;
  call.gather(3);
  Node& host = call[0];
  Node& guest = call[1];
  Node& third = call[2];
  const control::Position before = host.stored().last();
  third.start();
  const auto is_rejoining = [&] { return holds_rejoin(host.stored(), before); };
  ASSERT_TRUE(call.run_until(is_rejoining, 5s)) << call.describe();
  for (const auto& node : call.nodes()) node->kill();
  const StoredState lost = guest.disk;
  guest.disk = {};
  for (const auto& node : call.nodes()) node->start();
  const bool goes_on = call.converges(2min);

  EXPECT_TRUE(goes_on);
  guest.kill();
  guest.disk = lost;
  guest.start();
  EXPECT_TRUE(call.converges(2min)) << call.describe();
}

TEST(Rejoin, OfAVoterThatKnocksOnlyThroughAnotherDoesNotWaitForItsSeatToLapse) {
  Call call;
  call.gather(3);
  Node& host = call[0];
  Node& third = call[2];
  const control::Position before = host.stored().last();
  call.lose([&](const Datagram& sent) { return &sent.from != &call[1] && &sent.to != &call[1]; });
  third.start();

  EXPECT_TRUE(call.run_until([&] { return holds_rejoin(host.stored(), before); }, 10s));
}

}  // namespace
}  // namespace lanternhall::log_test
