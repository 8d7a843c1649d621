#pragma once

#include <termios.h>

#include <optional>

#include "console/input.h"
#include "console/line_editor.h"
#include "console/output.h"

namespace lanternhall {

// Lines of text in and out. On a terminal, a status line and the line being typed stay below the
// rest, so that an incoming message never cuts into a half-written one. All text is made printable.
class Screen {
 public:
  Screen(Output& out, LineSplitter::Handler on_line);
  Screen(const Screen&) = delete;
  ~Screen();

  void print(std::string_view line);
  // False if stderr is not this terminal. There the line would be erased along with the footer.
  bool print_for_stderr(std::string_view line);
  void set_status(std::string_view status);
  void on_input(std::string_view chunk);
  void on_continued();

 private:
  void take_keys();
  void redraw(std::string_view new_lines);

  Output& out_;
  LineSplitter lines_;
  std::optional<termios> original_mode_;  // set only on a terminal
  std::string status_;
  std::optional<LineEditor> editor_;
  bool footer_shown_ = false;
};

}  // namespace lanternhall
