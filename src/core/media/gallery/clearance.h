#pragma once

#include <deque>
#include <optional>

#include "core/base/ids.h"
#include "core/media/wire/packet.h"

namespace lanternhall::media {

// Decides whether the stored frames of a shared screen may be repeated to others. A repeat shows
// each frame in turn, but of the frames that were captured during a mute or while the screen was
// switched off, only the last may ever be seen. News of a mute can take any time to arrive. So each
// frame is in doubt until the log is known to be complete up to the time of that frame.
class Clearance {
 public:
  struct Arrival {
    bool hidden = false;           // it was taken in behind a mute or a switch
    std::optional<Number> number;  // if it is being sent
  };

  // Call this for each packet. Returns false if the frames can never be shown.
  [[nodiscard]] bool add(Time now, Time taken, bool starts_frame, const Arrival& arrival);
  // The root of that tree has accepted the packet, so that tree has already had its frame.
  void on_carried(Number number, Epoch tree);
  // on_mute() has been called for every mute that was ordered by that time.
  void on_informed(Time as_of);
  // There is or was a mute. It may cover any frame that is in doubt, except those that were carried
  // by a tree whose root would have known of it, and those captured after it had `ended`. Returns
  // false as add() does.
  [[nodiscard]] bool on_mute(std::optional<Epoch> informed_tree, Time ended);
  // The last frame is being sent as the present picture.
  void on_shown() { present_is_hidden_ = false; }
  bool allows_repeat(Epoch tree) const;

 private:
  struct Doubt {
    uint64_t frame = 0;
    Time taken;                 // when its first packet was captured
    Time came;                  // when its last packet came
    Number first = UINT64_MAX;  // of its packets that were sent
    Number last = 0;
    std::optional<Epoch> carried_by;
  };

  std::deque<Doubt> doubts_;  // oldest first
  uint64_t present_ = 0;
  bool present_is_hidden_ = false;
};

}  // namespace lanternhall::media
