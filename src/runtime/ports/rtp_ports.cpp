#include "runtime/ports/rtp_ports.h"

#include <fmt/format.h>

#include <fstream>

#include "rtp/rtcp.h"
#include "rtp/sdp.h"
#include "runtime/os/files.h"
#include "runtime/text/text.h"

namespace lanternhall {
namespace {

constexpr Duration kWarningInterval = 10s;

constexpr size_t index_of(MediaKind kind) { return static_cast<size_t>(kind); }
constexpr size_t kVideo = index_of(MediaKind::kVideo);

Address parse_destination(const std::string& text) {
  Address address = parse_address(text);
  if (address.port == 0) throw std::runtime_error("cannot send to port 0 of " + printable(text));
  return address;
}

bool reaches(const Address& destination, const Address& bound) {
  return destination.port == bound.port &&
         (destination.ip == bound.ip || is_wildcard(destination) ||
          (is_wildcard(bound) && is_loopback(destination)));
}

}  // namespace

RtpPorts::RtpPorts(EventLoop& loop, const RtpOptions& options, Listener& listener)
    : loop_(loop),
      listener_(listener),
      buffers_(loop),
      feedback_handler_([this](const Address&, ByteView datagram) { on_feedback(datagram); }),
      sdp_dir_(options.sdp_dir) {
  open_lane(MediaKind::kAudio, options.audio_in, options.audio_out);
  open_lane(MediaKind::kVideo, options.video_in, options.video_out);
  for (const Lane& out : lanes_) {
    for (const Lane& in : lanes_) {
      if (out.output && in.input && reaches(out.player, in.input->address())) {
        throw std::runtime_error(to_string(out.player) +
                                 " is both an input and an output, which would echo the call");
      }
    }
  }
  if (!options.rtcp_out.empty()) {
    rtcp_address_ = parse_destination(options.rtcp_out);
    rtcp_socket_ = socket_towards(rtcp_address_);
  }
  if (!sdp_dir_.empty()) {
    make_private_folder(sdp_dir_);
    file_thread_ = std::make_unique<Workers>(1);
  }
}

RtpPorts::~RtpPorts() {
  for (const auto& [id, speaker] : speakers_) withdraw(speaker);
}

void RtpPorts::open_lane(MediaKind kind, const std::string& input, const std::string& output) {
  Lane& lane = lanes_[index_of(kind)];
  if (!input.empty()) {
    lane.input = std::make_unique<UdpSocket>(
        buffers_, parse_address(input),
        [this, kind](const Address& from, ByteView datagram) { on_input(kind, from, datagram); });
  }
  if (!output.empty()) {
    lane.player = parse_destination(output);
    lane.output = socket_towards(lane.player);
  }
}

// Open to the network only if the far end is on the network.
std::unique_ptr<UdpSocket> RtpPorts::socket_towards(const Address& address) {
  const Address local = is_loopback(address) ? Address{address.ip} : Address{};
  return std::make_unique<UdpSocket>(buffers_, local, feedback_handler_);
}

std::optional<Address> RtpPorts::input_address(MediaKind kind) const {
  const Lane& lane = lanes_[index_of(kind)];
  return lane.input ? std::optional(lane.input->address()) : std::nullopt;
}

void RtpPorts::on_input(MediaKind kind, const Address& from, ByteView datagram) {
  if (rtp::is_rtcp(datagram)) return;
  Lane& lane = lanes_[index_of(kind)];
  lane.encoder = from;
  if (session_->publish(lane.inspector.inspect(datagram))) return;
  if (loop_.now() - oversized_reported_ < kWarningInterval) return;
  oversized_reported_ = loop_.now();
  listener_.on_warning(fmt::format(
      "dropped a packet of {} bytes on {}: the limit is {} bytes, so lower the encoder's packet "
      "size",
      datagram.size(), to_string(lane.input->address()), kMaxPayloadBytes));
}

void RtpPorts::on_media(MemberId speaker_id, const MediaPacket& packet) {
  const Lane& lane = lanes_[index_of(packet.kind)];
  if (lane.output) lane.output->send(lane.player, packet.payload);

  const std::string_view name = session_->peer().name_of(speaker_id);
  if (name.empty()) return;
  Speaker& speaker = speakers_[speaker_id];
  if (speaker.name != name) speaker = {std::string(name)};
  rtp::Inspector& track = speaker.tracks[index_of(packet.kind)];
  track.inspect(packet.payload);
  if (!file_thread_) return;

  rtp::Splicer& played = speaker.played[index_of(packet.kind)];
  const std::optional<rtp::Stream> before = played.stream();
  const rtp::Codec codec = track.stream().value_or(rtp::Stream{}).codec;
  const ByteView spliced = played.splice(loop_.now(), packet.payload, codec);
  if (played.stream() != before) describe(speaker);
  if (speaker.ports && !spliced.empty() &&
      speaker.ports->send({.kind = packet.kind, .payload = spliced})) {
    loop_.post([this, speaker_id] { session_->request_keyframe(speaker_id); });
  }
}

void RtpPorts::on_event(const Event& event) {
  if (std::holds_alternative<KeyframeWanted>(event)) ask_encoder_for_keyframe();
  if (const auto* applied = std::get_if<Applied>(&event)) {
    if (applied->kind == EventKind::kLeave) forget(applied->from);
    if (applied->kind == EventKind::kKick) forget(applied->target);
  }
}

void RtpPorts::ask_encoder_for_keyframe() {
  const Lane& lane = lanes_[kVideo];
  const std::optional<rtp::Stream>& stream = lane.inspector.stream();
  if (!stream) return;
  const Bytes request = rtp::build_keyframe_request(stream->ssrc, ++keyframe_requests_);
  if (rtcp_socket_) {
    rtcp_socket_->send(rtcp_address_, request);
  } else {
    lane.input->send(lane.encoder, request);
  }
}

void RtpPorts::on_feedback(ByteView datagram) {
  for (const uint32_t ssrc : rtp::keyframe_requests(datagram)) {
    for (const auto& [id, speaker] : speakers_) {
      const auto named = [ssrc](const auto& stream) { return stream && stream->ssrc == ssrc; };
      if (named(speaker.tracks[kVideo].stream()) || named(speaker.played[kVideo].stream())) {
        session_->request_keyframe(id);
      }
    }
  }
}

bool RtpPorts::request_keyframe(std::string_view name) {
  const auto found = std::ranges::find(
      speakers_, name, [](const auto& entry) -> std::string_view { return entry.second.name; });
  if (found == speakers_.end()) return false;
  session_->request_keyframe(found->first);
  return true;
}

void RtpPorts::describe(Speaker& speaker) {
  try {
    if (!speaker.ports) speaker.ports = std::make_unique<PlayerPorts>(buffers_, feedback_handler_);
  } catch (const std::runtime_error& error) {
    return listener_.on_warning(error.what());
  }
  std::vector<rtp::Track> tracks;
  for (const MediaKind kind : {MediaKind::kAudio, MediaKind::kVideo}) {
    const std::optional<rtp::Stream>& stream = speaker.played[index_of(kind)].stream();
    if (stream) tracks.push_back({*stream, speaker.ports->port(kind)});
  }
  // No two speakers on one machine hold the same port.
  const rtp::Origin origin{speaker.ports->port(MediaKind::kAudio), ++speaker.descriptions};
  const std::optional<std::string> text =
      rtp::describe(speaker.name, origin, PlayerPorts::kIp, tracks);
  if (!text) return;
  speaker.description = *text;
  file_thread_->add([this, name = speaker.name, text = *text] {
    try {
      write_private_file(sdp_file(name), text, IfPresent::kReplace);
      loop_.post([this, name] { listener_.on_sdp(name, sdp_file(name)); });
    } catch (const std::runtime_error& error) {
      loop_.post([this, failure = std::string(error.what())] { listener_.on_warning(failure); });
    }
  });
}

void RtpPorts::forget(const std::string& name) {
  for (const auto& [id, speaker] : speakers_) {
    if (speaker.name == name) withdraw(speaker);
  }
  std::erase_if(speakers_, [&](const auto& entry) { return entry.second.name == name; });
}

// A peer that shares the folder may have put its own description in this one's place.
void RtpPorts::withdraw(const Speaker& speaker) {
  if (speaker.description.empty()) return;
  file_thread_->add([file = sdp_file(speaker.name), ours = speaker.description] {
    std::string found;
    std::getline(std::ifstream(file), found, '\0');
    if (found == ours) unlink(file.c_str());
  });
}

std::filesystem::path RtpPorts::sdp_file(const std::string& name) const {
  return sdp_dir_ / (file_name_for(name) + ".sdp");
}

}  // namespace lanternhall
