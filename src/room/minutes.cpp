#include "room/minutes.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "session/text.h"

namespace lanternhall::room {
namespace {

using Type = CallEvent::Type;

constexpr uint64_t kLongestBreakMs = 2h / 1ms;
// Those who never said goodbye to the last meeting are dropped from this one, without having come.
constexpr uint64_t kLeftoversGoWithinMs = 35'000;
// Without it, some editors and spreadsheets take UTF-8 for the system's own code page.
constexpr std::string_view kByteOrderMark = "\xef\xbb\xbf";
constexpr std::string_view kLacksStart = "Anything before the first line is not on this device.";

// An apostrophe keeps a spreadsheet from taking text for a formula, a number or a date. Where the
// decimal mark is a comma, spreadsheets split at each semicolon, even within these quotes.
std::string cell(std::string_view users_text) {
  const std::string text = printable(users_text);
  const bool is_number =
      !text.empty() && text.find_first_not_of("0123456789 .,:/%()$eE+-") == std::string::npos;
  std::string quoted = is_number ? "\"'" : "\"";
  bool at_start = !is_number;
  for (const char letter : text) {
    if (at_start && std::string_view("=+-@").find(letter) != std::string_view::npos) quoted += '\'';
    at_start = letter == ';' || (at_start && (letter == ' ' || letter == '"'));
    quoted.append(letter == '"' ? 2 : 1, letter);
  }
  return quoted + '"';
}

std::string time_or(const WallClock& clock, uint64_t unix_ms, std::string_view unknown) {
  return unix_ms == 0 ? std::string(unknown) : clock.local(unix_ms);
}

}  // namespace

Minutes::Stay& Minutes::stay_of(const std::string& name) {
  const auto open = std::find_if(stays_.rbegin(), stays_.rend(), [&](const Stay& stay) {
    return !stay.until_ms && stay.name == name;
  });
  if (open != stays_.rend()) return *open;
  if (stays_.size() == kMostStays) {
    stays_.pop_front();
    lacks_start_ = true;
  }
  return stays_.emplace_back(Stay{name});
}

void Minutes::note_present(const std::string& name) {
  if (std::ranges::count(stays_, name, &Stay::name) == 0) stays_.push_front({name});
}

bool Minutes::was_there(const CallEvent& leave) const {
  const auto last = std::find_if(stays_.rbegin(), stays_.rend(),
                                 [&](const Stay& stay) { return stay.name == leave.name; });
  if (last != stays_.rend()) return !last->is_over();
  return began_ms_ == 0 || leave.time_ms > began_ms_ + kLeftoversGoWithinMs;
}

void Minutes::on_event(const CallEvent& event) {
  // An outage can begin a new meeting too, which is the same one to those who sat through it.
  if (event.begins_meeting && (std::ranges::all_of(stays_, &Stay::is_over) ||
                               event.time_ms > lines_.back().time_ms + kLongestBreakMs)) {
    *this = {};
    begun_ = true;
    began_ms_ = event.time_ms;
  }
  if (event.type == Type::kLeave && !was_there(event)) return;
  if (event.type == Type::kForgotten) lacks_start_ = true;
  if (event.is_logged() && !std::exchange(begun_, true) && event.index > 1) lacks_start_ = true;
  std::optional<Narration> what = narration_of(event);
  if (!what) return;
  if (event.type == Type::kJoin) stay_of(event.name).from_ms = event.time_ms;
  if (event.type == Type::kLeave) stay_of(event.name).until_ms = event.time_ms;
  if (event.type == Type::kKick || event.type == Type::kEnd) {
    for (Stay& stay : stays_) {
      if (!stay.until_ms && (event.type == Type::kEnd || stay.name == event.target))
        stay.until_ms = event.time_ms;
    }
  }
  if (event.type == Type::kChatDeleted) {
    std::erase_if(lines_, [](const Line& line) { return line.what.kind == "chat"; });
    bytes_ = 0;
    for (const Line& line : lines_) bytes_ += line.bytes();
  }
  bytes_ += lines_.emplace_back(Line{event.time_ms, event.name, std::move(*what)}).bytes();
  for (; bytes_ > kMostBytes; lines_.pop_front()) {
    bytes_ -= lines_.front().bytes();
    lacks_start_ = true;
  }
}

std::string Minutes::text(const WallClock& clock) const {
  std::string file = fmt::format("{}Minutes of a Lanternhall meeting\nTimes are in {}.\n",
                                 kByteOrderMark, clock.zone());
  file += "\nAttendance\n";
  for (const Stay& stay : stays_) {
    file += fmt::format(
        "  {}: from {}{}\n", printable(stay.name), time_or(clock, stay.from_ms, "earlier"),
        stay.until_ms ? " until " + time_or(clock, *stay.until_ms, "later") : ", still there");
  }
  file += "\nChat and events\n";
  if (lacks_start_) file += fmt::format("{}\n", kLacksStart);
  for (const auto& [time_ms, name, what] : lines_) {
    file += fmt::format("  {}  {}{}{}{}{}\n", time_or(clock, time_ms, "(undated)"), printable(name),
                        what.words.empty() ? ":" : " ", what.words, what.object.empty() ? "" : " ",
                        printable(what.object));
  }
  return file;
}

std::string Minutes::csv(const WallClock& clock) const {
  std::string file =
      fmt::format("{}Time ({}),Until,Name,Event,Text\r\n", kByteOrderMark, clock.zone());
  for (const Stay& stay : stays_) {
    file += fmt::format("{},{},{},attended,\r\n", time_or(clock, stay.from_ms, ""),
                        time_or(clock, stay.until_ms.value_or(0), ""), cell(stay.name));
  }
  if (lacks_start_) file += fmt::format(",,,note,{}\r\n", kLacksStart);
  for (const auto& [time_ms, name, what] : lines_) {
    file += fmt::format("{},,{},{},{}\r\n", time_or(clock, time_ms, ""), cell(name),
                        what.words.empty() ? "wrote" : what.words, cell(what.object));
  }
  return file;
}

}  // namespace lanternhall::room
