#pragma once

#include <deque>
#include <nlohmann/json.hpp>

#include "lanternhall/call.h"

namespace lanternhall::room {

// The lines of the page's chat, and the user's own messages and orders until their fate is known.
class ChatBook {
 public:
  bool is_full() const;
  void await(uint64_t request, const std::string& text) { waiting_.emplace(request, text); }
  void await_order(uint64_t request, const std::string& words) {
    if (!words.empty()) orders_.emplace(request, words);
  }
  // True if that changed what the page shows.
  bool on_event(const CallEvent& event);
  // meet/page/types.js lists a line's fields.
  void add(std::string_view kind, nlohmann::json fields = {{"text", ""}});

  uint64_t next_line() const { return lines_dropped_ + lines_.size(); }
  // Sets `lines`, from that number on, `next_line`, `waiting`, `orders` and `unsaved`.
  void write(uint64_t from, nlohmann::json& view) const;

 private:
  void on_failure(const CallEvent& answer);
  void on_fate(const CallEvent& line);
  bool narrate(const CallEvent& event);

  std::deque<nlohmann::json> lines_;
  uint64_t lines_dropped_ = 0;
  std::map<uint64_t, std::string> waiting_;     // by request
  std::map<uint64_t, std::string> orders_;      // likewise
  std::map<uint64_t, nlohmann::json> unsaved_;  // by id, the user's own among them
};

}  // namespace lanternhall::room
