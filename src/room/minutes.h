#pragma once

#include <deque>
#include <nlohmann/json.hpp>

#include "room/wall_clock.h"
#include "room/wording.h"

namespace lanternhall::room {

bool is_lost_line(const CallEvent& event);

// Who came to one meeting, and what was written and ordered, as far as this member has been told.
class Minutes {
 public:
  // Beyond either, the oldest go, and the files say so.
  static constexpr size_t kMostBytes = 4 << 20;
  static constexpr size_t kMostStays = 10'000;

  void on_event(const CallEvent& event);
  // For someone whose join may be from before the events that this member got.
  void note_present(const std::string& name);
  // The call may not have stored the events from here on.
  void note_doubt() { doubts_next_ = true; }
  // An unsaved line that an earlier run was shown. It gives way if it comes again, saved or not.
  void recall(const std::string& name, const std::string& text, bool is_lost);
  bool drop_recalled(const std::string& name, const std::string& text);
  void note_removal(const std::string& name);
  // Of the member whose minutes these are, whether or not its leave was stored.
  void note_departure(const std::string& name, uint64_t time_ms);
  // By a mute or kick that is not saved. False if the minutes say so already.
  bool note_held(const std::string& name);
  // But for the lines whose index is higher.
  void delete_chat(uint64_t through);
  // By an order that is not in these minutes, so they say that they lack it.
  void delete_chat_afterwards();

  bool lacks_start() const { return lacks_start_; }
  bool lists(std::string_view name) const;
  // Nothing has happened but one person's coming and going.
  bool is_blank() const;
  // Of the first event, or 0.
  uint64_t first_index() const { return first_index_; }
  // Of the first line, or 0.
  uint64_t began_ms() const;

  std::string text(const WallClock& clock) const;
  std::string csv(const WallClock& clock) const;
  // Both, as the page saves them.
  nlohmann::json files(const WallClock& clock) const;

 private:
  // Times are the host's, and 0 where they are not known.
  struct Stay {
    std::string name;
    uint64_t from_ms = 0;
    std::optional<uint64_t> until_ms;
  };
  struct Line {
    uint64_t time_ms = 0;
    std::string name;
    Narration what;
    bool may_come_again = false;
    uint64_t index = 0;

    size_t bytes() const { return sizeof(Line) + name.size() + what.object.size(); }
  };

  void follow_attendance(const CallEvent& event);
  void follow_unsaved(const CallEvent& event);
  bool take_back(const std::string& name, std::string_view words);
  void take_back_notes(const CallEvent& order);
  std::deque<Line>::iterator find_note(const std::string& name, std::string_view words);
  Stay* open_stay(const std::string& name);
  void add(Line line);
  void for_each_line(const auto& visit) const;

  std::deque<Stay> stays_;
  std::deque<Line> lines_;
  std::map<uint64_t, Line> unsaved_;  // by id
  size_t bytes_ = 0;
  uint64_t first_index_ = 0;
  size_t recalled_ = 0;  // at most so many of the lines
  bool doubts_next_ = false;
  bool lacks_start_ = false;
  bool has_departed_ = false;
};

}  // namespace lanternhall::room
