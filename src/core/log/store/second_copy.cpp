#include "core/log/store/second_copy.h"

#include <utility>

namespace lanternhall::control {

void SecondCopy::await(Position from) {
  if (!awaited()) store_.set_unshared_from(from);
}

void SecondCopy::on_stored() {
  if (!awaited()) return;
  store_.set_unshared_from(0);
  store_.hurry();
  known_muted_.clear();
  held_answers_ = 0;
  for (const Event& event : std::exchange(held_, {})) driver_.notify(event);
}

void SecondCopy::notify(Position position, const Event& event) {
  if (holds_back(position)) {
    held_.push_back(event);
    if (std::holds_alternative<Acked>(event)) ++held_answers_;
  } else {
    driver_.notify(event);
  }
}

}  // namespace lanternhall::control
