#include "room/chat_book.h"

#include <algorithm>
#include <utility>

#include "room/wording.h"

namespace lanternhall::room {
namespace {

using nlohmann::json;
using Type = CallEvent::Type;

constexpr size_t kMaxLines = 1000;
constexpr size_t kMaxWaiting = 100;
constexpr std::string_view kRefused = "That cannot be done just now.";
constexpr std::string_view kWarned = "Something is not as it should be, but the meeting goes on.";

// The page's buttons say how the switches stand. A line would go on saying how they once stood.
bool tells_of_a_switch(const CallEvent& warning) {
  return warning.text.starts_with("your microphone is") ||
         warning.text.starts_with("your camera is");
}

}  // namespace

bool ChatBook::is_full() const { return waiting_.size() >= kMaxWaiting; }

bool ChatBook::on_event(const CallEvent& event) {
  if (event.type == Type::kAcked) return waiting_.erase(event.request) > 0;
  if (event.type == Type::kWarning && tells_of_a_switch(event)) return false;
  if (event.type == Type::kUnsaved) {
    unsaved_[event.index] = {{"from", event.name}, {"text", event.text}};
    if (unsaved_.size() > kMaxLines) unsaved_.erase(unsaved_.begin());
  } else if (event.type == Type::kSaved || event.type == Type::kNeverSaved) {
    unsaved_.erase(event.index);
    if (event.type == Type::kNeverSaved)
      add("never_saved", {{"from", event.name}, {"text", event.text}});
  } else if (event.type == Type::kForgotten) {
    add("forgotten");
  } else if (const std::optional<Narration> what = narration_of(event)) {
    if (event.type == Type::kHandRaised) return false;  // the queue of hands shows it
    if (event.type == Type::kChatDeleted) {
      lines_dropped_ += std::exchange(lines_, {}).size();
      unsaved_.clear();
    }
    add(what->kind, {{"from", event.name},
                     {"words", what->words},
                     {"text", what->object},
                     {"time_ms", event.time_ms}});
  } else if (event.type == Type::kRefused && waiting_.contains(event.request)) {
    add("unsent", {{"text", waiting_.extract(event.request).mapped()},
                   {"why", plain_sentence(event.text, kRefused)}});
  } else if (event.type == Type::kRefused) {
    add("refused", {{"text", plain_sentence(event.text, kRefused)}, {"why", event.text}});
  } else if (event.type == Type::kWarning) {
    add("warning", {{"text", plain_sentence(event.text, kWarned)}, {"why", event.text}});
  } else {
    return false;
  }
  return true;
}

void ChatBook::add(std::string_view kind, json fields) {
  lines_.emplace_back(std::move(fields))["kind"] = kind;
  if (lines_.size() > kMaxLines) {
    lines_.pop_front();
    ++lines_dropped_;
  }
}

void ChatBook::write(uint64_t from, json& view) const {
  const uint64_t end = next_line();
  const auto skipped =
      static_cast<ptrdiff_t>(std::clamp(from, lines_dropped_, end) - lines_dropped_);
  view["next_line"] = end;
  view["lines"] = std::vector<json>(lines_.begin() + skipped, lines_.end());
  json& waiting = view["waiting"] = json::array();
  for (const auto& [request, text] : waiting_) waiting.push_back(text);
  json& unsaved = view["unsaved"] = json::array();
  for (const auto& [id, line] : unsaved_) unsaved.push_back(line);
}

}  // namespace lanternhall::room
