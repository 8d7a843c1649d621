#include "runtime/ports/player_ports.h"

namespace lanternhall {
namespace {

// Below the kernel's range for passing ports, so that nothing takes one before the player starts.
constexpr uint16_t kLowestPort = 21'000;
constexpr uint16_t kHighestPort = 30'000;

enum Offset : uint16_t { kAudio = 0, kVideo = 2, kVideoSource = 4, kFeedback = 5, kBlockSize = 6 };
constexpr size_t kBlocks = (kHighestPort - kLowestPort) / kBlockSize;

Address loopback(int port) { return Address::v4(INADDR_LOOPBACK, port); }

// `attach` is bind or connect.
bool attach_to(const Descriptor& fd, const Address& address,
               int (*attach)(int, const sockaddr*, socklen_t)) {
  SocketAddress name{};
  const socklen_t length = to_socket_address(address, AF_INET, name);
  return attach(fd.get(), &name.any, length) == 0;
}

Descriptor new_socket() {
  return Descriptor(checked(socket(AF_INET, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0),
                            "cannot open a socket for a player"));
}

}  // namespace

PlayerPorts::PlayerPorts(UdpBuffers& buffers, std::string_view name,
                         const UdpSocket::Handler& on_feedback)
    : buffers_(buffers) {
  const size_t preferred = std::hash<std::string_view>{}(name) % kBlocks;
  for (size_t tried = 0; tried < kBlocks; ++tried) {
    first_ = kLowestPort + (preferred + tried) % kBlocks * kBlockSize;
    if (claim(on_feedback)) return;
  }
  throw std::runtime_error("no loopback ports are free for a player");
}

bool PlayerPorts::begins_block(uint16_t port) {
  return port >= kLowestPort && port < kHighestPort && (port - kLowestPort) % kBlockSize == 0;
}

bool PlayerPorts::is_held(uint16_t first) {
  return !attach_to(new_socket(), loopback(first + kVideoSource), bind);
}

bool PlayerPorts::claim(const UdpSocket::Handler& on_feedback) {
  video_.fd = new_socket();
  video_rtcp_.fd = new_socket();
  if (!attach_to(video_.fd, loopback(first_ + kVideoSource), bind)) return false;
  for (int offset = 0; offset < kBlockSize; ++offset) {
    // Players listen at every address, so a port must be free at all of them.
    const Address anywhere = Address::v4(INADDR_ANY, first_ + offset);
    if (offset != kVideoSource && !attach_to(new_socket(), anywhere, bind)) return false;
  }
  audio_and_feedback_ =
      std::make_unique<UdpSocket>(buffers_, loopback(first_ + kFeedback), on_feedback);
  return attach_to(video_.fd, loopback(first_ + kVideo), connect) &&
         attach_to(video_rtcp_.fd, loopback(first_ + kVideo + 1), connect);
}

uint16_t PlayerPorts::port(MediaKind kind) const {
  return first_ + (kind == MediaKind::kAudio ? kAudio : kVideo);
}

bool PlayerPorts::send_rtcp(MediaKind kind, ByteView datagram) {
  if (kind == MediaKind::kVideo) return video_rtcp_.send(datagram);
  audio_and_feedback_->send(loopback(port(kind) + 1), datagram);
  buffers_.flush();  // ahead of the video, which is not queued
  return false;
}

bool PlayerPorts::send(MediaKind kind, ByteView datagram) {
  if (kind == MediaKind::kVideo) return video_.send(datagram);
  audio_and_feedback_->send(loopback(port(kind)), datagram);
  return false;
}

// Not by the video's own socket, whose next packet is to notice the player. Players drop a header
// of version 0, where ffmpeg would answer an empty datagram by blocking on this port.
void PlayerPorts::send_filler(MediaKind kind) {
  constexpr std::array<uint8_t, 12> kZeroHeader{};
  audio_and_feedback_->send(loopback(port(kind)), kZeroHeader);
}

// A send reports that the one before it found no listener, and then sends nothing itself.
bool PlayerPorts::Line::send(ByteView datagram) {
  const auto transmit = [&] { return ::send(fd.get(), datagram.data(), datagram.size(), 0) >= 0; };
  const bool refused = !transmit() && errno == ECONNREFUSED;
  if (refused) transmit();
  const bool was_heard = heard;
  heard = std::exchange(used, true) && !refused;
  const bool opened = heard && !was_heard;
  if (opened) ++openings;
  return opened;
}

}  // namespace lanternhall
