#pragma once

#include <vector>

#include "core/media/wire/packet.h"

namespace lanternhall::media {

inline constexpr size_t kMaxSpeakers = 8;

// The root's choice of which speakers the call carries. The loudest get one of the kMaxSpeakers
// places, and those who talk go before any noise.
class SpeakerChoice {
 public:
  // Returns true if this packet won its speaker a place that another had.
  bool hear(Time now, MemberId speaker, uint8_t level);
  // Video needs no place.
  bool admits(const StreamName& stream) const;
  // Call a few times a second. True if somebody gained a place.
  bool review(Time now);

 private:
  struct Sender {
    MemberId id = kNobody;
    Time last_heard;
    Time last_audible = kLongAgo;
    Time last_talked = kLongAgo;
    float loudness = 0;  // dB above silence
    bool chosen = false;

    // Lower is better: 0 if it talks, 1 if it is audible, and otherwise 2.
    int tier(Time now) const;
    float rank(Time now) const;
  };

  bool take_place(Time now, Sender& sender);

  std::vector<Sender> senders_;
};

}  // namespace lanternhall::media
