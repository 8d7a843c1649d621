#include "rtp/inspector.h"

#include <algorithm>
#include <utility>

namespace lanternhall::rtp {
namespace {

constexpr size_t kMaxSources = 16;
// No encoder restarts faster, and one that is still running seldom pauses for longer.
constexpr Duration kShortestRestart = 100ms;
// How long a rival must be sent alone, if it may be no more than the main stream's companion.
constexpr Duration kLongestPause = 1s;
constexpr size_t kMoreThanRepairs = 50;

}  // namespace

bool Inspector::Source::playable() const {
  return detector.codec() != Codec::kUnknown && detector.codec() != Codec::kDtmf;
}

void Inspector::Source::see(Time now, const Packet& packet) {
  using Sign = CodecDetector::Sign;
  const Sign sign = detector.see(packet);
  if (sign == Sign::kNone || keyframe_timestamp == packet.timestamp) return;
  const bool has_parameters = now - parameters_came < kLongestSliceWait;
  parameters_came = sign == Sign::kParameters ? now : kLongAgo;
  if (sign == Sign::kKeyframe || (sign == Sign::kEntry && has_parameters)) {
    keyframe_timestamp = packet.timestamp;
  }
}

Inspector::Finding Inspector::inspect(Time now, const Packet& packet) {
  Source& source = source_of(now, packet);
  const bool had_paused = now - std::exchange(source.heard, now) > kLongestPause;
  source.ended = false;
  if (kind_ == MediaKind::kAudio) {
    source.detector.hear(now, packet);
  } else {
    source.see(now, packet);
  }
  const bool awaits_slice = now - source.parameters_came < kLongestSliceWait;
  const bool keyframe = awaits_slice || source.keyframe_timestamp == packet.timestamp;
  // Padding may follow under the same timestamp, and relays would take it for a new keyframe.
  if (source.detector.frame_ended()) source.keyframe_timestamp.reset();

  if (packet.ssrc != main_) {
    if (keyframe && had_paused) {  // an encoder that has started again under an earlier SSRC
      source.began = now;
      source.packets_alone = 0;
      source.overlapped = false;
    }
    if (source.packets_alone == 0) source.alone_since = now;
    source.packets_alone += packet.payload.empty() ? 0 : 1;
    if (takes_over(now, source)) make_main(packet.ssrc);
  }
  if (packet.ssrc == main_) note_main_heard(now);
  const CodecDetector& detector = source.detector;
  return {{packet.ssrc, packet.payload_type, detector.codec(), detector.profile_and_level()},
          packet.ssrc == main_,
          keyframe,
          awaits_slice,
          detector.undecided(),
          detector.frame_ended(),
          detector.markers_end_frames(),
          detector.refreshes_gradually()};
}

void Inspector::make_main(uint32_t ssrc) {
  for (Source& other : sources_) other.overlapped = other.overlapped || other.ssrc == main_;
  main_ = ssrc;
}

void Inspector::note_main_heard(Time time) {
  main_heard_ = time;
  for (Source& other : sources_) {
    other.overlapped = other.ssrc != main_ && (other.overlapped || other.packets_alone > 0);
    other.packets_alone = 0;
  }
}

Time Inspector::successor_due() const {
  const Source* next = successor();
  return next != nullptr && next->packets_alone > 0 ? next->alone_since + kLongestPause : kNever;
}

const Inspector::Source* Inspector::successor() const {
  const Source* newest = nullptr;
  for (const Source& source : sources_) {
    const bool counts = source.ssrc == main_ || (is_current(source) && !source.ended);
    if (counts && (newest == nullptr || source.began >= newest->began)) newest = &source;
  }
  return newest != nullptr && newest->ssrc != main_ ? newest : nullptr;
}

std::optional<Time> Inspector::successor_began() const {
  const Source* next = successor();
  return next != nullptr ? std::optional(next->began) : std::nullopt;
}

bool Inspector::let_successor_take_over() {
  const Source* next = successor();
  if (next == nullptr) return false;
  make_main(next->ssrc);
  note_main_heard(std::max(main_heard_, next->heard));
  return true;
}

void Inspector::note_end(uint32_t ssrc) {
  for (Source& source : sources_) source.ended = source.ended || source.ssrc == ssrc;
}

bool Inspector::is_current(const Source& source) const {
  return source.playable() && source.heard > main_heard_ - kLongestPause;
}

bool Inspector::takes_over(Time now, const Source& rival) const {
  if (!main_) return true;
  const bool long_alone = now - rival.alone_since > kLongestPause;
  if (!rival.playable()) return long_alone && rival.packets_alone > kMoreThanRepairs;
  const bool main_plays = std::ranges::any_of(sources_, [this](const Source& one) {
    return one.ssrc == main_ && one.playable() && !one.ended;
  });
  return !main_plays || long_alone || (!rival.overlapped && now - main_heard_ > kShortestRestart);
}

Inspector::Source& Inspector::source_of(Time now, const Packet& packet) {
  const auto found = std::ranges::find_if(sources_, [&](const Source& one) {
    return one.ssrc == packet.ssrc && one.payload_type == packet.payload_type;
  });
  if (found != sources_.end()) return *found;
  if (sources_.size() == kMaxSources) {
    sources_.erase(std::ranges::min_element(sources_, {}, [this](const Source& one) {
      return std::pair(one.ssrc == main_, one.heard);
    }));
  }
  return sources_.emplace_back(
      Source{.ssrc = packet.ssrc, .payload_type = packet.payload_type, .began = now});
}

std::vector<uint32_t> Inspector::ssrcs() const {
  std::vector<uint32_t> found;
  if (main_) found.push_back(*main_);
  for (const Source& source : sources_) {
    if (source.ssrc != main_ && is_current(source)) found.push_back(source.ssrc);
  }
  return found;
}

}  // namespace lanternhall::rtp
