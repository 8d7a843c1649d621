#pragma once

#include <vector>

#include "core/link/transport.h"
#include "core/media/store/stream.h"

namespace lanternhall::media {

inline constexpr size_t kMaxSpeakers = 8;

// The host's choice among those who send: the loudest get a seat, and of these as many have their
// video carried as the members' uplinks allow.
class SpeakerChoice {
 public:
  explicit SpeakerChoice(const Transport& transport) : transport_(transport) {}

  // True if the packet won its speaker a seat that was taken before.
  bool hear(Time now, const StreamName& stream, const Packet& packet);
  bool admits(const StreamName& stream) const;
  // True too for a member that has yet to be judged.
  bool wants_video(MemberId member) const;
  // Call a few times a second. True if somebody gained a seat.
  bool review(Time now);

 private:
  struct Sender {
    MemberId id = kNobody;
    Time last_heard;
    float loudness = 0;  // dB above silence
    float video_kbps = 0;
    size_t video_bytes = 0;
    bool seated = false;
    bool video = false;

    float rank(Time now) const;
  };

  bool take_free_seat(Time now, Sender& sender);
  bool call_can_carry(float kbps) const;

  const Transport& transport_;
  std::vector<Sender> senders_;
  Time last_review_ = kLongAgo;
};

}  // namespace lanternhall::media
