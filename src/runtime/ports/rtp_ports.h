#pragma once

#include "runtime/ports/sdp_players.h"
#include "session/call_session.h"

namespace lanternhall {

// Addresses as the user gave them. Empty: not wanted.
struct RtpOptions {
  std::string audio_in;
  std::vector<std::string> video_in;  // the camera's sizes, smallest first
  std::string screen_in;
  std::string audio_out;
  std::string video_out;
  std::string screen_out;
  std::vector<std::string> rtcp_out;  // the encoders' RTCP ports
  std::string sdp_dir;
  // Header extensions, as ID=URI.
  std::vector<std::string> audio_extmap;
  std::vector<std::string> video_extmap;  // the screen's too
  std::vector<std::string> extmap_out;
};

// Joins a session to encoders and players on this machine, over plain RTP.
class RtpPorts {
 public:
  using Listener = SdpPlayers::Listener;

  // Opens the ports, which stay quiet until attach(). Throws std::runtime_error, naming the cause.
  RtpPorts(EventLoop& loop, const RtpOptions& options, Listener& listener);
  // `before_sending` is told when each packet arrived, and may first switch its device off.
  void attach(CallSession& session, std::function<void(Time)> before_sending);

  void on_packet(const rtp::Delivery& delivery);
  void on_media(std::string_view speaker, const rtp::Delivery& delivery);
  void on_event(const Event& event);

  std::optional<Address> input_address(rtp::Input input) const;

 private:
  struct InputPort {
    std::unique_ptr<UdpSocket> socket;
    Address encoder;
    Address reporter;  // where its RTCP comes from
    UdpSocket* reported_to = nullptr;
    std::optional<std::pair<uint32_t, uint8_t>> stream;  // the latest SSRC and payload type
    bool may_have_rtcp_port = false;
    std::unique_ptr<UdpSocket> rtcp;
    Bytes last_at_rtcp_port;
    Time last_came = kLongAgo;
  };
  struct Destination {
    std::unique_ptr<UdpSocket> socket;
    Address address;
  };

  void open_input(rtp::Input input, const std::string& address);
  Destination open_destination(const std::string& address);
  void on_input(rtp::Input input, const Address& from, ByteView datagram);
  void on_rtcp(rtp::Input input, UdpSocket& socket, const Address& from, ByteView datagram);
  bool follows_its_goodbye(const InputPort& port, ByteView datagram) const;
  void open_rtcp_port(rtp::Input input);
  void on_feedback(ByteView datagram);
  void tell_encoder(rtp::Input input, ByteView rtcp);
  void report_to_encoders();
  bool sends_to(const Address& local) const;

  EventLoop& loop_;
  Listener& listener_;
  std::function<void(Time)> before_sending_;
  CallSession* session_ = nullptr;
  UdpBuffers buffers_;
  uint8_t camera_sizes_;
  rtp::ExtensionIds audio_ids_;
  rtp::ExtensionIds video_ids_;
  rtp::ExtensionIds output_ids_;
  std::array<InputPort, rtp::Input::kCount> inputs_;
  std::array<Destination, rtp::Input::kCount> outputs_;  // each size goes to the smallest's
  std::vector<Destination> rtcp_outputs_;
  std::optional<SdpPlayers> players_;
  Timer report_timer_{loop_, [this] { report_to_encoders(); }};
  Time oversized_reported_ = kLongAgo;
};

}  // namespace lanternhall
