#include "runtime/ports/player_ports.h"

#include "runtime/fixtures.h"

namespace lanternhall {
namespace {

TEST(PlayerPorts, PassOverAPortThatIsTakenAtAnotherAddress) {
  EventLoop loop;
  UdpBuffers buffers(loop);
  const auto ignore = [](const Address&, ByteView) {};
  std::optional<PlayerPorts> ports(std::in_place, buffers, "ada", ignore);
  const uint16_t taken = ports->port(MediaKind::kVideo);
  const UdpSocket other(buffers, {parse_address("127.0.0.2:0").ip, taken}, ignore);

  ports.emplace(buffers, "ada", ignore);
  EXPECT_NE(ports->port(MediaKind::kVideo), taken);
}

TEST(PlayerPorts, NoticeAPlayerThatWasThereBeforeTheFirstPacket) {
  EventLoop loop;
  UdpBuffers buffers(loop);
  const auto ignore = [](const Address&, ByteView) {};
  PlayerPorts ports(buffers, "bo", ignore);
  const UdpSocket player(buffers, {parse_address("127.0.0.1:0").ip, ports.port(MediaKind::kVideo)},
                         ignore);

  int noticed = 0;
  for (int packet = 0; packet < 5; ++packet) noticed += ports.send(MediaKind::kVideo, Bytes(12));
  EXPECT_EQ(noticed, 1);
}

}  // namespace
}  // namespace lanternhall
