#pragma once

#include <atomic>
#include <mutex>
#include <vector>

#include "core/base/wire.h"
#include "runtime/net/addresses.h"
#include "runtime/os/descriptor.h"

namespace lanternhall {

// Where a datagram belongs at a server.
struct Sorting {
  size_t shard = 0;
  bool is_live = false;  // of a connection to the keeper, or from a partner
};
Sorting sorting_of(ByteView datagram);

// A server's one UDP port, as two sockets for each thread. The kernel sorts datagrams among them,
// so no thread passes any on, and no crowd of newcomers overflows the queue of live calls.
class ServerSockets {
 public:
  // Port 0 takes any free port. Throws std::system_error, naming the address and the cause.
  ServerSockets(const Address& local, size_t threads);

  const Address& address() const { return address_; }
  int family() const;
  int socket_of(size_t thread, bool is_live) const {
    return sockets_[2 * thread + (is_live ? 1 : 0)].get();
  }

  // On a wildcard address, Address::socket tells which of the machine's addresses was called. A NAT
  // lets in no answer from any other. Any thread may use these two.
  uint16_t number_of(const Address& called);
  // The wildcard if the kernel is to choose.
  Address source_for(const Address& to) const;

 private:
  void add_socket();

  Address address_;
  std::vector<Descriptor> sockets_;
  std::array<Address, 256> called_;  // numbered from 1
  std::atomic<size_t> called_count_ = 0;
  std::mutex adding_;
};

}  // namespace lanternhall
