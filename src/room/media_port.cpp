#include "room/media_port.h"

#include "rtp/extensions.h"
#include "rtp/frame_assembler.h"

namespace lanternhall::room {
namespace {

using Kind = MediaRecord::Kind;
using Type = CallEvent::Type;

constexpr size_t kLargestPacket = 1500;

}  // namespace

HeaderExtensions extensions_from_page() {
  return {{rtp::kUsualAudioLevelId, std::string(rtp::kAudioLevelUri)}};
}

HeaderExtensions extensions_to_page() {
  return {{rtp::FrameAssembler::kRotationId, std::string(rtp::kRotationUri)}};
}

void MediaPort::on_event(Time now, const CallEvent& event) {
  const auto pass_on = [&](Kind kind, Track track) {
    append_record(message_, {kind, track, 0, event.name, event.packet});
  };
  switch (event.type) {
    case Type::kAudio:
      return pass_on(Kind::kRtp, Track::kAudio);
    case Type::kVideo:
      return pass_on(Kind::kRtp, Track::kVideo);
    case Type::kScreen:
      return pass_on(Kind::kRtp, Track::kScreen);
    case Type::kSenderReport:
      return pass_on(Kind::kSenderReport, {});
    case Type::kKeyframeWanted:
      return append_record(message_, {Kind::kKeyframe, Track::kVideo, event.index});
    case Type::kScreenKeyframeWanted:
      return append_record(message_, {Kind::kKeyframe, Track::kScreen});
    case Type::kSend:
      status_.camera_kbps = participant_.layers_kbps(Track::kVideo);
      status_.screen_kbps = participant_.layers_kbps(Track::kScreen);
      return add_status(now);
    case Type::kShowing:
      status_.screens.clear();
      for (const ShownTrack& shown : participant_.showing()) {
        if (shown.track == Track::kScreen) status_.screens.push_back(shown.name);
      }
      return add_status(now);
    default:
      return;
  }
}

void MediaPort::add_status(Time now) {
  status_due_ = now + MediaStatus::kInterval;
  const auto stamp = static_cast<uint64_t>(now.time_since_epoch().count());
  append_record(message_, {.kind = Kind::kStatus, .number = stamp, .bytes = serialise(status_)});
  for (const auto& [track, size] : std::exchange(broken_, {})) {
    append_record(message_, {Kind::kKeyframe, track, size});
  }
}

Bytes MediaPort::take_message(Time now) {
  if (now >= status_due_) add_status(now);
  return std::exchange(message_, {});
}

// A page goes on sending while its member is stopped. Passed on, that would put every listener
// seconds behind.
void MediaPort::receive(Time now, ByteView message) {
  bool fresh = false;
  for_each_record(message, [&](const MediaRecord& record) {
    if (record.kind == Kind::kStatus) {
      fresh = Time{Duration{static_cast<int64_t>(record.number)}} >= now - MediaStatus::kGoodFor;
    }
    if (record.kind == Kind::kKeyframe) participant_.request_keyframe(record.name);
    if (record.kind == Kind::kReplayScreen) participant_.replay_screen(record.name);
    const size_t sizes = record.track == Track::kVideo ? kCameraSizes : 1;
    if (record.kind != Kind::kRtp || record.number >= sizes) return;
    if (fresh && record.bytes.size() <= kLargestPacket) {
      participant_.send_rtp(record.track, static_cast<uint8_t>(record.number), record.bytes);
    } else if (record.track != Track::kAudio) {
      broken_.emplace(record.track, record.number);
    }
  });
}

}  // namespace lanternhall::room
