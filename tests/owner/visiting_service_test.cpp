#include "owner/owned_call.h"

namespace lanternhall::story {
namespace {

using AServiceThatKeepsVisiting = OwnedCall;

// Each visit makes the service the host, which must not restart the 30 s that end the meeting.
TEST_F(AServiceThatKeepsVisiting, KeepsNoDeadDevicesAccountInTheMeeting) {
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
  EXPECT_TRUE(gets_in);
}

}  // namespace
}  // namespace lanternhall::story
