#include "runtime/net/inbox.h"

#include <netinet/udp.h>

namespace lanternhall {
namespace {

size_t segment_bytes(const mmsghdr& message) {
  const cmsghdr* control = CMSG_FIRSTHDR(&message.msg_hdr);
  if (control == nullptr || control->cmsg_type != UDP_GRO) return message.msg_len;
  int bytes = 0;
  std::memcpy(&bytes, CMSG_DATA(control), sizeof bytes);
  return bytes;
}

}  // namespace

Inbox::Inbox() {
  for (size_t index = 0; index < kBatch; ++index) reset(index);
}

void Inbox::reset(size_t index) {
  Slot& slot = slots_[index];
  slot.vector = {buffers_[index].data(), sizeof(Buffer)};
  messages_[index].msg_hdr = {.msg_name = &slot.from,
                              .msg_namelen = sizeof slot.from,
                              .msg_iov = &slot.vector,
                              .msg_iovlen = 1,
                              .msg_control = slot.control.data(),
                              .msg_controllen = slot.control.size()};
}

void Inbox::receive(int fd, const UdpSocket::Handler& handler) {
  const int count = recvmmsg(fd, messages_.data(), kBatch, 0, nullptr);
  for (int index = 0; index < count; ++index) {
    const Address from = from_socket_address(slots_[index].from.any);
    const size_t segment = segment_bytes(messages_[index]);
    std::span<uint8_t> rest = std::span(buffers_[index]).first(messages_[index].msg_len);
    reset(index);
    do {
      const size_t bytes = std::min(segment, rest.size());
      handler(from, rest.first(bytes));
      rest = rest.subspan(bytes);
    } while (!rest.empty());
  }
}

}  // namespace lanternhall
