#include <gtest/gtest-spi.h>

#include "owner/owned_call.h"

// Known issues. Each test fails once its issue has been fixed.
namespace lanternhall::story {
namespace {

using KnownLockout = OwnedCall;

// Each visit makes the service the host, and the servers count the 30 s from the last host.
TEST_F(KnownLockout, AServiceThatKeepsVisitingKeepsADeadDevicesAccountInTheMeeting) {
  grants = {{"laptop", {"bo"}}, {"phone", {"bo"}}};
  call.join("laptop");
  call.join("bot", {.is_service = true});
  leave("bot");
  leave("ada");
  call.kill("laptop");
  for (int visits = 0; visits < 6; ++visits) {
    call.run_for(10s);
    come_back("bot");
    leave("bot");
  }
  call.arrive("phone");
  const bool gets_in = call.run_until(
      [&] { return call.is_up("phone") && call.state("phone") == PeerState::kConnected; });
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(gets_in), "gets_in");
  call.run_for(40s);
  if (!gets_in) come_back("phone");
}

}  // namespace
}  // namespace lanternhall::story
