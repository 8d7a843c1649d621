#include "console/screen.h"

#include <fmt/format.h>
#include <sys/ioctl.h>

#include "runtime/text/text.h"

namespace lanternhall {
namespace {

constexpr std::string_view kEraseFooter = "\r\x1b[A\x1b[J";
constexpr std::string_view kPrompt = "> ";
constexpr size_t kDefaultColumns = 80;

constexpr char control(char letter) { return static_cast<char>(letter & 0x1f); }
constexpr char kDelete = 0x7f;

bool continues_character(char byte) { return (byte & 0xc0) == 0x80; }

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
  while (!text.empty() && continues_character(text.front())) text.remove_prefix(1);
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
  original_mode_ = mode;
  take_keys();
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
  if (in_foreground_of_terminal()) tcsetattr(STDIN_FILENO, TCSANOW, &mode);
}

void Screen::print(std::string_view line) { redraw(printable(line) + '\n'); }

void Screen::set_status(std::string_view status) {
  if (!original_mode_ || status_ == printable(status)) return;
  status_ = printable(status);
  take_keys();  // a shell resets the mode when it suspends the program
  redraw("");
}

void Screen::on_input(std::string_view chunk) {
  if (!original_mode_) return lines_.feed(chunk);
  for (const char key : chunk) on_key(key);
  redraw("");
}

void Screen::on_key(char key) {
  if (escape_ == Escape::kBegun) {  // arrows and function keys do nothing
    escape_ = key == '[' || key == 'O' ? Escape::kSequence : Escape::kNone;
  } else if (escape_ == Escape::kSequence) {
    if (key >= '@') escape_ = Escape::kNone;
  } else if (key == control('[')) {
    escape_ = Escape::kBegun;
  } else if (key == '\n' || key == '\r') {
    lines_.feed(std::exchange(typed_, {}) + '\n');
  } else if (key == kDelete || key == control('H')) {
    erase_character();
  } else if (key == control('U')) {
    typed_.clear();
  } else if (key == control('W')) {
    typed_.erase(typed_.find_last_not_of(' ') + 1);
    typed_.erase(typed_.rfind(' ') + 1);
  } else if (static_cast<uint8_t>(key) >= ' ' && typed_.size() <= LineSplitter::kMaxLineBytes) {
    typed_ += key;
  }
}

void Screen::erase_character() {
  while (!typed_.empty() && continues_character(typed_.back())) typed_.pop_back();
  if (!typed_.empty()) typed_.pop_back();
}

void Screen::redraw(std::string_view new_lines) {
  if (!original_mode_) return out_.write(new_lines);
  // Wrapping is off while the footer is drawn, so that it is always two rows.
  out_.write(fmt::format("{}{}\x1b[?7l\x1b[7m{}\x1b[m\n{}{}\x1b[?7h",
                         std::exchange(footer_shown_, true) ? kEraseFooter : "", new_lines, status_,
                         kPrompt, printable(tail(typed_, columns() - kPrompt.size() - 1))));
}

}  // namespace lanternhall
