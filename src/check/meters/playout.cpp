#include "check/meters/playout.h"

#include <algorithm>

#include "check/base/synthetic.h"
#include "endpoint/audio/jitter_buffer.h"

namespace lanternhall::check {

void Playout::note(Delays& delays, uint32_t number, Duration delay) {
  uint16_t& noted = grown(delays, number);
  if (noted == 0) noted = std::clamp<int64_t>(1 + delay / 1ms, 1, UINT16_MAX);
}

std::optional<Duration> Playout::delay_of(const Delays& delays, uint32_t number) {
  if (number >= delays.size() || delays[number] == 0) return std::nullopt;
  return 1ms * (delays[number] - 1);
}

// From capture to playing, for each speaker.
std::map<NodeId, Duration> Playout::holds(const Window& window) const {
  std::map<NodeId, std::vector<Duration>> delays;
  for (uint32_t i = 0; i < window.speakers.size(); ++i) {
    std::vector<Duration>& own = delays[window.speakers[i]];
    if (const auto delay = delay_of(audio_, window.first + i)) own.push_back(*delay);
  }
  std::map<NodeId, Duration> holds;
  for (auto& [speaker, own] : delays) {
    const auto median = own.begin() + std::ssize(own) / 2;
    std::ranges::nth_element(own, median);
    holds[speaker] = kBuffer + (own.empty() ? Duration{} : *median);
  }
  return holds;
}

bool Playout::loses_sound(const Window& window) const {
  for (uint32_t i = 0; i < window.speakers.size(); ++i) {
    if (window.speakers[i] != kNoNode && !delay_of(audio_, window.first + i)) return true;
  }
  return false;
}

bool Playout::misses_sound(const Window& window) const {
  const std::map<NodeId, Duration> hold = holds(window);
  for (uint32_t i = 0; i < window.speakers.size(); ++i) {
    const NodeId speaker = window.speakers[i];
    const auto delay = delay_of(audio_, window.first + i);
    if (speaker != kNoNode && (!delay || *delay > hold.at(speaker))) return true;
  }
  return false;
}

// As in a page's JitterBuffer, a late packet is still played unless the next one is there in time,
// and the delay grows by that. It then goes back at the pace at which speech can be stretched.
Duration Playout::concealed(const Window& window) const {
  using endpoint::JitterBuffer;
  constexpr Duration kStretchInAPacket = kAudioInterval / 10;
  constexpr Duration kUntilDecoded = endpoint::length_of(endpoint::kBlock) / 2;
  endpoint::DelayEstimator estimator(JitterBuffer::kDelay);
  std::optional<Duration> waits;
  Duration concealed{};
  const uint32_t first =
      window.first - std::min<uint32_t>(window.first, JitterBuffer::kDelay.window);
  for (uint32_t number = first; number < window.first + window.speakers.size(); ++number) {
    const bool counts = number >= window.first && window.speakers[number - window.first] != kNoNode;
    // Each speaker has a buffer of their own.
    if (number > window.first &&
        window.speakers[number - window.first] != window.speakers[number - window.first - 1]) {
      estimator = endpoint::DelayEstimator(JitterBuffer::kDelay);
      waits.reset();
    }
    const auto delay = delay_of(audio_, number);
    Duration made_up = delay ? Duration{} : kAudioInterval;
    if (delay && waits && *delay > *waits) {
      const auto next = delay_of(audio_, number + 1);
      const bool is_passed = next && *delay > std::max(*next, *waits) + kAudioInterval;
      made_up = is_passed ? kAudioInterval : *delay - *waits;
      if (!is_passed) waits = delay;
    }
    if (counts) concealed += made_up;
    if (!delay) continue;
    estimator.add(endpoint::samples_in(*delay));
    const Duration target = endpoint::length_of(estimator.target()) + kUntilDecoded;
    waits =
        waits ? std::clamp(target, *waits - kStretchInAPacket, *waits + kStretchInAPacket) : target;
  }
  return concealed;
}

bool Playout::freezes(const Window& window, double fps, Duration threshold) const {
  const std::map<NodeId, Duration> hold = holds(window);
  const Time from = Time{kAudioInterval * window.first};
  const Time until = from + kAudioInterval * std::ssize(window.speakers);
  Time shown = kNever;
  for (uint32_t frame = frame_number_at(from, fps) + 1;; ++frame) {
    const Time captured = std::max(from, Time{scaled(1s, frame / fps)});
    if (captured >= until) return false;
    const NodeId speaker = window.speakers[audio_number_at(captured) - window.first];
    if (speaker == kNoNode) {
      shown = kNever;
      continue;
    }
    // A late frame is shown as it comes. No later one is shown before a missing one was due.
    const auto delay = delay_of(pictures_, frame);
    const Time due = captured + std::max(hold.at(speaker), delay.value_or(Duration{}));
    if (shown != kNever && due - shown > threshold) return true;
    if (delay || shown == kNever) shown = due;
  }
}

}  // namespace lanternhall::check
