#include "core/tree/easing.h"

namespace lanternhall::tree {
namespace {

constexpr size_t kMostHeld = 2048;

}  // namespace

void Easing::aim_for(Duration lag) {
  target_ = lag;
  if (lag > Duration{}) return;
  lag_ = applied_ = {};
  last_arrival_ = kNever;
  if (!line_) return;
  for (Held& held : *line_) held.due = held.arrived;
}

void Easing::hold(Time now, Generation generation, ByteView datagram) {
  if (target_ > lag_ && now > last_arrival_) lag_ = std::min(target_, lag_ + (now - last_arrival_));
  last_arrival_ = target_ > Duration{} ? now : kNever;
  if (!line_) line_.emplace();
  line_->push_back({generation, now, now + lag_, {datagram.begin(), datagram.end()}});
}

std::optional<Easing::Held> Easing::take_due(Time now) {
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

}  // namespace lanternhall::tree
