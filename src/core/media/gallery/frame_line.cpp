#include "core/media/gallery/frame_line.h"

namespace lanternhall::media {
namespace {

// A size that has brought nothing for this long gives way to any other.
constexpr Duration kStalledAfter = 300ms;
// The old size stops at a keyframe of the new one, unless that is this slow to become whole.
constexpr Duration kKeyframeWait = 250ms;
// Ages are estimates, so the same instant may look this much earlier in another lane.
constexpr Duration kSameInstant = 50ms;
// A droppable frame holds up the next for about one repair, and never makes it late.
constexpr Duration kDroppableWait = 150ms;
constexpr Duration kOldestToWait = kPlayable - 120ms;
// An encoder that marks sync frames has made one by then.
constexpr Duration kSyncWait = 1s;

// Past the last packet of the frame that starts here, if it is whole.
std::optional<Number> frame_end(const Stream& stream, Number first) {
  for (Number number = first;; ++number) {
    const Stream::Slot* slot = stream.find(number, Stage::kReleased);
    if (slot == nullptr || stream.symbol(*slot).empty()) return std::nullopt;
    if (number > first && slot->mark.starts_frame()) return number;
    if (slot->mark.ends_frame()) return number + 1;
  }
}

}  // namespace

void FrameLine::note(Stream& stream) {
  if (stream.name().run != name_.run || stream.name().speaker != name_.speaker) {
    *this = {};
    name_ = stream.name();
  }
  streams_[stream.name().lane] = &stream;
}

Stream* FrameLine::stream(Lane lane) const {
  StreamName name = name_;
  name.lane = lane;
  // A stream that has long been quiet may have made way for another.
  return streams_[lane] != nullptr && streams_[lane]->name() == name ? streams_[lane] : nullptr;
}

std::optional<FrameLine::Jump> FrameLine::find_jump(Time now, Level wanted) const {
  const size_t goal = size_of(wanted - 1);
  // Any size up to the wanted one is better than any above it.
  const auto distance = [goal](size_t size) { return size > goal ? size : goal - size; };
  const bool stalled = !size_ || now - last_played_ > kStalledAfter;
  std::optional<Jump> best;
  for (size_t size = 0; size < kMaxLayers; ++size) {
    const Stream* base = stream(base_lane(size));
    if (base == nullptr || base->picture.keyframe < base->played_end) continue;
    const Stream::Slot* keyframe = base->find(*base->picture.keyframe, Stage::kReleased);
    if (keyframe == nullptr || !keyframe->mark.layered() ||
        (size != size_ && base->picture.keyframe_captured + kSameInstant < last_captured_))
      continue;
    if (size != size_ && !stalled && distance(size) >= distance(*size_)) continue;
    if (!best || distance(size) < distance(best->size)) best = {size, keyframe};
  }
  return best;
}

bool FrameLine::advance(Time now, Level wanted, const Play& play) {
  bool played = false;
  const std::optional<Jump> jump = find_jump(now, wanted);
  Stream* next = jump ? stream(base_lane(jump->size)) : nullptr;
  const bool whole = jump && frame_end(*next, jump->keyframe->number);
  const bool resizes =
      jump && jump->size != size_ && (whole || now - next->picture.keyframe_came < kKeyframeWait);
  while (play_next(now, wanted, resizes ? jump->keyframe->born : kNever, play)) played = true;
  if (played) {
    last_played_ = now;
    first_way_out_ = kNever;
  }
  if (!whole || jump->keyframe->number < next->played_end) return played;
  // A hole before a keyframe of the same size may still be repaired in time.
  first_way_out_ = std::min(first_way_out_, jump->keyframe->born);
  if (jump->size == size_ && now - first_way_out_ < kOldestToWait) return played;

  first_way_out_ = kNever;
  size_ = jump->size;
  next->played_end = jump->keyframe->number;
  next_droppable_ = jump->keyframe->mark.woven();
  while (play_next(now, wanted, kNever, play)) last_played_ = now;
  return true;
}

bool FrameLine::play_next(Time now, Level wanted, Time before, const Play& play) {
  Stream* base = size_ ? stream(base_lane(*size_)) : nullptr;
  if (base == nullptr) return false;
  const bool full_rate = wanted != base_lane(*size_) + 1;
  if (full_rate && play_droppable(*base, before, play)) return true;

  Number& next = base->played_end;
  const std::optional<Number> end = frame_end(*base, next);
  const Stream::Slot* first = base->find(next, Stage::kReleased);
  if (!end || first->born >= before) return false;
  if (first->mark.woven() != next_droppable_) {
    waiting_since_ = std::min(waiting_since_, now);
    if (full_rate && in_sync_ && now - waiting_since_ < kDroppableWait &&
        now - first->born < kOldestToWait) {
      return false;
    }
    next_droppable_ = first->mark.woven();
    in_sync_ = false;
  }
  waiting_since_ = kNever;
  in_sync_ = in_sync_ || first->mark.keyframe();
  unsynced_since_ = full_rate && !in_sync_ ? std::min(unsynced_since_, now) : kNever;
  next = play_frame(*base, next, *end, play);
  return true;
}

bool FrameLine::play_droppable(const Stream& base, Time before, const Play& play) {
  Stream* lane = stream(base_lane(*size_) + 1);
  if (lane == nullptr) return false;
  const Number next = Mark::unweave(next_droppable_, lane->end());
  const Stream::Slot* first = lane->find(next, Stage::kReleased);
  if (first == nullptr || first->mark.woven() != Mark::low_bits(base.played_end) ||
      first->born >= before || !(in_sync_ || first->mark.sync())) {
    return false;
  }
  const std::optional<Number> end = frame_end(*lane, next);
  if (!end) return false;
  in_sync_ = true;
  unsynced_since_ = kNever;
  next_droppable_ = Mark::low_bits(play_frame(*lane, next, *end, play));
  return true;
}

bool FrameLine::lacks_sync(Time now) const {
  const Stream* lane = size_ ? stream(base_lane(*size_) + 1) : nullptr;
  return lane != nullptr && unsynced_since_ < now - kSyncWait &&
         now - lane->last_released() < kStalledAfter;
}

Number FrameLine::play_frame(Stream& stream, Number first, Number end, const Play& play) {
  for (Number number = first; number < end; ++number) {
    const Stream::Slot& slot = *stream.find(number, Stage::kReleased);
    last_captured_ = slot.born - stream.forgiven(number);
    play(stream, slot);
  }
  return end;
}

}  // namespace lanternhall::media
