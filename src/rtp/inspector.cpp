#include "rtp/inspector.h"

#include <algorithm>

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
  return witness.codec() != Codec::kUnknown && witness.codec() != Codec::kDtmf;
}

Inspector::Finding Inspector::inspect(Time now, const Packet& packet) {
  Source& source = source_of(packet);
  source.heard = now;
  if (kind_ == MediaKind::kAudio) {
    source.witness.hear(now, packet);
  } else if (source.witness.see(packet)) {
    source.keyframe_timestamp = packet.timestamp;
  }
  const bool keyframe = source.keyframe_timestamp == packet.timestamp;
  // Padding may follow under the same timestamp, and relays would take it for a new keyframe.
  if (source.witness.frame_ended()) source.keyframe_timestamp.reset();

  if (packet.ssrc != main_) {
    if (source.packets_alone == 0) source.alone_since = now;
    source.packets_alone += packet.payload.empty() ? 0 : 1;
    if (takes_over(now, source)) {
      for (Source& other : sources_) other.overlapped = other.overlapped || other.ssrc == main_;
      main_ = packet.ssrc;
    }
  }
  if (packet.ssrc == main_) {
    main_heard_ = now;
    for (Source& other : sources_) {
      other.overlapped = other.ssrc != main_ && (other.overlapped || other.packets_alone > 0);
      other.packets_alone = 0;
    }
  }
  const CodecWitness& witness = source.witness;
  return {{packet.ssrc, packet.payload_type, witness.codec(), witness.profile_and_level()},
          packet.ssrc == main_,
          keyframe,
          witness.undecided(),
          witness.frame_ended(),
          witness.markers_end_frames(),
          witness.refreshes_gradually()};
}

bool Inspector::takes_over(Time now, const Source& rival) const {
  if (!main_) return true;
  const bool long_alone = now - rival.alone_since > kLongestPause;
  if (!rival.playable()) return long_alone && rival.packets_alone > kMoreThanRepairs;
  const bool main_playable = std::ranges::any_of(
      sources_, [this](const Source& one) { return one.ssrc == main_ && one.playable(); });
  return !main_playable || long_alone ||
         (!rival.overlapped && now - main_heard_ > kShortestRestart);
}

Inspector::Source& Inspector::source_of(const Packet& packet) {
  const auto found = std::ranges::find_if(sources_, [&](const Source& one) {
    return one.ssrc == packet.ssrc && one.payload_type == packet.payload_type;
  });
  if (found != sources_.end()) return *found;
  if (sources_.size() == kMaxSources) {
    sources_.erase(std::ranges::min_element(sources_, {}, [this](const Source& one) {
      return std::pair(one.ssrc == main_, one.heard);
    }));
  }
  return sources_.emplace_back(Source{.ssrc = packet.ssrc, .payload_type = packet.payload_type});
}

std::vector<uint32_t> Inspector::ssrcs() const {
  std::vector<uint32_t> found;
  if (main_) found.push_back(*main_);
  for (const Source& source : sources_) {
    const bool current = source.heard > main_heard_ - kLongestPause && source.ssrc != main_;
    if (current && source.playable()) found.push_back(source.ssrc);
  }
  return found;
}

}  // namespace lanternhall::rtp
