#pragma once

#include <optional>
#include <string>
#include <string_view>

namespace lanternhall {

// The line being typed, edited with the usual keys. Readline and libedit write to the terminal
// themselves, and a terminal that has stopped reading would then stop the peer's media.
class LineEditor {
 public:
  // The line, once this key has ended it.
  std::optional<std::string> on_key(char key);

  std::string_view before_cursor() const { return before_; }
  std::string_view after_cursor() const { return after_; }

 private:
  void on_sequence(std::string_view sequence);
  void move_left(size_t bytes);
  void move_right(size_t bytes);
  size_t previous_character() const;
  size_t next_character() const;

  std::string before_;
  std::string after_;
  std::optional<std::string> sequence_;  // what has followed an escape so far
};

}  // namespace lanternhall
