#include "core/media/pictures.h"

namespace lanternhall::media {
namespace {

// From a keyframe this young, a child catches up before the frames are due.
constexpr Duration kFreshKeyframe = 250ms;
constexpr Duration kOldestKeyframe = 5s;
// An encoder's time to answer, on top of the trip to it and back.
constexpr Duration kAnswerTime = 150ms;
constexpr int kCatchUpSpeed = 4;

}  // namespace

const Stream::Slot* Pictures::stored_keyframe(const Stream& stream) const {
  const std::optional<Number> keyframe = stream.picture.keyframe;
  const Stream::Slot* slot = keyframe ? stream.find(*keyframe, Stage::kHeld) : nullptr;
  const bool usable = slot != nullptr && slot->number >= stream.withdrawn_end &&
                      context_.now - slot->born < kOldestKeyframe && !stream.symbol(*slot).empty();
  return usable ? slot : nullptr;
}

void Pictures::withdraw(const Source& source) {
  for (Stream* stream : streams_.live()) {
    if (!stream->is_video() || source_of(stream->name()) != source.id) continue;
    // Packets outrun the lineup, so what has come since the withdrawal may hold a keyframe.
    const auto since = static_cast<int16_t>(stream->end() - source.withdrawn_end);
    const Number spared = source.has_withdrawn_end() && since > 0 ? static_cast<Number>(since) : 0;
    stream->withdrawn_end =
        std::max(stream->withdrawn_end, stream->end() - std::min(spared, stream->end()));
  }
}

void Pictures::start(Hop& hop, Stream& stream) {
  if (stream.name().speaker == hop.sender.to()) return;
  std::erase_if(hop.catch_ups, [&](const CatchUp& old) { return old.stream == &stream; });
  const Stream::Slot* keyframe = stored_keyframe(stream);
  const bool fresh = keyframe != nullptr && context_.now - keyframe->born <= kFreshKeyframe;
  if (!fresh) keyframes_.ask(stream, stream.end());
  if (keyframe == nullptr || (!fresh && outlet_.budget().nearly_full)) return;
  const Duration wait = fresh ? 0ms : kAnswerTime + 2 * stream.quickest_trip();
  if (stream.is_layered()) hop.gate.open(context_.now, stream.name(), keyframe->number);
  hop.catch_ups.push_back(
      {&stream, keyframe->number, stream.released_end(), context_.now + wait, keyframe->born});
  advance_all();
}

void Pictures::restart(Hop& hop, Stream& stream) {
  const Stream::Slot* keyframe = stored_keyframe(stream);
  if (keyframe != nullptr && context_.now - keyframe->born <= kFreshKeyframe) {
    start(hop, stream);
  } else if (stream.name().speaker != hop.sender.to()) {
    keyframes_.ask(stream, stream.end());
  }
}

void Pictures::resume(Hop& hop, Stream& stream) {
  hop.gate.open(context_.now, stream.name(), 0);
  for (Number number = stream.first(); number < stream.released_end(); ++number) {
    const Stream::Slot* slot = stream.find(number, Stage::kReleased);
    if (slot != nullptr && context_.now - slot->born < kPlayable) outlet_.offer(hop, stream, *slot);
  }
  outlet_.flush();
}

void Pictures::advance_all() {
  catching_up_ = false;
  for (const auto& hop : outlet_.hops()) {
    std::erase_if(hop->catch_ups, [&](CatchUp& catch_up) { return advance(*hop, catch_up); });
    catching_up_ = catching_up_ || !hop->catch_ups.empty();
  }
  outlet_.flush();
}

bool Pictures::advance(Hop& hop, CatchUp& catch_up) {
  const Time now = context_.now;
  Stream& stream = *catch_up.stream;
  if (streams_.is_outlived(stream)) return true;
  const Stream::Slot* keyframe = stored_keyframe(stream);
  // Catching up is abandoned if a newer keyframe has come, if the picture has been withdrawn, or if
  // the child has children of its own, who cannot wait. Nothing since the child came is skipped,
  // because they may need it.
  const bool outdated = keyframe != nullptr && keyframe->born > catch_up.keyframe_born;
  if (outdated || catch_up.next < stream.withdrawn_end ||
      hop.sender.path().audience().listeners > 0) {
    catch_up.next = std::max(catch_up.next, catch_up.live_from);
    catch_up.starts = catch_up.keyframe_born = now;
  }
  if (now < catch_up.starts) return false;
  const Time reached =
      catch_up.keyframe_born + kFreshKeyframe + kCatchUpSpeed * (now - catch_up.starts);
  catch_up.next = std::max(catch_up.next, stream.first());  // numbers may have leapt
  for (; catch_up.next < stream.released_end(); ++catch_up.next) {
    const Stream::Slot* slot = stream.find(catch_up.next, Stage::kReleased);
    if (slot == nullptr) continue;
    if (slot->born > reached) return false;
    if (!hop.gate.passes(stream, slot->number)) return true;
    Stream::Slot renewed = *slot;
    renewed.born =
        std::max(slot->born, now - kLongestHop);  // or it would count as too late to send
    outlet_.offer(hop, stream, renewed);
  }
  return true;
}

// A newcomer seldom attaches to a leaf, so leaves save the memory.
void Pictures::review(bool hosting) {
  Time oldest = kNever;
  if (hosting || !outlet_.hops().empty()) {
    for (const Stream* stream : streams_.live()) {
      // A speaker's own packets wait for their echo, which on a long path takes seconds.
      if (stream->released_end() < stream->end() && !stream->is_layered()) {
        const auto* waiting = stream->find(stream->released_end(), Stage::kHeld);
        const Time born = waiting != nullptr ? waiting->born : kLongAgo;
        oldest = std::min(oldest, std::max(born, context_.now - kOldestKeyframe));
      }
      const auto* keyframe = stream->name().lane == 0 ? stored_keyframe(*stream) : nullptr;
      if (keyframe != nullptr) oldest = std::min(oldest, keyframe->born);
    }
  }
  streams_.store().keep_from(oldest);
  advance();
}

}  // namespace lanternhall::media
