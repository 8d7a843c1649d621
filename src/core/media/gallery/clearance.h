#pragma once

#include <deque>
#include <optional>

#include "core/base/ids.h"
#include "core/media/wire/packet.h"

namespace lanternhall::media {

// Whether the frames of a kept screen may be shown. A repeat shows each in turn, and of those from
// behind a mute or a switch only the last may ever be seen. Word of a mute can take any time to
// come, so each frame is in doubt until the log is known to be complete as of its time.
class Clearance {
 public:
  struct Arrival {
    bool hidden = false;           // it was taken in behind a mute or a switch
    std::optional<Number> number;  // if it is being sent
  };

  // For each packet. False if the frames can never be shown.
  [[nodiscard]] bool add(Time now, Time taken, bool starts_frame, const Arrival& arrival);
  // The root of that tree has let the packet in, so that tree has had its frame anyway.
  void on_carried(Number number, Epoch tree);
  // No mute had been ordered by then that on_mute() has not been told of.
  void on_informed(Time as_of);
  // There is or was a mute, which may be as old as any frame in doubt, except those carried by a
  // tree whose root would have known of it, and those taken in after it had `ended`. False as for
  // add().
  [[nodiscard]] bool on_mute(std::optional<Epoch> informed_tree, Time ended);
  // The last frame is being sent as the present picture.
  void on_shown() { present_is_hidden_ = false; }
  bool allows_repeat(Epoch tree) const;

 private:
  struct Doubt {
    uint64_t frame = 0;
    Time taken;                 // its first packet
    Time came;                  // its last
    Number first = UINT64_MAX;  // of its packets that were sent
    Number last = 0;
    std::optional<Epoch> carried_by;
  };

  std::deque<Doubt> doubts_;  // oldest first
  uint64_t present_ = 0;
  bool present_is_hidden_ = false;
};

}  // namespace lanternhall::media
