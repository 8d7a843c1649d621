#include "core/self/send_gate.h"

#include <utility>

namespace lanternhall {
namespace {

std::array<bool, 3> by_source(const Devices& devices) {
  return {devices.microphone || (devices.screen && devices.screen_sound), devices.camera,
          devices.screen};
}

}  // namespace

SendGate::Verdict SendGate::judge(Source source, Time taken) const {
  const auto index = static_cast<size_t>(source);
  if (!by_source(live())[index]) return Verdict::kOff;
  const Time open_since = std::max(on_since_[index], unmuted_since_);
  return taken < open_since ? Verdict::kHidden : Verdict::kOpen;
}

Devices SendGate::allowed() const {
  if (away_ || in_audience_) return {false, false, false};
  return {switches_.microphone, switches_.camera, switches_.screen && !screen_barred_,
          switches_.screen_sound};
}

Devices SendGate::live() const {
  Devices devices = allowed();
  devices.screen &= !screen_ended_;
  return devices;
}

void SendGate::set_switches(Devices switches, Time since) {
  switches_ = switches;
  note_switched_on(since);
}

void SendGate::set_away(bool away, Time since) {
  away_ = away;
  note_switched_on(since);
}

void SendGate::set_screen_barred(bool barred, Time since) {
  screen_barred_ = barred;
  note_switched_on(since);
}

void SendGate::set_in_audience(bool in_audience, Time since) {
  in_audience_ = in_audience;
  note_switched_on(since);
}

void SendGate::note_switched_on(Time since) {
  for (size_t index = 0; index < on_since_.size(); ++index) {
    if (!by_source(allowed())[index]) {
      on_since_[index] = kNever;
    } else if (on_since_[index] == kNever) {
      on_since_[index] = since;
    }
  }
}

// A peer that was out of touch may apply a mute and its unmute in one step.
std::optional<Time> SendGate::follow_mute(Time now, bool muted, Time unmuted_at) {
  const bool lifted = std::exchange(seen_unmute_, unmuted_at) != unmuted_at;
  if (!muted && !lifted && !is_muted()) return std::nullopt;
  const Time ended = muted || is_muted() ? kNever : unmuted_at;
  unmuted_since_ = muted ? kNever : std::min(ended, now);
  return ended;
}

}  // namespace lanternhall
