#pragma once

#include <deque>
#include <optional>

#include "core/tree/messages.h"

namespace lanternhall::tree {

// A swap to a parent whose media is 200 ms behind would be a 200 ms gap. So before such a swap the
// child plays its present feed at half speed, until it is as far behind as the new one.
class Easing {
 public:
  struct Held {
    Generation generation;
    Time arrived;
    Time due;
    Bytes datagram;
  };

  // How long the last datagram to be let go was held.
  Duration applied() const { return applied_; }
  // Zero lets everything go at once.
  void aim_for(Duration lag);

  bool active() const { return target_ > Duration{} || holding(); }
  void hold(Time now, Generation generation, ByteView datagram);
  std::optional<Held> take_due(Time now);
  Time deadline() const { return holding() ? line_->front().due : kNever; }

 private:
  bool holding() const { return line_ && !line_->empty(); }

  std::optional<std::deque<Held>> line_;  // an empty deque would still allocate
  Duration target_{};
  Duration lag_{};
  Duration applied_{};
  Time last_arrival_ = kNever;
};

}  // namespace lanternhall::tree
