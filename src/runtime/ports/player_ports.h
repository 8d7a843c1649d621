#pragma once

#include "core/boundary/media_packet.h"
#include "runtime/net/udp_socket.h"

namespace lanternhall {

// A block of loopback ports on which a player can take one speaker's RTP. The first four are left
// for the player: audio, video, and the RTCP port after each. Holding the last two keeps other
// peers on this machine out of the block.
class PlayerPorts {
 public:
  static constexpr std::string_view kIp = "127.0.0.1";

  // Takes the first free block. Throws std::runtime_error if there is none.
  PlayerPorts(UdpBuffers& buffers, const UdpSocket::Handler& on_feedback);

  uint16_t port(MediaKind kind) const;
  // True when this finds that a player has just opened the video port.
  bool send(MediaKind kind, ByteView datagram);
  void send_rtcp(MediaKind kind, ByteView datagram);
  bool watched() const { return watched_; }

 private:
  bool claim(const UdpSocket::Handler& on_feedback);

  UdpBuffers& buffers_;
  uint16_t first_ = 0;
  Descriptor video_;  // connected, so that it is told when nobody listens
  std::unique_ptr<UdpSocket> audio_and_feedback_;
  bool watched_ = true;
};

}  // namespace lanternhall
