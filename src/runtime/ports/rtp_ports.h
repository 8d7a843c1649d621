#pragma once

#include <map>

#include "rtp/splicer.h"
#include "runtime/ports/player_ports.h"
#include "runtime/session/call_session.h"

namespace lanternhall {

// Addresses as the user gave them. Empty: not wanted.
struct RtpOptions {
  std::string audio_in;
  std::string video_in;
  std::string audio_out;
  std::string video_out;
  std::string rtcp_out;  // the encoder's RTCP port, for keyframe requests
  std::string sdp_dir;
};

// Joins a session to encoders and players on this machine, over plain RTP.
class RtpPorts {
 public:
  class Listener {
   public:
    virtual ~Listener() = default;
    virtual void on_sdp(const std::string& speaker, const std::filesystem::path& file) = 0;
    virtual void on_warning(const std::string& text) = 0;
  };

  // Opens the ports, which stay quiet until attach(). Throws std::runtime_error, naming the cause.
  RtpPorts(EventLoop& loop, const RtpOptions& options, Listener& listener);
  // Removes the SDP files, whose ports a later run may give to other speakers.
  ~RtpPorts();
  void attach(CallSession& session) { session_ = &session; }

  void on_media(MemberId speaker, const MediaPacket& packet);
  void on_event(const Event& event);
  // False if no video has come from anyone of that name.
  bool request_keyframe(std::string_view speaker);

  std::optional<Address> input_address(MediaKind kind) const;

 private:
  struct Lane {
    rtp::Inspector inspector;
    std::unique_ptr<UdpSocket> input;
    Address encoder;
    std::unique_ptr<UdpSocket> output;
    Address player;
  };

  struct Speaker {
    std::string name;
    std::array<rtp::Inspector, 2> tracks{rtp::Inspector(MediaKind::kAudio),
                                         rtp::Inspector(MediaKind::kVideo)};
    std::array<rtp::Splicer, 2> played;
    std::unique_ptr<PlayerPorts> ports;
    uint64_t descriptions = 0;
    std::string description;  // the latest
  };

  void open_lane(MediaKind kind, const std::string& input, const std::string& output);
  std::unique_ptr<UdpSocket> socket_towards(const Address& address);
  void on_input(MediaKind kind, const Address& from, ByteView datagram);
  void on_feedback(ByteView datagram);
  void ask_encoder_for_keyframe();
  void describe(Speaker& speaker);
  void forget(const std::string& name);
  void withdraw(const Speaker& speaker);
  std::filesystem::path sdp_file(const std::string& name) const;

  EventLoop& loop_;
  Listener& listener_;
  CallSession* session_ = nullptr;
  UdpBuffers buffers_;
  UdpSocket::Handler feedback_handler_;
  std::array<Lane, 2> lanes_{Lane{rtp::Inspector(MediaKind::kAudio)},
                             Lane{rtp::Inspector(MediaKind::kVideo)}};
  std::unique_ptr<UdpSocket> rtcp_socket_;
  Address rtcp_address_;
  uint8_t keyframe_requests_ = 0;
  Time oversized_reported_ = kLongAgo;
  std::filesystem::path sdp_dir_;
  std::map<MemberId, Speaker> speakers_;
  std::unique_ptr<Workers> file_thread_;
};

}  // namespace lanternhall
