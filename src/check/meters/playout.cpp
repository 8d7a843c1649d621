#include "check/meters/playout.h"

#include <algorithm>

#include "check/base/synthetic.h"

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
std::map<Seat, Duration> Playout::holds(const Window& window) const {
  std::map<Seat, std::vector<Duration>> delays;
  for (uint32_t i = 0; i < window.speakers.size(); ++i) {
    std::vector<Duration>& own = delays[window.speakers[i]];
    if (const auto delay = delay_of(audio_, window.first + i)) own.push_back(*delay);
  }
  std::map<Seat, Duration> holds;
  for (auto& [speaker, own] : delays) {
    const auto median = own.begin() + std::ssize(own) / 2;
    std::ranges::nth_element(own, median);
    holds[speaker] = kBuffer + (own.empty() ? Duration{} : *median);
  }
  return holds;
}

bool Playout::loses_sound(const Window& window) const {
  for (uint32_t i = 0; i < window.speakers.size(); ++i) {
    if (window.speakers[i] != kNoSeat && !delay_of(audio_, window.first + i)) return true;
  }
  return false;
}

bool Playout::misses_sound(const Window& window) const {
  const std::map<Seat, Duration> hold = holds(window);
  for (uint32_t i = 0; i < window.speakers.size(); ++i) {
    const Seat speaker = window.speakers[i];
    const auto delay = delay_of(audio_, window.first + i);
    if (speaker != kNoSeat && (!delay || *delay > hold.at(speaker))) return true;
  }
  return false;
}

bool Playout::freezes(const Window& window, double fps, Duration threshold) const {
  const std::map<Seat, Duration> hold = holds(window);
  const Time from = Time{kAudioInterval * window.first};
  const Time until = from + kAudioInterval * std::ssize(window.speakers);
  Time shown = kNever;
  for (uint32_t frame = frame_number_at(from, fps) + 1;; ++frame) {
    const Time captured = std::max(from, Time{scaled(1s, frame / fps)});
    if (captured >= until) return false;
    const Seat speaker = window.speakers[audio_number_at(captured) - window.first];
    if (speaker == kNoSeat) {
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
