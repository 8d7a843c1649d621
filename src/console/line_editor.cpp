#include "console/line_editor.h"

#include "console/input.h"
#include "runtime/text/text.h"

namespace lanternhall {
namespace {

constexpr char control(char letter) { return static_cast<char>(letter & 0x1f); }
constexpr char kBackspace = 0x7f;
constexpr size_t kLongestSequence = 16;

}  // namespace

std::optional<std::string> LineEditor::on_key(char key) {
  if (sequence_ && sequence_->empty() && key != '[' && key != 'O') sequence_.reset();
  if (sequence_) {
    *sequence_ += key;
    const bool ended = sequence_->size() > 1 && key >= '@';
    if (ended) on_sequence(std::string_view(*sequence_).substr(1));
    if (ended || sequence_->size() == kLongestSequence) sequence_.reset();
  } else if (key == '\n' || key == '\r') {
    return std::exchange(before_, {}) + std::exchange(after_, {});
  } else if (key == control('[')) {
    sequence_.emplace();
  } else if (key == kBackspace || key == control('H')) {
    before_.resize(before_.size() - previous_character());
  } else if (key == control('A')) {
    move_left(before_.size());
  } else if (key == control('E')) {
    move_right(after_.size());
  } else if (key == control('U')) {
    before_.clear();
  } else if (key == control('W')) {
    before_.erase(before_.find_last_not_of(' ') + 1);
    before_.erase(before_.rfind(' ') + 1);
  } else if (static_cast<uint8_t>(key) >= ' ' &&
             before_.size() + after_.size() <= LineSplitter::kMaxLineBytes) {
    before_ += key;
  }
  return std::nullopt;
}

void LineEditor::on_sequence(std::string_view sequence) {
  if (sequence == "D") move_left(previous_character());
  if (sequence == "C") move_right(next_character());
  if (sequence == "H" || sequence == "1~") move_left(before_.size());
  if (sequence == "F" || sequence == "4~") move_right(after_.size());
  if (sequence == "3~") after_.erase(0, next_character());
}

void LineEditor::move_left(size_t bytes) {
  after_.insert(0, before_, before_.size() - bytes);
  before_.resize(before_.size() - bytes);
}

void LineEditor::move_right(size_t bytes) {
  before_.append(after_, 0, bytes);
  after_.erase(0, bytes);
}

size_t LineEditor::previous_character() const {
  const auto first = std::find_if_not(before_.rbegin(), before_.rend(), continues_character);
  return std::min<size_t>(first - before_.rbegin() + 1, before_.size());
}

size_t LineEditor::next_character() const {
  if (after_.empty()) return 0;
  return std::find_if_not(after_.begin() + 1, after_.end(), continues_character) - after_.begin();
}

}  // namespace lanternhall
