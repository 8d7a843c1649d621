#pragma once

#include "room/minutes.h"

namespace lanternhall::room {

// The minutes of each meeting that one member attended. Only the log says where a meeting begins.
class MinuteBook {
 public:
  // It keeps so many meetings that are over.
  MinuteBook(std::string own_name, size_t most) : own_name_(std::move(own_name)), most_(most) {}

  void on_event(const CallEvent& event);
  // Of the meeting that the log has come to, whether or not the member is in it.
  Minutes& current() { return current_; }
  const Minutes& current() const { return current_; }
  // The latest first. A meeting in which nothing happened is left out, so that it hides no other.
  std::vector<const Minutes*> attended() const;
  // Of the oldest meeting in it.
  uint64_t first_index() const {
    return (earlier_.empty() ? current_ : earlier_.back()).first_index();
  }

 private:
  bool is_worth_keeping() const { return !current_.is_blank() && current_.lists(own_name_); }

  std::string own_name_;
  size_t most_;
  std::deque<Minutes> earlier_;  // the latest first
  Minutes current_;
};

}  // namespace lanternhall::room
