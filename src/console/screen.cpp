#include "console/screen.h"

#include <fmt/format.h>
#include <sys/ioctl.h>
#include <unicode/utf8.h>

#include "runtime/os/event_loop.h"
#include "session/text.h"

namespace lanternhall {
namespace {

constexpr std::string_view kEraseFooter = "\r\x1b[A\x1b[J";
constexpr std::string_view kSaveCursor = "\0337";
constexpr std::string_view kRestoreCursor = "\0338";
constexpr std::string_view kPrompt = "> ";
constexpr size_t kDefaultColumns = 80;

bool in_foreground_of_terminal() {
  return isatty(STDOUT_FILENO) != 0 && tcgetpgrp(STDIN_FILENO) == getpgrp();
}

size_t columns() {
  winsize size{};
  ioctl(STDOUT_FILENO, TIOCGWINSZ, &size);
  return size.ws_col > kPrompt.size() ? size.ws_col : kDefaultColumns;
}

// No character is wider than its bytes, so this much of the end fits.
std::string_view tail(std::string_view text, size_t width) {
  if (text.size() > width) text.remove_prefix(text.size() - width);
  while (!text.empty() && U8_IS_TRAIL(text.front())) text.remove_prefix(1);
  return text;
}

}  // namespace

Screen::Screen(Output& out, LineSplitter::Handler on_line) : out_(out), lines_(std::move(on_line)) {
  const char* kind = std::getenv("TERM");
  termios mode{};
  if (kind == nullptr || std::string_view(kind) == "dumb" || !in_foreground_of_terminal() ||
      tcgetattr(STDIN_FILENO, &mode) != 0) {
    return;
  }
  editor_.emplace();
  original_mode_ = mode;
}

Screen::~Screen() {
  if (!original_mode_) return;
  if (footer_shown_) out_.write(kEraseFooter);
  if (in_foreground_of_terminal()) tcsetattr(STDIN_FILENO, TCSANOW, &*original_mode_);
}

void Screen::take_keys() {
  termios mode = *original_mode_;
  mode.c_lflag &= ~(ICANON | ECHO);
  mode.c_cc[VMIN] = 1;
  mode.c_cc[VTIME] = 0;
  tcsetattr(STDIN_FILENO, TCSANOW, &mode);
}

void Screen::print(std::string_view line) { redraw(printable(line) + '\n'); }

bool Screen::print_for_stderr(std::string_view line) {
  if (!editor_ || isatty(STDERR_FILENO) == 0) return false;
  print(trimmed(line));
  return true;
}

void Screen::set_status(std::string_view status) {
  if (!original_mode_ || status_ == printable(status)) return;
  status_ = printable(status);
  redraw("");
}

void Screen::on_input(std::string_view chunk) {
  if (!editor_) return lines_.feed(chunk);
  for (const std::string& line : editor_->on_keys(chunk, boot_time())) lines_.feed(line + '\n');
  redraw("");
}

// The shell has had the terminal meanwhile: it has reset the mode, and written below the footer.
void Screen::on_continued() {
  footer_shown_ = false;
  redraw("");
}

void Screen::redraw(std::string_view new_lines) {
  if (!editor_ || !in_foreground_of_terminal()) return out_.write(new_lines);
  if (!footer_shown_) take_keys();
  // Wrapping is off while the footer is drawn, so that it is always two rows. The terminal itself
  // remembers the cursor's place, since only it knows how wide each character is.
  out_.write(fmt::format("{}{}\x1b[?7l\x1b[7m{}\x1b[m\n{}{}{}{}{}\x1b[?7h",
                         std::exchange(footer_shown_, true) ? kEraseFooter : "", new_lines, status_,
                         kPrompt,
                         printable(tail(editor_->before_cursor(), columns() - kPrompt.size() - 1)),
                         kSaveCursor, printable(editor_->after_cursor()), kRestoreCursor));
}

}  // namespace lanternhall
