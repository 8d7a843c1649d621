#include "packet_queue.h"

#include <arpa/inet.h>
#include <libmnl/libmnl.h>
#include <libnetfilter_queue/libnetfilter_queue.h>
#include <linux/netfilter.h>
#include <netinet/ip.h>

#include <array>
#include <cstring>

#include "checked.h"

namespace impair {
namespace {

constexpr uint32_t kMaxHeldPackets = 1 << 18;
constexpr int kReceiveBufferBytes = 64 << 20;  // the kernel caps it at net.core.rmem_max
constexpr size_t kBatchBytes = 8192;
constexpr size_t kMessageBytes = 512;

}  // namespace

PacketQueue::PacketQueue(uint16_t number)
    : number_(number),
      socket_(mnl_socket_open(NETLINK_NETFILTER), mnl_socket_close),
      batch_(kBatchBytes + kMessageBytes) {
  checked(socket_ ? mnl_socket_bind(socket_.get(), 0, MNL_SOCKET_AUTOPID) : -1, "netlink socket");
  int on = 1;
  checked(mnl_socket_setsockopt(socket_.get(), NETLINK_NO_ENOBUFS, &on, sizeof on), "netlink mode");
  checked(setsockopt(descriptor(), SOL_SOCKET, SO_RCVBUF, &kReceiveBufferBytes, sizeof(int)),
          "netlink buffer");

  // Without NFQA_CFG_F_GSO the kernel splits segmented sends, so each packet meets its own fate.
  nlmsghdr* message = start_message(NFQNL_MSG_CONFIG);
  nfq_nlmsg_cfg_put_cmd(message, AF_INET, NFQNL_CFG_CMD_BIND);
  nfq_nlmsg_cfg_put_params(message, NFQNL_COPY_PACKET, sizeof(iphdr));
  nfq_nlmsg_cfg_put_qmaxlen(message, kMaxHeldPackets);
  batch_bytes_ += message->nlmsg_len;
  flush();
}

int PacketQueue::descriptor() const { return mnl_socket_get_fd(socket_.get()); }

std::optional<Packet> PacketQueue::take() {
  alignas(nlmsghdr) std::array<char, kMessageBytes> buffer;
  const ssize_t size = recv(descriptor(), buffer.data(), buffer.size(), MSG_DONTWAIT);
  if (size < 0 && errno == EAGAIN) return std::nullopt;
  checked(size, "netlink receive");
  const auto* message = reinterpret_cast<const nlmsghdr*>(buffer.data());
  if (message->nlmsg_type == NLMSG_ERROR) {
    const int error = static_cast<const nlmsgerr*>(mnl_nlmsg_get_payload(message))->error;
    // The kernel has dropped a held packet itself, as it does when an interface goes away.
    if (error == -ENOENT) return std::nullopt;
    throw std::system_error(-error, std::generic_category(), "netfilter queue");
  }

  std::array<nlattr*, NFQA_MAX + 1> attributes{};
  checked(nfq_nlmsg_parse(message, attributes.data()), "netlink message");
  nfqnl_msg_packet_hdr header{};
  std::memcpy(&header, mnl_attr_get_payload(attributes[NFQA_PACKET_HDR]), sizeof header);
  iphdr ip{};
  std::memcpy(&ip, mnl_attr_get_payload(attributes[NFQA_PAYLOAD]), sizeof ip);

  const uint32_t id = ntohl(header.packet_id);
  overflows_ += id - last_id_ - 1;
  last_id_ = id;
  return Packet{id, ntohl(ip.saddr), ntohl(ip.daddr), ntohs(ip.tot_len),
                ip.protocol == IPPROTO_UDP};
}

void PacketQueue::release(uint32_t id) { add_verdict(id, NF_ACCEPT); }

void PacketQueue::drop(uint32_t id) { add_verdict(id, NF_DROP); }

void PacketQueue::flush() {
  if (batch_bytes_ == 0) return;
  checked(mnl_socket_sendto(socket_.get(), batch_.data(), batch_bytes_), "netlink send");
  batch_bytes_ = 0;
}

nlmsghdr* PacketQueue::start_message(int type) {
  return nfq_nlmsg_put(batch_.data() + batch_bytes_, type, number_);
}

void PacketQueue::add_verdict(uint32_t id, int verdict) {
  nlmsghdr* message = start_message(NFQNL_MSG_VERDICT);
  nfq_nlmsg_verdict_put(message, static_cast<int>(id), verdict);
  batch_bytes_ += message->nlmsg_len;
  if (batch_bytes_ >= kBatchBytes) flush();
}

}  // namespace impair
