#include "runtime/ports/rtp_ports.h"

#include <fmt/format.h>

#include "session/text.h"

namespace lanternhall {
namespace {

constexpr Duration kWarningInterval = 10s;
// An encoder that starts later, or that lost a datagram, hears the advice all the same.
constexpr Duration kReportInterval = 1s;
constexpr Duration kLatestStraggler = 100ms;
// The kernel charges a packet two to four times its size.
constexpr size_t kKeyframeBufferBytes = 4 * kMaxSlideBytes;

constexpr rtp::Input kMicrophone{MediaKind::kAudio};
constexpr rtp::Input kCamera{MediaKind::kVideo};
constexpr rtp::Input kScreen{MediaKind::kVideo, VideoTrack::kScreen};

bool reaches(const Address& destination, const Address& bound) {
  return destination.port == bound.port &&
         (destination.ip == bound.ip || is_wildcard(destination) ||
          (is_wildcard(bound) && is_loopback(destination)));
}

rtp::ExtensionIds ids_of(const std::vector<std::string>& texts) {
  rtp::Extmap uris;
  for (const std::string& text : texts) {
    const auto [id, uri] = rtp::parse_extmap(text);
    if (uris.emplace(id, uri).first->second != uri) {
      throw std::runtime_error(fmt::format("header extension {} is given two meanings", id));
    }
  }
  return rtp::ExtensionIds(std::move(uris));
}

}  // namespace

RtpPorts::RtpPorts(EventLoop& loop, const RtpOptions& options, Listener& listener)
    : loop_(loop),
      listener_(listener),
      buffers_(loop),
      camera_sizes_(options.video_in.size()),
      audio_ids_(ids_of(options.audio_extmap)),
      video_ids_(ids_of(options.video_extmap)),
      output_ids_(ids_of(options.extmap_out)) {
  LANTERNHALL_REQUIRE(options.video_in.size() <= kMaxLayers);
  open_input(kMicrophone, options.audio_in);
  open_input(kScreen, options.screen_in);
  for (uint8_t size = 0; size < camera_sizes_; ++size) {
    open_input({MediaKind::kVideo, VideoTrack::kCamera, size}, options.video_in[size]);
  }
  outputs_[kMicrophone.index()] = open_destination(options.audio_out);
  outputs_[kCamera.index()] = open_destination(options.video_out);
  outputs_[kScreen.index()] = open_destination(options.screen_out);
  for (const InputPort& input : inputs_) {
    if (input.socket && sends_to(input.socket->address())) {
      throw std::runtime_error(to_string(input.socket->address()) +
                               " is both an input and an output, which would echo the call");
    }
  }
  for (const std::string& text : options.rtcp_out) rtcp_outputs_.push_back(open_destination(text));
  if (!options.sdp_dir.empty()) {
    players_.emplace(
        loop, buffers_, options.sdp_dir, listener,
        [this](const std::string& speaker) { session_->request_keyframe(boot_time(), speaker); },
        [this](const std::string& speaker) { session_->replay_screen(speaker); });
  }
}

void RtpPorts::attach(CallSession& session, std::function<void(Time)> before_sending) {
  before_sending_ = std::move(before_sending);
  session_ = &session;
  if (std::ranges::any_of(inputs_,
                          [](const InputPort& input) { return input.socket != nullptr; })) {
    session.expect_voice();
  }
  session.outgoing().set_camera_sizes(std::max<size_t>(camera_sizes_, 1));
  if (!audio_ids_.empty()) session.outgoing().declare_extensions(kMicrophone, audio_ids_);
  if (!video_ids_.empty()) {
    session.outgoing().declare_extensions(kCamera, video_ids_);
    session.outgoing().declare_extensions(kScreen, video_ids_);
  }
  if (!output_ids_.empty()) session.accept_extensions(output_ids_);
  report_to_encoders();
}

void RtpPorts::open_input(rtp::Input input, const std::string& address) {
  if (address.empty()) return;
  const Address local = parse_address(address);
  InputPort& port = inputs_[input.index()];
  port.socket = std::make_unique<UdpSocket>(
      buffers_, local,
      [this, input](const Address& from, ByteView datagram) { on_input(input, from, datagram); });
  port.socket->note_arrivals();
  if (input.kind == MediaKind::kVideo) port.socket->hold_bursts(kKeyframeBufferBytes);
  port.may_have_rtcp_port = local.port % 2 == 0;
}

RtpPorts::Destination RtpPorts::open_destination(const std::string& address) {
  if (address.empty()) return {};
  const Address to = parse_address(address);
  if (to.port == 0) throw std::runtime_error("cannot send to port 0 of " + printable(address));
  // Open to the network only if the far end is on the network.
  const Address local = is_loopback(to) ? Address{to.ip} : Address{};
  Destination destination{.address = to};
  destination.socket = std::make_unique<UdpSocket>(
      buffers_, local, [this](const Address&, ByteView datagram) { on_feedback(datagram); });
  return destination;
}

bool RtpPorts::sends_to(const Address& local) const {
  const auto arrives = [&](const Destination& to) {
    return to.socket && reaches(to.address, local);
  };
  return std::ranges::any_of(outputs_, arrives) || std::ranges::any_of(rtcp_outputs_, arrives);
}

std::optional<Address> RtpPorts::input_address(rtp::Input input) const {
  const InputPort& port = inputs_[input.index()];
  return port.socket ? std::optional(port.socket->address()) : std::nullopt;
}

void RtpPorts::on_input(rtp::Input input, const Address& from, ByteView datagram) {
  InputPort& port = inputs_[input.index()];
  if (input.track == VideoTrack::kScreen && follows_its_goodbye(port, datagram)) return;
  // Under a payload type of 64 to 95, a marked packet can pass for RTCP.
  const rtp::Packet packet = rtp::parse(datagram).value_or(rtp::Packet{});
  const std::pair stream(packet.ssrc, packet.payload_type);
  if (stream != port.stream && rtp::is_rtcp(datagram))
    return on_rtcp(input, *port.socket, from, datagram);
  if (!packet.payload.empty()) port.stream = stream;
  port.encoder = from;
  const bool needs_rtcp =
      input.track == VideoTrack::kScreen || session_->outgoing().has_streams_to_align(loop_.now());
  if (port.may_have_rtcp_port && needs_rtcp) open_rtcp_port(input);
  const Time arrived = port.socket->arrived();
  before_sending_(arrived);
  if (session_->send_rtp(boot_time(), input, datagram, arrived)) return;
  if (loop_.now() - oversized_reported_ < kWarningInterval) return;
  oversized_reported_ = loop_.now();
  listener_.on_warning(fmt::format(
      "dropped a packet of {} bytes on {}: the limit is {} bytes, so lower the encoder's packet "
      "size",
      datagram.size(), to_string(port.socket->address()), kMaxPayloadBytes));
}

// A BYE that comes by another socket may be read before its stream's last packets, which would then
// begin a new share (RFC 3550, section 6.2.1).
bool RtpPorts::follows_its_goodbye(const InputPort& port, ByteView datagram) const {
  const std::optional<rtp::Packet> packet = rtp::parse(datagram);
  return packet && loop_.now() - port.last_came < kLatestStraggler &&
         rtp::says_goodbye(port.last_at_rtcp_port, packet->ssrc);
}

void RtpPorts::on_rtcp(rtp::Input input, UdpSocket& socket, const Address& from,
                       ByteView datagram) {
  InputPort& port = inputs_[input.index()];
  port.reporter = from;
  port.reported_to = &socket;
  session_->send_rtcp(boot_time(), input, datagram);
}

// RTCP goes to the port after an even one (RFC 3550, section 11). The user has not given us that
// port, so it is taken only if it is free, and once it is of use: to align streams, or for a
// screen's BYE.
void RtpPorts::open_rtcp_port(rtp::Input input) {
  InputPort& port = inputs_[input.index()];
  port.may_have_rtcp_port = false;
  Address next = port.socket->address();
  if (++next.port == 0 || sends_to(next)) return;
  try {
    port.rtcp = std::make_unique<UdpSocket>(
        buffers_, next, [this, input, &port](const Address& from, ByteView datagram) {
          port.last_at_rtcp_port.assign(datagram.begin(), datagram.end());
          port.last_came = loop_.now();
          on_rtcp(input, *port.rtcp, from, datagram);
        });
  } catch (const std::system_error&) {
    return;  // the streams are aligned by their arrival
  }
}

void RtpPorts::on_packet(const rtp::Delivery& delivery) {
  const MediaPacket& media = delivery.media;
  const Destination& output = outputs_[rtp::Input{media.kind, media.track}.index()];
  if (output.socket) output.socket->send(output.address, media.payload);
}

void RtpPorts::on_media(std::string_view speaker, const rtp::Delivery& delivery) {
  if (players_) players_->play(speaker, delivery);
}

void RtpPorts::on_event(const Event& event) {
  if (const auto* wanted = std::get_if<KeyframeWanted>(&event)) {
    const rtp::Input input{MediaKind::kVideo, wanted->track, wanted->layer};
    tell_encoder(input, session_->outgoing().keyframe_request_for(boot_time(), input));
  }
  if (std::holds_alternative<SendAdvice>(event)) report_to_encoders();
  if (!players_) return;
  if (const auto* showing = std::get_if<Showing>(&event)) players_->follow(*showing);
  if (const auto* applied = std::get_if<Applied>(&event)) {
    if (applied->kind == EventKind::kLeave) players_->forget(applied->from);
    if (applied->kind == EventKind::kKick) players_->forget(applied->target);
  }
}

void RtpPorts::report_to_encoders() {
  tell_encoder(kMicrophone, session_->outgoing().report_for(boot_time(), kMicrophone));
  tell_encoder(kScreen, session_->outgoing().rate_advice_for(boot_time(), kScreen));
  for (uint8_t size = 0; size < camera_sizes_; ++size) {
    const rtp::Input input{MediaKind::kVideo, VideoTrack::kCamera, size};
    tell_encoder(input, session_->outgoing().rate_advice_for(boot_time(), input));
  }
  report_timer_.set(loop_.now() + kReportInterval);
}

void RtpPorts::tell_encoder(rtp::Input input, ByteView rtcp) {
  if (rtcp.empty()) return;
  for (const Destination& to : rtcp_outputs_) to.socket->send(to.address, rtcp);
  if (!rtcp_outputs_.empty()) return;
  const InputPort& port = inputs_[input.index()];
  port.socket->send(port.encoder, rtcp);
  // An encoder with a socket for RTCP listens there (RFC 4961).
  if (port.reported_to != nullptr && port.reporter != port.encoder) {
    port.reported_to->send(port.reporter, rtcp);
  }
}

void RtpPorts::on_feedback(ByteView datagram) {
  for (const uint32_t ssrc : rtp::keyframe_requests(datagram))
    session_->request_keyframe(boot_time(), ssrc);
}

}  // namespace lanternhall
