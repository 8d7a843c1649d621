#pragma once

#include <algorithm>
#include <deque>
#include <utility>

#include "rtp/receiver.h"

namespace lanternhall {

// Media comes down the tree, and may reach a newcomer before the log has said whose it is. Those
// who file it by name need it kept until then, since it may hold the only keyframe for seconds.
class NamelessMedia {
 public:
  void keep(Time now, MemberId speaker, const rtp::Delivery& delivery) {
    if (kept_.size() == kMostKept) kept_.pop_front();
    const ByteView payload = delivery.media.payload;
    kept_.push_back({now, speaker, delivery, {payload.begin(), payload.end()}});
  }
  bool has(MemberId speaker) const {
    return std::ranges::count(kept_, speaker, &Kept::speaker) > 0;
  }

  // Gives what now has a name to `deliver`, in order, and drops what is too old to play.
  void release(Time now, auto name_of, auto deliver) {
    if (kept_.empty()) return;
    for (Kept& one : std::exchange(kept_, {})) {
      const bool audio = one.delivery.media.kind == MediaKind::kAudio;
      if (now - one.arrived > (audio ? kOldestAudio : kOldestVideo)) continue;
      const std::string_view name = name_of(one.speaker);
      one.delivery.media.payload = one.payload;
      if (name.empty()) {
        kept_.push_back(std::move(one));
      } else {
        deliver(name, one.delivery);
      }
    }
  }

 private:
  static constexpr size_t kMostKept = 2048;
  static constexpr Duration kOldestAudio = 400ms;
  static constexpr Duration kOldestVideo = 5s;

  struct Kept {
    Time arrived;
    MemberId speaker = kNobody;
    rtp::Delivery delivery;
    Bytes payload;
  };

  std::deque<Kept> kept_;
};

}  // namespace lanternhall
