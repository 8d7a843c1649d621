#include "check/meters/reception.h"

#include <algorithm>

namespace lanternhall::check {
namespace {

uint8_t tag_of(Seat speaker) { return static_cast<uint8_t>(1 + speaker % UINT8_MAX); }

}  // namespace

Reception::Outcome Reception::add_audio(Time now, const Stamp& stamp) {
  Mark& mark = grown(audio_.marks, stamp.number);
  if (mark.speaker_tag == tag_of(stamp.speaker)) return Outcome::kDuplicate;
  mark.speaker_tag = tag_of(stamp.speaker);
  mark.got = 1;
  if (now - stamp.captured > kOnTime) return Outcome::kKept;
  mark.on_time = true;
  if (stamp.number <= audio_.newest) return Outcome::kKept;
  audio_.newest = stamp.number;
  return Outcome::kAdvanced;
}

Reception::Outcome Reception::add_video(Time now, const Stamp& stamp) {
  Mark& mark = grown(video_.marks, stamp.number);
  Frame& frame = frames_[stamp.number % kRecentFrames];
  if (mark.speaker_tag == 0) {
    mark = {.speaker_tag = tag_of(stamp.speaker), .on_time = mark.on_time};
    if (frame.number == UINT32_MAX || frame.number < stamp.number) {
      frame = {.captured = stamp.captured, .number = stamp.number};
    }
  }
  // Machines can disagree for an instant on who holds a floor. The first to arrive has the frame.
  if (mark.speaker_tag != tag_of(stamp.speaker)) return Outcome::kKept;
  if (mark.complete || !note_part(frame, stamp)) return Outcome::kDuplicate;
  if (++mark.got < stamp.parts) return Outcome::kKept;

  mark.complete = true;
  if (now - stamp.captured <= kOnTime) mark.on_time = true;
  const bool decodable =
      stamp.since_keyframe == 0 || (stamp.number > 0 && video_.marks[stamp.number - 1].decodable);
  return decodable && decode_from(now, stamp.number) ? Outcome::kAdvanced : Outcome::kKept;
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
bool Reception::decode_from(Time now, uint32_t number) {
  bool advanced = false;
  for (; number < video_.marks.size(); ++number) {
    Mark& mark = video_.marks[number];
    if (!mark.complete || mark.decodable) break;
    mark.decodable = true;
    const Frame& frame = frames_[number % kRecentFrames];
    if (frame.number == number && now - frame.captured <= kOnTime && number > video_.newest) {
      video_.newest = number;
      advanced = true;
    }
  }
  return advanced;
}

void Reception::forget_run() {
  for (Stream* stream : {&audio_, &video_}) {
    for (Mark& mark : stream->marks) mark = {.got = mark.got, .on_time = mark.on_time};
  }
  frames_ = {};
  high_parts_.clear();
}

uint32_t Reception::packets_got(MediaKind kind, uint32_t number) const {
  const std::vector<Mark>& marks = stream(kind).marks;
  return number < marks.size() ? marks[number].got : 0;
}

uint64_t Reception::count_on_time(MediaKind kind, uint32_t first, uint32_t end) const {
  const std::vector<Mark>& marks = stream(kind).marks;
  uint64_t count = 0;
  for (size_t i = first; i < std::min<size_t>(end, marks.size()); ++i) count += marks[i].on_time;
  return count;
}

}  // namespace lanternhall::check
