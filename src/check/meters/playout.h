#pragma once

#include <map>
#include <span>

#include "check/base/call_state.h"

namespace lanternhall::check {

// What a person would hear and see of one floor, through a player that holds each speaker back by
// that speaker's median delay and a fixed buffer.
class Playout {
 public:
  static constexpr Duration kBuffer = 200ms;

  // Consecutive audio packets, and whose each is. kNoNode stands for one that is not owed.
  struct Window {
    uint32_t first = 0;
    std::vector<NodeId> speakers;
  };

  void add_audio(uint32_t number, Duration delay) { note(audio_, number, delay); }
  // For each frame that advances the floor's picture.
  void add_picture(uint32_t number, Duration delay) { note(pictures_, number, delay); }

  // A packet never came.
  bool loses_sound(const Window& window) const;
  // One never came, or came too late to be played.
  bool misses_sound(const Window& window) const;
  // How much sound a page would have to make up, since it waits only as long as recent packets
  // needed.
  Duration concealed(const Window& window) const;
  // The picture stood still for longer than `threshold`.
  bool freezes(const Window& window, double fps, Duration threshold) const;

 private:
  using Delays = std::vector<uint16_t>;  // by number: 0 if it never came, or else 1 + milliseconds

  static void note(Delays& delays, uint32_t number, Duration delay);
  static std::optional<Duration> delay_of(const Delays& delays, uint32_t number);
  std::map<NodeId, Duration> holds(const Window& window) const;

  Delays audio_;
  Delays pictures_;
};

}  // namespace lanternhall::check
