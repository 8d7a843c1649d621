#include <gtest/gtest-spi.h>

#include "core/discovery/obstacles.h"
#include "link/mesh.h"

// Open bugs. Each test fails once its bug is mended.
namespace lanternhall::mesh {
namespace {

struct IdleDriver final : Driver {
  void send(const Address& /*to*/, ByteView /*datagram*/, Cargo /*cargo*/) override {}
  void write(DiskWrite /*write*/) override {}
  void deliver(MemberId /*speaker*/, const MediaPacket& /*packet*/) override {}
  void notify(const Event& /*event*/) override {}
};

TEST(KnownIssue, AMachineWithOnlyIpv6AndABridgeIsToldThatItsServerHasOnlyIpv4) {
  const Address own{.ip = {0x20, 0x01, 0x0d, 0xb8, 0, 1}, .port = 7000};
  const Address bridge = Address::v4(0xac110001, 7000);  // 172.17.0.1
  const Address server = Address::v4(0xcb007101, 7100);  // 203.0.113.1
  IdleDriver driver;
  Context context{{.rendezvous = {server}, .local_addresses = {own}}, driver, Time{}, Random(1)};
  const link::Details ours;
  const discovery::Obstacles obstacles(context, ours);
  const auto names_the_cause = testing::HasSubstr("the rendezvous has only IPv4");
  ASSERT_THAT(obstacles.to_rendezvous(), names_the_cause);

  context.config.local_addresses.push_back(bridge);
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(obstacles.to_rendezvous(), names_the_cause), "only IPv4");
}

}  // namespace
}  // namespace lanternhall::mesh
