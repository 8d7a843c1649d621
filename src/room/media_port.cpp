#include "room/media_port.h"

#include "rtp/extensions.h"
#include "rtp/frame_assembler.h"

namespace lanternhall::room {
namespace {

using Kind = MediaRecord::Kind;
using Type = CallEvent::Type;

constexpr size_t kLargestPacket = 1500;
constexpr Duration kPicturesWait = 16ms;

}  // namespace

HeaderExtensions extensions_from_page() {
  return {{rtp::kUsualAudioLevelId, std::string(rtp::kAudioLevelUri)}};
}

HeaderExtensions extensions_to_page() {
  return {{rtp::FrameAssembler::kRotationId, std::string(rtp::kRotationUri)}};
}

void MediaPort::on_event(Time now, const CallEvent& event) {
  switch (event.type) {
    case Type::kAudio:
      return add(now, {Kind::kRtp, Track::kAudio, 0, event.name, event.packet});
    case Type::kVideo:
      return add_picture(now, Track::kVideo, event);
    case Type::kScreen:
      return add_picture(now, Track::kScreen, event);
    case Type::kSenderReport:
      return add(now, {Kind::kSenderReport, {}, 0, event.name, event.packet});
    case Type::kKeyframeWanted:
      return add(now, {Kind::kKeyframe, Track::kVideo, event.index});
    case Type::kScreenKeyframeWanted:
      return add(now, {Kind::kKeyframe, Track::kScreen});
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

void MediaPort::add(Time due, const MediaRecord& record) {
  due_ = std::min(due_, due);
  append_record(message_, record);
}

// Each message wakes the page's Worker, which costs more than what is in it. So packets wait for
// the end of their frame, and the frames of a gallery go together, once for each of a screen's.
void MediaPort::add_picture(Time now, Track track, const CallEvent& event) {
  const bool ends_a_frame = rtp::parse(event.packet).value_or(rtp::Packet{}).marker;
  ends_a_frame_ |= ends_a_frame;
  add((ends_a_frame ? frames_taken_ : now) + kPicturesWait,
      {Kind::kRtp, track, 0, event.name, event.packet});
}

void MediaPort::add_status(Time now) {
  status_due_ = now + MediaStatus::kInterval;
  const auto stamp = static_cast<uint64_t>(now.time_since_epoch().count());
  add(now, {.kind = Kind::kStatus, .number = stamp, .bytes = serialise(status_)});
  for (const auto& [track, size] : std::exchange(broken_, {})) {
    add(now, {Kind::kKeyframe, track, size});
  }
}

Bytes MediaPort::take_message(Time now) {
  if (now >= status_due_) add_status(now);
  due_ = kNever;
  if (std::exchange(ends_a_frame_, false)) frames_taken_ = now;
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
