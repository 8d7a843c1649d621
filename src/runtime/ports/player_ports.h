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

  // Takes the first free block from one that `name` picks, so that a description which outlives
  // its peer hardly ever leads to another speaker. Throws std::runtime_error if there is none.
  PlayerPorts(UdpBuffers& buffers, std::string_view name, const UdpSocket::Handler& on_feedback);

  static bool begins_block(uint16_t port);
  // Whether some peer has the block that begins there.
  static bool is_held(uint16_t first);

  uint16_t port(MediaKind kind) const;
  // Each is true when it finds that a player has just opened the video's port.
  bool send(MediaKind kind, ByteView datagram);
  bool send_rtcp(MediaKind kind, ByteView datagram);
  void send_filler(MediaKind kind);
  bool watched() const { return video_.heard; }
  // Counts the players that reports have found. It is 0 while they find none.
  uint64_t reports_reader() const { return video_rtcp_.heard ? video_rtcp_.openings : 0; }

 private:
  // A connected socket, which is told when nobody listens.
  struct Line {
    Descriptor fd;
    bool used = false;
    bool heard = false;
    uint64_t openings = 0;

    bool send(ByteView datagram);
  };

  bool claim(const UdpSocket::Handler& on_feedback);

  UdpBuffers& buffers_;
  uint16_t first_ = 0;
  Line video_;
  Line video_rtcp_;
  std::unique_ptr<UdpSocket> audio_and_feedback_;
};

}  // namespace lanternhall
