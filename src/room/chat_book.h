#pragma once

#include <deque>
#include <nlohmann/json.hpp>
#include <set>

#include "lanternhall/call.h"

namespace lanternhall::room {

// The lines of the page's chat, and the user's own messages and orders until their fate is known.
class ChatBook {
 public:
  explicit ChatBook(std::string own_name) : own_name_(std::move(own_name)) {}

  bool is_full() const;
  void await(uint64_t request, const std::string& text) { waiting_.emplace(request, text); }
  // An empty `argument` of kLowerHand means the user's own hand.
  void await_order(uint64_t request, Action action, const std::string& argument);
  // An earlier page sent that line once it had the events up to `after`, and got no answer.
  void doubt(const std::string& author, const std::string& text, uint64_t after);
  // True if that changed what the page shows.
  bool on_event(const CallEvent& event);
  // meet/page/types.js lists a line's fields.
  void add(std::string_view kind, nlohmann::json fields = {{"text", ""}});

  uint64_t next_line() const { return lines_dropped_ + lines_.size(); }
  // The index of the last line of chat, or 0.
  uint64_t last_text() const { return last_text_; }
  // Sets `lines`, from that number on, `next_line`, `index`, `waiting`, `doubts`, `orders`, `asked`
  // and `unsaved`.
  void write(uint64_t from, nlohmann::json& view) const;

 private:
  struct WaitingOrder {
    Action action{};
    std::string argument;
    std::string words;
  };
  struct Doubt {
    std::string author;
    std::string text;
    uint64_t after = 0;
  };

  bool follow_log(const CallEvent& event);
  bool settle_doubts();
  bool take(const CallEvent& event);
  void on_failure(const CallEvent& answer);
  void on_fate(const CallEvent& line);
  bool narrate(const CallEvent& event);

  std::string own_name_;
  std::deque<nlohmann::json> lines_;
  uint64_t lines_dropped_ = 0;
  std::map<uint64_t, std::string> waiting_;     // by request
  std::map<uint64_t, WaitingOrder> orders_;     // likewise
  std::map<uint64_t, nlohmann::json> unsaved_;  // by id, the user's own among them
  std::set<uint64_t> answered_;  // those of them whose fate a request's answer will tell
  std::vector<Doubt> doubts_;
  std::set<uint64_t> found_;  // the indexes of lines that have settled a doubt
  uint64_t index_ = 0;        // of the last event
  uint64_t last_text_ = 0;
  bool is_connected_ = false;
};

}  // namespace lanternhall::room
