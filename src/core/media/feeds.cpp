#include "core/media/feeds.h"

#include "core/media/store/cursors.h"

namespace lanternhall::media {
namespace {

constexpr Duration kNewcomerAudio = 40ms;
// Any older, and the replay would run out of time on its way.
constexpr Duration kLongestReplay = 600ms;

}  // namespace

void Feeds::open(MemberId child, ByteView cursors, bool was_fed) {
  Hop& hop = outlet_.open(child, Direction::kFeed);
  switchboard_.on_feed_opened(hop, cursors);
  for (Stream* stream : streams_.live()) {
    if (stream->silenced || context_.now - stream->last_released() > kDecodable) continue;
    if (stream->is_video()) {
      replay_video(hop, *stream, cursors);
    } else {
      replay_audio(hop, *stream, cursors, was_fed);
    }
  }
  outlet_.flush();
}

void Feeds::replay_audio(Hop& hop, Stream& stream, ByteView cursors, bool was_fed) {
  const std::optional<Cursor> known = find_cursor(cursors, stream.name());
  const Cursor cursor = known.value_or(Cursor{});
  // If the speaker has been silent and the child was not getting that silence, the child has missed
  // nothing.
  const bool missed = known || (was_fed && context_.now - stream.last_talked < kPlayable);
  const Duration oldest = missed ? kPlayable : kNewcomerAudio;
  std::optional<Time> freshest;
  for (Number number = stream.released_end(); number > stream.first(); --number) {
    const Stream::Slot* slot = stream.find(number - 1, Stage::kReleased);
    if (slot == nullptr) continue;
    if (!freshest) freshest = slot->born;
    if (*freshest - slot->born > oldest) return;
    if (cursor.lacks(slot->number)) outlet_.offer(hop, stream, *slot);
  }
}

bool Feeds::can_replay(const Stream& stream, Number from) const {
  if (from < stream.first()) return false;
  for (Number number = from; number < stream.released_end(); ++number) {
    const Stream::Slot* slot = stream.find(number, Stage::kHeld);
    if (slot != nullptr) return context_.now - slot->born < kLongestReplay;
  }
  return true;
}

// A camera that has only just begun is in no lineup yet, so nothing else would send its start.
void Feeds::start_stranger(Hop& hop, Stream& stream) {
  if (hop.gate.planned(source_of(stream.name())) != 0) return;
  const Number first = std::max(stream.first(), stream.withdrawn_end);
  for (Number number = first; number < stream.released_end(); ++number) {
    const Stream::Slot* slot = stream.find(number, Stage::kReleased);
    if (slot == nullptr) continue;
    if (context_.now - slot->born > kPlayable) return;
    hop.gate.opens(context_.now, stream, *slot);
    outlet_.offer(hop, stream, *slot);
  }
}

void Feeds::replay_video(Hop& hop, Stream& stream, ByteView cursors) {
  const std::optional<Cursor> cursor = find_cursor(cursors, stream.name());
  const auto replayable = [&](Number number) {
    const Stream::Slot* slot = stream.find(number, Stage::kReleased);
    return slot != nullptr && context_.now - slot->born < kDecodable ? slot : nullptr;
  };
  if (!cursor) return start_stranger(hop, stream);
  if (!hop.gate.passes(stream, stream.released_end())) return;
  if (!can_replay(stream, cursor->end)) return pictures_.restart(hop, stream);
  for (Number number = stream.first(); number < stream.released_end(); ++number) {
    const Stream::Slot* slot = cursor->lacks(number) ? replayable(number) : nullptr;
    if (slot != nullptr) outlet_.replay(hop, stream, *slot, *cursor);
  }
}

// A frame's end may never be marked, and its speaker's children wait for the echo.
void Feeds::echo_open_frames(Hop& hop) {
  for (Stream* stream : streams_.live()) {
    if (stream->name().speaker != hop.sender.to()) continue;
    const Stream::Slot* last = stream->find(stream->released_end() - 1, Stage::kReleased);
    if (last != nullptr && !last->mark.ends_group() && context_.now - last->born < kDecodable) {
      outlet_.offer(hop, *stream, *last);
    }
  }
}

void Feeds::on_report(MemberId child, Reader& body) {
  const Report report = read_report(body);
  Hop* hop = outlet_.find(child, Direction::kFeed);
  if (!body.ok() || hop == nullptr || !outlet_.on_report(*hop, report)) return;
  hop->confirmed = true;
  outlet_.flush();
}

void Feeds::review() {
  for (const auto& hop : outlet_.hops()) {
    if (hop->direction == Direction::kFeed) echo_open_frames(*hop);
  }
}

}  // namespace lanternhall::media
