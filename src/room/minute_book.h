#pragma once

#include <list>
#include <utility>

#include "room/minutes.h"

namespace lanternhall::room {

// What belongs in the minutes, though this member's log may never have it.
struct UnloggedLine {
  struct Place {
    uint64_t index = 0;
    uint64_t deletions = 0;  // of chat since, which have no index
    friend auto operator<=>(const Place&, const Place&) = default;
  };
  enum class Kind : uint8_t { kWaits, kLost, kRemoval, kHeld };

  Place after;
  Kind kind{};
  std::string name;
  std::string text;
};
using UnloggedLines = std::list<UnloggedLine>;

// The minutes of each meeting that one member attended. Only the log says where a meeting begins.
class MinuteBook {
 public:
  // It keeps so many meetings that are over.
  MinuteBook(std::string own_name, size_t most, UnloggedLines of_earlier_runs = {})
      : own_name_(std::move(own_name)), most_(most), to_recall_(std::move(of_earlier_runs)) {}

  void on_event(const CallEvent& event);
  void delete_earlier_chat();
  // Of its member, who need not get that event.
  void note_removal();
  // Its member's run has ended, at a time that may be 0 for unknown.
  void note_departure(uint64_t time_ms) { current_.note_departure(own_name_, time_ms); }
  // Those that have come since the last call, for a later run.
  UnloggedLines take_unlogged() { return std::exchange(unlogged_, {}); }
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
  bool drop_recalled(const CallEvent& line);
  bool is_worth_keeping() const { return !current_.is_blank() && current_.lists(own_name_); }

  std::string own_name_;
  size_t most_;
  UnloggedLines to_recall_;
  UnloggedLines unlogged_;
  UnloggedLine::Place place_;
  std::deque<Minutes> earlier_;  // the latest first
  Minutes current_;
};

}  // namespace lanternhall::room
