#include "check/meters/reception.h"

#include <algorithm>

namespace lanternhall::check {
namespace {

constexpr uint32_t kLongestReach = 2;

uint8_t tag_of(NodeId speaker) { return static_cast<uint8_t>(1 + speaker % UINT8_MAX); }

}  // namespace

Reception::Outcome Reception::add_audio(Time now, const Stamp& stamp) {
  Mark& mark = grown(audio_, stamp.number);
  if (mark.speaker_tag == tag_of(stamp.speaker)) return Outcome::kDuplicate;
  mark.speaker_tag = tag_of(stamp.speaker);
  mark.got = 1;
  if (now - stamp.captured > kOnTime) return Outcome::kKept;
  mark.on_time = true;
  if (stamp.number <= newest_audio_) return Outcome::kKept;
  newest_audio_ = stamp.number;
  return Outcome::kAdvanced;
}

Reception::Outcome Reception::add_video(Time now, const Stamp& stamp, size_t bytes,
                                        std::vector<Picture>& pictures) {
  Mark& mark = grown(video_, stamp.number);
  Frame& frame = frames_[stamp.number % kRecentFrames];
  if (mark.speaker_tag == 0) {
    mark = {.speaker_tag = tag_of(stamp.speaker), .on_time = mark.on_time};
    if (frame.number == UINT32_MAX || frame.number < stamp.number) {
      frame = {{stamp.captured, stamp.number, 0, stamp.speaker, stamp.floor, stamp.layer}};
    }
  }
  // Machines can disagree for an instant on who holds a floor. The first to arrive has the frame.
  if (mark.speaker_tag != tag_of(stamp.speaker)) return Outcome::kKept;
  if (mark.complete || !note_part(frame, stamp)) return Outcome::kDuplicate;
  if (frame.number == stamp.number) frame.bytes += bytes;
  if (++mark.got < stamp.parts) return Outcome::kKept;

  mark.complete = true;
  if (now - stamp.captured <= kOnTime) mark.on_time = true;
  const bool skips_one = stamp.layered && !stamp.is_droppable();
  mark.reach = stamp.since_keyframe == 0 ? 0 : 1 + (skips_one ? 1 : 0);
  decode_from(now, stamp.number, pictures);
  return Outcome::kKept;
}

// False if the part came before. Of a frame seconds old, only the count of parts is still known.
bool Reception::note_part(Frame& frame, const Stamp& stamp) {
  if (frame.number != stamp.number) return true;
  if (stamp.part >= kMaskedParts) {
    while (!high_parts_.empty() && high_parts_.begin()->first + kRecentFrames < stamp.number) {
      high_parts_.erase(high_parts_.begin());
    }
    return high_parts_.emplace(stamp.number, stamp.part).second;
  }
  const uint64_t before = frame.parts;
  frame.parts |= uint64_t{1} << stamp.part;
  return frame.parts != before;
}

// One frame can free all of the complete ones that waited for it.
void Reception::decode_from(Time now, uint32_t number, std::vector<Picture>& pictures) {
  for (size_t end = number + 1; number < std::min(end, video_.size()); ++number) {
    Mark& mark = video_[number];
    if (!mark.complete || mark.decodable) continue;
    if (mark.reach > 0 && (number < mark.reach || !video_[number - mark.reach].decodable)) continue;
    mark.decodable = true;
    end = number + 1 + kLongestReach;
    const Frame& frame = frames_[number % kRecentFrames];
    if (frame.number == number && now - frame.captured <= kOnTime) pictures.push_back(frame);
  }
}

void Reception::forget_run() {
  for (std::vector<Mark>* marks : {&audio_, &video_}) {
    for (Mark& mark : *marks) mark = {.got = mark.got, .on_time = mark.on_time};
  }
  frames_ = {};
  high_parts_.clear();
}

uint32_t Reception::packets_got(MediaKind kind, uint32_t number) const {
  const std::vector<Mark>& marks = marks_of(kind);
  return number < marks.size() ? marks[number].got : 0;
}

uint64_t Reception::count_on_time(MediaKind kind, uint32_t first, uint32_t end) const {
  const std::vector<Mark>& marks = marks_of(kind);
  uint64_t count = 0;
  for (size_t i = first; i < std::min<size_t>(end, marks.size()); ++i) count += marks[i].on_time;
  return count;
}

}  // namespace lanternhall::check
