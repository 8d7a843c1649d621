#pragma once

#include <array>
#include <cstdint>
#include <optional>

#include "core/base/time.h"

namespace lanternhall {

// What a member lets into the call. Unlike a mute, it is the member's own choice.
struct Devices {
  bool microphone = true;
  bool camera = true;
  bool screen = true;  // stopping it also withdraws a picture that stands still
  // The screen brings sound, which shares the microphone's stream and passes while that is off.
  bool screen_sound = false;
  friend bool operator==(const Devices&, const Devices&) = default;
};

// Decides whether this member may send a packet. It alone holds the member's switches, and
// everything else that keeps its media in, such as being away or muted. It goes by the time at
// which a packet was taken in, because a packet from the time of a switch or a mute may be read
// long afterwards.
class SendGate {
 public:
  enum class Source : uint8_t { kMicrophone, kCamera, kScreen };
  enum class Verdict : uint8_t {
    kOpen,
    kOff,     // its source is not live
    kHidden,  // it was taken in while a switch was off, or during a mute
  };

  Verdict judge(Source source, Time taken) const;
  bool is_muted() const { return unmuted_since_ == kNever; }
  bool is_away() const { return away_; }
  // As the member has set them.
  const Devices& switches() const { return switches_; }
  // The devices as the others are told of them. None is live while the member is away or in the
  // audience, and the screen is not while it is barred or its encoder has ended.
  Devices live() const;

  // Whatever the next four functions switch on was off until `since`.
  void set_switches(Devices switches, Time since);
  void set_away(bool away, Time since);
  void set_screen_barred(bool barred, Time since);
  void set_in_audience(bool in_audience, Time since);
  bool is_in_audience() const { return in_audience_; }
  bool is_screen_barred() const { return screen_barred_; }
  void set_screen_ended(bool ended) { screen_ended_ = ended; }
  bool has_screen_ended() const { return screen_ended_; }
  // Takes what the log says: whether this member is muted, and a time by which its last mute had
  // ended. Returns nothing if it has been unmuted all along. Returns that time if a mute came and
  // went unseen, and otherwise kNever.
  std::optional<Time> follow_mute(Time now, bool muted, Time unmuted_at);

 private:
  Devices allowed() const;
  void note_switched_on(Time since);

  Devices switches_;
  bool away_ = false;
  bool screen_barred_ = false;  // only moderators may share
  bool in_audience_ = false;    // only they may speak, and those whom they give the floor
  bool screen_ended_ = false;
  std::array<Time, 3> on_since_{kLongAgo, kLongAgo, kLongAgo};  // by Source. kNever while off
  Time unmuted_since_ = kLongAgo;                               // kNever while muted
  Time seen_unmute_ = kLongAgo;
};

}  // namespace lanternhall
