#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <vector>

struct mnl_socket;
struct nlmsghdr;

namespace impair {

// An IPv4 packet that the kernel holds until it gets a verdict.
struct Packet {
  uint32_t id = 0;
  uint32_t source = 0;
  uint32_t destination = 0;
  uint32_t bytes = 0;  // IP header included
  bool is_udp = false;
};

// One netfilter queue. Only headers cross into user space.
class PacketQueue {
 public:
  explicit PacketQueue(uint16_t number);

  int descriptor() const;
  std::optional<Packet> take();
  void release(uint32_t id);
  void drop(uint32_t id);
  // Verdicts are sent in batches.
  void flush();
  // Packets that the kernel dropped because this program fell behind.
  uint64_t overflows() const { return overflows_; }

 private:
  nlmsghdr* start_message(int type);
  void add_verdict(uint32_t id, int verdict);

  uint16_t number_;
  std::unique_ptr<mnl_socket, int (*)(mnl_socket*)> socket_;
  std::vector<char> batch_;
  size_t batch_bytes_ = 0;
  uint32_t last_id_ = 0;
  uint64_t overflows_ = 0;
};

}  // namespace impair
