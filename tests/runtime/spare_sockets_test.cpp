#include "runtime/net/spare_sockets.h"

#include "runtime/descriptor_limit.h"
#include "runtime/fixtures.h"

namespace lanternhall {
namespace {

TEST(SpareSockets, LeaveDescriptorsForEverythingElse) {
  EventLoop loop;
  UdpBuffers buffers(loop);
  const auto ignore = [](const Address&, std::span<uint8_t>) {};
  const UdpSocket other(buffers, parse_address("127.0.0.1:0"), ignore);
  SpareSockets spares(buffers, other.address(), ignore);
  std::vector<Descriptor> files;
  {
    const DescriptorLimit limit(256);
    for (uint16_t spare = 1; spare <= 256; ++spare) {
      spares.send({other.address().ip, other.address().port, spare}, Bytes(5));
    }
    files = use_up_descriptors();
  }
  const size_t left = files.size();
  files.clear();
  EXPECT_GE(left, 32U);
  EXPECT_LE(left, 128U);
}

}  // namespace
}  // namespace lanternhall
