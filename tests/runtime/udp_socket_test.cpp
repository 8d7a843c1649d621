#include "runtime/net/udp_socket.h"

#include <thread>

#include "core/base/random.h"
#include "runtime/fixtures.h"
#include "runtime/net/recently_sent.h"

namespace lanternhall {
namespace {

class Udp : public testing::TestWithParam<const char*> {
 protected:
  struct Receiver {
    Receiver(UdpBuffers& buffers, const Address& local)
        : socket(buffers, local, [this](const Address&, ByteView datagram) {
            got.emplace_back(datagram.begin(), datagram.end());
          }) {}
    std::vector<Bytes> sent;
    std::vector<Bytes> got;
    UdpSocket socket;
  };

  void send(Receiver& to, size_t size) {
    Bytes& datagram = to.sent.emplace_back(size);
    for (uint8_t& byte : datagram) byte = static_cast<uint8_t>(random.next());
    sender.socket.send(to.socket.address(), datagram);
  }

  void expect_all_arrive() {
    run_until(loop, [&] { return a.got.size() + b.got.size() >= a.sent.size() + b.sent.size(); });
    EXPECT_TRUE(a.got == a.sent && b.got == b.sent);
    EXPECT_EQ(buffers.send_failures(), 0);
  }

  Random random{7};
  EventLoop loop;
  UdpBuffers buffers{loop};
  Address local = parse_address(GetParam());
  Receiver sender{buffers, local};
  Receiver a{buffers, local};
  Receiver b{buffers, local};
};

TEST_P(Udp, AnyMixOfSizesArrivesWholeAndInOrder) {
  constexpr std::array<size_t, 7> kSizes{0, 1, 80, 1100, 1100, 1100, 1760};
  for (int round = 0; round < 20; ++round) {
    for (int count = 0; count < 60; ++count) {
      send(random.chance(0.5) ? a : b, kSizes[random.next() % kSizes.size()]);
    }
    expect_all_arrive();
  }
}

TEST_P(Udp, SocketsThatShareAPortKeepItsOrderAndKeepItFromOthers) {
  a.socket.hold_bursts(SIZE_MAX);
  EXPECT_THROW(Receiver(buffers, a.socket.address()), std::system_error);
  // The kernel begins to stamp arrivals a moment after it is first asked to.
  std::this_thread::sleep_for(500ms);
  for (int round = 0; round < 20; ++round) {
    for (int count = 0; count < 60; ++count) send(a, random.below(1500));
    expect_all_arrive();
  }
}

TEST_P(Udp, ABurstBeyondTheKernelsLimitsForOneTrainIsSplit) {
  for (int count = 0; count < 300; ++count) send(a, 40);   // over 64 segments, and over one batch
  for (int count = 0; count < 60; ++count) send(b, 1400);  // over 65,507 bytes
  expect_all_arrive();
}

TEST_P(Udp, ADatagramThatTheKernelRefusesIsCountedAndHoldsUpNoOther) {
  sender.socket.send({local.ip, 0}, Bytes(10));
  send(a, 10);
  ASSERT_TRUE(run_until(loop, [&] { return a.got == a.sent; }));
  EXPECT_EQ(buffers.send_failures(), 1);
}

TEST_P(Udp, AClosedPortIsReportedAndCostsNoOtherDatagram) {
  const Address closed = Receiver(buffers, local).socket.address();
  std::vector<Address> refused;
  sender.socket.report_errors([&](const Address& to, ByteView quoted) {
    refused.push_back(to);
    EXPECT_EQ(quoted.size(), 10);
  });
  sender.socket.send(closed, Bytes(10), 2);
  for (int count = 0; count < 3; ++count) send(a, 10);
  buffers.flush();
  sender.socket.send(closed, Bytes(10));
  buffers.flush();
  send(b, 10);
  expect_all_arrive();
  run_until(loop, [&] { return refused.size() == 2; });
  EXPECT_THAT(refused, testing::ElementsAre(closed, closed));
}

TEST_P(Udp, APortInUseIsNamed) {
  EXPECT_THAT([&] { Receiver(buffers, a.socket.address()); },
              fails_with(to_string(a.socket.address()) + ": Address already in use"));
}

TEST(IcmpErrors, AreBelievedOnlyWithTheDatagramThatWentThere) {
  const Address there = parse_address("127.0.0.1:7");
  Bytes datagram(200, 1);
  RecentlySent sent;
  sent.note(Time{}, there, datagram);
  EXPECT_FALSE(sent.confirms(Time{1s}, there, {}));
  EXPECT_FALSE(sent.confirms(Time{1s}, there, Bytes(200, 2)));
  EXPECT_FALSE(sent.confirms(Time{1s}, parse_address("127.0.0.1:8"), datagram));
  EXPECT_FALSE(sent.confirms(Time{1min}, there, datagram));
  datagram.resize(100);  // a router quotes only the opening
  EXPECT_TRUE(sent.confirms(Time{1s}, there, datagram));
  EXPECT_FALSE(sent.confirms(Time{1s}, there, datagram));
}

INSTANTIATE_TEST_SUITE_P(BothFamilies, Udp, testing::Values("127.0.0.1:0", "[::1]:0"));

}  // namespace
}  // namespace lanternhall
