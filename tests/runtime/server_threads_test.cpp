#include <poll.h>

#include "core/keeper/wire/channel.h"
#include "runtime/fixtures.h"
#include "runtime/server/threads.h"

namespace lanternhall {
namespace {

// As a rendezvous does when it introduces a newcomer to a member.
TEST(ServerThreads, WriteToEachCallerFromTheAddressThatItCalled) {
  for (const char* wildcard : {"0.0.0.0:0", "[::]:0"}) {
    std::vector<Address> callers;
    ServerThreads server(parse_address(wildcard), 2);
    server.set_handlers({[&](ServerThread& thread, const ServerThread::Arrival& arrival) {
      callers.push_back(arrival.from);
      for (const Address& caller : callers) thread.send(caller, arrival.datagram);
    }});
    EventLoop loop;
    UdpBuffers buffers(loop);
    std::vector<Address> answered_by;
    UdpSocket client(buffers, parse_address("127.0.0.1:0"),
                     [&](const Address& from, ByteView) { answered_by.push_back(from); });

    const Address called{parse_address("127.0.0.2:0").ip, server.address().port};
    const Address other{parse_address("127.0.0.3:0").ip, server.address().port};
    client.send(called, Bytes(10));
    client.send(other, Bytes(10));  // in one batch, so that the answers could share a train
    run_until(loop, [&] { return answered_by.size() == 3; });
    EXPECT_THAT(answered_by, testing::ElementsAre(called, called, other));
  }
}

TEST(ServerSockets, AreChosenByTheKernelAsTheServerWouldChoose) {
  constexpr size_t kThreads = 3;
  const ServerSockets sockets(parse_address("127.0.0.1:0"), kThreads);
  EventLoop loop;
  UdpBuffers buffers(loop);
  UdpSocket client(buffers, parse_address("127.0.0.1:0"), [](const Address&, ByteView) {});
  Random random(1);
  for (size_t n = 0; n < 60; ++n) {
    using enum DatagramKind;
    Bytes datagram = keeper::encode(std::array{kKeeper, kLetter, kRendezvousRequest}[n % 3],
                                    n % 2 == 0 ? keeper::Type::kHello : keeper::Type::kRequest);
    while (datagram.size() < 40) datagram.push_back(static_cast<uint8_t>(random.next()));
    client.send(sockets.address(), datagram);
    const Sorting sorting = sorting_of(datagram);
    const int socket = sockets.socket_of(sorting.shard % kThreads, sorting.is_live);
    buffers.flush();
    pollfd awaited{socket, POLLIN};
    ASSERT_EQ(poll(&awaited, 1, 20'000), 1) << n;
    recv(socket, nullptr, 0, 0);
  }
}

TEST(ServerSockets, ShareTheirPortWithNoOtherServer) {
  const ServerSockets first(parse_address("127.0.0.1:0"), 2);
  EXPECT_THAT([&] { ServerSockets(first.address(), 2); }, fails_with("Address already in use"));
}

}  // namespace
}  // namespace lanternhall
