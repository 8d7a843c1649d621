#include "lanternhall/splicer.h"

#include <deque>
#include <stdexcept>

#include "rtp/h264.h"
#include "rtp/sdp.h"
#include "rtp/splicer.h"
#include "rtp/unit_gate.h"
#include "runtime/os/event_loop.h"

namespace lanternhall {
namespace {

using Type = CallEvent::Type;

constexpr size_t kMostWaiting = 512;
constexpr Duration kOldestWaiting = 500ms;

}  // namespace

class Splicer::Line {
 public:
  Line(Track track, uint32_t ssrc, PayloadTypes payload_types)
      : kind_(track == Track::kAudio ? MediaKind::kAudio : MediaKind::kVideo),
        event_type_(track == Track::kAudio   ? Type::kAudio
                    : track == Track::kVideo ? Type::kVideo
                                             : Type::kScreen),
        ssrc_(ssrc),
        payload_types_(std::move(payload_types)) {}

  void take(Time now, const CallEvent& event, const Play& play) {
    if (event.type == Type::kSenderReport && event.name == speaker_) return report(event, play);
    const std::optional<rtp::Packet> packet = rtp::parse(event.packet);
    if (event.type != event_type_ || !packet) return;
    if (event.name != speaker_) change_hands(event.name);

    const auto type = payload_types_.find(event.text);
    const bool accepted = type != payload_types_.end();
    if (!accepted && last_ && last_->source == packet->ssrc) return splicer_.leave_out(*packet);
    if (waiting_.size() == kMostWaiting) waiting_.pop_front();
    waiting_.push_back({now, *packet, event.packet});
    waiting_.back().header.payload = {};
    if (!accepted || !inspector_.inspect(now, *packet).main) return;
    waiting_.back().awaits_pace = splicer_.awaits_pace(now, *packet);
    if (waiting_.back().awaits_pace) return;

    std::erase_if(waiting_, [&](const Waiting& one) {
      return one.header.ssrc != packet->ssrc || one.header.payload_type != packet->payload_type ||
             (!one.awaits_pace && now - one.arrived > kOldestWaiting) ||
             rtp::is_replayed(one.header, *packet);
    });
    const rtp::Codec codec = rtp::codec_named(event.text);
    if (codec == rtp::Codec::kH264 && !clears_leavers_picture(*packet)) return;
    const auto awaits_beginning = [&](const Waiting& one) {
      return now - one.arrived < rtp::Splicer::kLongestRepair &&
             splicer_.lacks_beginning(now, rtp::parse(one.datagram).value_or(rtp::Packet{}), codec);
    };
    if (std::ranges::all_of(waiting_, awaits_beginning)) return;
    std::ranges::sort(waiting_, {}, [&](const Waiting& one) {
      return rtp::steps_from(packet->sequence, one.header.sequence);
    });
    while (!waiting_.empty()) {
      Waiting next = std::move(waiting_.front());
      waiting_.pop_front();  // `play` may throw
      pass(next, codec, type->second, play);
    }
  }

 private:
  struct Waiting {
    Time arrived;
    rtp::Packet header;
    Bytes datagram;
    bool awaits_pace = false;
  };
  struct Played {
    uint32_t source = 0;
    uint32_t timestamp_shift = 0;
  };

  void change_hands(const std::string& speaker) {
    speaker_ = speaker;
    has_leavers_picture_ = has_leavers_picture_ || last_.has_value();
    inspector_ = rtp::Inspector(kind_);
    splicer_.cut();
    waiting_.clear();
    last_.reset();
  }

  // H.264 has no counter by which to tell a decoder that the frames before a newcomer's first
  // keyframe do not build on the picture that it has. So they are dropped.
  bool clears_leavers_picture(const rtp::Packet& packet) {
    if (!has_leavers_picture_) return true;
    if (!rtp::parse_h264(packet.payload).value_or(rtp::H264Payload{}).profile_and_level)
      return false;
    std::erase_if(waiting_, [&](const Waiting& one) {
      return rtp::steps_from(packet.sequence, one.header.sequence) < 0;
    });
    return true;
  }

  void pass(Waiting& one, rtp::Codec codec, uint8_t payload_type, const Play& play) {
    const ByteView spliced = splicer_.splice(one.arrived, one.datagram, {.codec = codec});
    std::optional<rtp::Packet> header = rtp::parse(spliced);
    if (!header) return;
    header->ssrc = ssrc_;
    header->payload_type = payload_type;
    has_leavers_picture_ = false;
    last_ = {one.header.ssrc, header->timestamp - one.header.timestamp};
    one.datagram.assign(spliced.begin(), spliced.end());
    rtp::rewrite_header(one.datagram, *header);
    units_.take(splicer_.runs_ended(), codec == rtp::Codec::kH264, one.datagram, play);
  }

  void report(const CallEvent& event, const Play& play) const {
    for (rtp::SenderReport report : rtp::sender_reports(event.packet)) {
      if (!last_ || report.ssrc != last_->source) continue;
      report.ssrc = ssrc_;
      report.timestamp += last_->timestamp_shift;
      play(rtp::build_sender_report(report, event.name));
    }
  }

  MediaKind kind_;
  Type event_type_;
  uint32_t ssrc_;
  PayloadTypes payload_types_;
  std::string speaker_;
  rtp::Inspector inspector_{kind_};
  rtp::Splicer splicer_{kind_};
  rtp::UnitGate units_;
  std::deque<Waiting> waiting_;  // until their codec is known, or their SSRC is the main one
  std::optional<Played> last_;
  bool has_leavers_picture_ = false;
};

Splicer::Splicer(Track track, uint32_t ssrc, PayloadTypes payload_types) {
  for (const auto& [codec, type] : payload_types) {
    if (type >= rtp::kMarker) throw std::invalid_argument("a payload type is at most 127");
  }
  std::erase_if(payload_types, [](const auto& entry) {
    return rtp::codec_named(entry.first) == rtp::Codec::kUnknown;
  });
  line_ = std::make_unique<Line>(track, ssrc, std::move(payload_types));
}

Splicer::Splicer(Splicer&& other) noexcept = default;
Splicer& Splicer::operator=(Splicer&& other) noexcept = default;
Splicer::~Splicer() = default;

void Splicer::splice(const CallEvent& event, const Play& play) {
  line_->take(boot_time(), event, play);
}

}  // namespace lanternhall
