#pragma once

#include <algorithm>
#include <deque>
#include <optional>

#include "core/base/time.h"

namespace lanternhall {

// A swap to a source whose media is 200 ms behind would be a 200 ms gap. So before such a swap a
// peer plays its present media at half speed, until it is as far behind as the new one.
template <class Item>
class Easing {
 public:
  struct Held {
    Item item;
    Time arrived;
    Time due;
  };

  // How long the last released item was held.
  Duration applied() const { return applied_; }
  bool active() const { return target_ > Duration{} || holding(); }
  Time deadline() const { return holding() ? line_->front().due : kNever; }

  // With a lag of zero, nothing more is held back. Items that are already held keep their times,
  // unless they are flushed.
  void aim_for(Duration lag) {
    target_ = std::max(lag, Duration{});
    if (lag > Duration{}) return;
    lag_ = applied_ = {};
    last_arrival_ = kNever;
  }

  void flush() {
    aim_for({});
    if (!line_) return;
    for (Held& held : *line_) held.due = held.arrived;
  }

  void hold(Time now, Item item) {
    if (target_ > lag_ && now > last_arrival_) {
      lag_ = std::min(target_, lag_ + (now - last_arrival_));
    }
    last_arrival_ = target_ > Duration{} ? now : kNever;
    if (!line_) line_.emplace();
    line_->push_back({std::move(item), now, now + lag_});
  }

  std::optional<Held> take_due(Time now) {
    if (!holding()) {
      if (target_ == Duration{}) line_.reset();
      return std::nullopt;
    }
    if (now < line_->front().due && line_->size() <= kMostHeld) return std::nullopt;
    Held held = std::move(line_->front());
    line_->pop_front();
    applied_ = held.due - held.arrived;
    return held;
  }

 private:
  static constexpr size_t kMostHeld = 2048;

  bool holding() const { return line_ && !line_->empty(); }

  std::optional<std::deque<Held>> line_;  // an empty deque would still allocate
  Duration target_{};
  Duration lag_{};
  Duration applied_{};
  Time last_arrival_ = kNever;
};

}  // namespace lanternhall
