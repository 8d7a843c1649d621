#include "room/minutes.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "core/membership/names.h"
#include "session/text.h"

namespace lanternhall::room {
namespace {

using Type = CallEvent::Type;

// Without it, some editors and spreadsheets take UTF-8 for the system's own code page.
constexpr std::string_view kByteOrderMark = "\xef\xbb\xbf";
constexpr std::string_view kLacksStart = "Anything before the first line is not on this device.";
constexpr std::string_view kGap = "Some lines here are no longer kept.";
constexpr std::string_view kReopened =
    "The meeting was reopened here. If absent people had later lines, those are missing.";
constexpr std::string_view kDoubt = "This device left before it knew that the rest was saved.";
constexpr std::string_view kDeletedLater = "A moderator has since deleted this meeting's chat.";
constexpr std::string_view kRemoved = "was removed";
constexpr std::string_view kHeld = "was muted or removed, by an order that may not be saved";
constexpr std::string_view kUnsaved = "wrote, but it may not be saved:";
constexpr std::string_view kLost = "wrote, but it was never saved:";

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

bool is_lost_line(const CallEvent& event) {
  return event.type == Type::kNeverSaved && event.target != "forgotten";
}

Minutes::Stay* Minutes::open_stay(const std::string& name) {
  const auto open = std::find_if(stays_.rbegin(), stays_.rend(), [&](const Stay& stay) {
    return !stay.until_ms && stay.name == name;
  });
  return open == stays_.rend() ? nullptr : &*open;
}

void Minutes::note_present(const std::string& name) {
  if (stays_.size() < kMostStays && std::ranges::find(stays_, name, &Stay::name) == stays_.end())
    stays_.push_front({name});
}

void Minutes::on_event(const CallEvent& event) {
  follow_unsaved(event);
  const bool is_skip = event.type == Type::kForgotten && event.target == "reopen";
  const bool is_gap = event.type == Type::kForgotten && !is_skip;
  if (is_skip && !lines_.empty()) add({.what = {"note", kReopened}});
  if ((event.is_logged() || is_gap) && first_index_ == 0) {
    first_index_ = event.index;
    lacks_start_ = is_gap || (!event.begins_meeting && event.index > 1);
  } else if (is_gap && !lines_.empty() && lines_.back().what.words != kGap) {
    add({.what = {"note", kGap}});
  }
  // Release 0.5.0 signed off the last meeting's leftovers only after the next had begun.
  if (event.type == Type::kLeave && !event.by_service && !lacks_start_ &&
      open_stay(event.name) == nullptr)
    return;
  if (event.is_logged()) follow_attendance(event);
  std::optional<Narration> what = narration_of(event);
  const bool has_ended = !lines_.empty() && lines_.back().what.kind == "end";
  if (!what || (has_ended && what->kind == "unmute")) return;
  // Whoever left has gone, whether or not that was stored.
  if (what->kind != "leave" && std::exchange(doubts_next_, false)) add({.what = {"note", kDoubt}});
  add({event.time_ms, event.name, std::move(*what), false, event.index});
}

void Minutes::follow_attendance(const CallEvent& event) {
  const bool lapses = event.type == Type::kUnmute && event.name == event.target;
  if (event.by_service && (event.type == Type::kJoin || event.type == Type::kLeave)) return;
  if (event.type != Type::kJoin && !lapses && !event.by_service) note_present(event.name);
  if (event.target_was_present) note_present(event.target);
  if (event.type == Type::kKick || event.type == Type::kMute) take_back_notes(event);
  Stay* stay = open_stay(event.type == Type::kKick ? event.target : event.name);
  if (event.type == Type::kJoin) {
    (stay != nullptr ? *stay : stays_.emplace_back(Stay{event.name})).from_ms = event.time_ms;
  } else if (stay != nullptr && (event.type == Type::kLeave || event.type == Type::kKick)) {
    for (auto line = lines_.begin(); recalled_ > 0 && line != lines_.end(); ++line) {
      if (line->name == stay->name && std::exchange(line->may_come_again, false)) --recalled_;
    }
    // Whoever never said goodbye is signed off when the next meeting begins.
    stay->until_ms = event.after_meeting ? 0 : event.time_ms;
  } else if (event.type == Type::kEnd) {
    for (Stay& each : stays_) each.until_ms = each.until_ms.value_or(event.time_ms);
  }
  if (stays_.size() <= kMostStays) return;
  stays_.pop_front();
  lacks_start_ = true;
}

void Minutes::follow_unsaved(const CallEvent& event) {
  const auto line = [&](std::string_view words) {
    return Line{.name = event.name, .what = {"chat", words, event.text}};
  };
  if (event.type == Type::kUnsaved) unsaved_[event.index] = line(kUnsaved);
  if (event.type != Type::kSaved && event.type != Type::kNeverSaved) return;
  if (unsaved_.erase(event.index) > 0 && is_lost_line(event)) add(line(kLost));
}

void Minutes::recall(const std::string& name, const std::string& text, bool is_lost) {
  if (is_lost) drop_recalled(name, text);
  recalled_ += is_lost ? 0 : 1;
  add({.name = name,
       .what = {"chat", is_lost ? kLost : kUnsaved, text},
       .may_come_again = !is_lost});
}

bool Minutes::drop_recalled(const std::string& name, const std::string& text) {
  if (recalled_ == 0) return false;
  const auto found = std::ranges::find_if(lines_, [&](const Line& line) {
    return line.may_come_again && line.name == name && line.what.object == text;
  });
  if (found == lines_.end()) return false;
  --recalled_;
  bytes_ -= found->bytes();
  lines_.erase(found);
  return true;
}

void Minutes::note_removal(const std::string& name) {
  if (Stay* stay = open_stay(name)) {
    stay->until_ms = 0;
    take_back(name, kHeld);
    add({.name = name, .what = {"kick", kRemoved}});
  }
}

void Minutes::note_departure(const std::string& name, uint64_t time_ms) {
  if (Stay* stay = open_stay(name)) stay->until_ms = time_ms;
  has_departed_ = true;
}

std::deque<Minutes::Line>::iterator Minutes::find_note(const std::string& name,
                                                       std::string_view words) {
  return std::ranges::find_if(lines_, [&](const Line& line) {
    return line.time_ms == 0 && line.what.words == words && line.name == name;
  });
}

bool Minutes::note_held(const std::string& name) {
  const bool is_new = find_note(name, kHeld) == lines_.end();
  if (is_new) add({.name = name, .what = {"mute", kHeld}});
  return is_new;
}

bool Minutes::take_back(const std::string& name, std::string_view words) {
  const auto note = find_note(name, words);
  if (note == lines_.end()) return false;
  bytes_ -= note->bytes();
  lines_.erase(note);
  return true;
}

// A note gives way to its event, which even a removed member gets if it is allowed back.
void Minutes::take_back_notes(const CallEvent& order) {
  take_back(order.target, kHeld);
  if (order.type != Type::kKick || !take_back(order.target, kRemoved)) return;
  const auto last = std::ranges::find(stays_.rbegin(), stays_.rend(), order.target, &Stay::name);
  if (last != stays_.rend()) last->until_ms.reset();
}

void Minutes::add(Line line) {
  bytes_ += lines_.emplace_back(std::move(line)).bytes();
  for (; bytes_ > kMostBytes; lines_.pop_front()) {
    bytes_ -= lines_.front().bytes();
    lacks_start_ = true;
  }
}

void Minutes::delete_chat(uint64_t through) {
  std::erase_if(lines_, [through](const Line& line) {
    return line.what.kind == "chat" && line.index <= through;
  });
  bytes_ = 0;
  for (const Line& line : lines_) bytes_ += line.bytes();
}

void Minutes::delete_chat_afterwards() {
  const size_t before = lines_.size();
  delete_chat(UINT64_MAX);
  if (lines_.size() < before) add({.what = {"note", kDeletedLater}});
}

bool Minutes::lists(std::string_view name) const {
  return std::ranges::find(stays_, name, &Stay::name) != stays_.end() ||
         std::ranges::any_of(stays_, [&](const Stay& stay) {
           return control::alike_but_for_case(stay.name, name);
         });
}

bool Minutes::is_blank() const {
  const auto is_first = [this](const Stay& stay) { return stay.name == stays_.front().name; };
  const auto is_routine = [](const Line& line) {
    return line.what.kind == "join" || line.what.kind == "leave" || line.what.kind == "note";
  };
  return unsaved_.empty() && std::ranges::all_of(stays_, is_first) &&
         std::ranges::all_of(lines_, is_routine);
}

uint64_t Minutes::began_ms() const {
  const auto dated = std::ranges::find_if(lines_, [](const Line& line) { return line.time_ms; });
  return dated == lines_.end() ? 0 : dated->time_ms;
}

void Minutes::for_each_line(const auto& visit) const {
  for (const Line& line : lines_) visit(line.time_ms, line.name, line.what);
  for (const auto& [id, line] : unsaved_) visit(line.time_ms, line.name, line.what);
}

std::string Minutes::text(const WallClock& clock) const {
  std::string file = fmt::format("{}Minutes of a Lanternhall meeting\nTimes are in {}.\n",
                                 kByteOrderMark, clock.zone());
  file += "\nAttendance\n";
  for (const Stay& stay : stays_) {
    file += fmt::format(
        "  {}: from {}{}\n", printable(stay.name), time_or(clock, stay.from_ms, "earlier"),
        stay.until_ms   ? " until " + time_or(clock, *stay.until_ms, "an unknown time")
        : has_departed_ ? ", and stayed on"
                        : ", still there");
  }
  file += "\nChat and events\n";
  if (lacks_start_) file += fmt::format("{}\n", kLacksStart);
  for_each_line([&](uint64_t time_ms, const std::string& name, const Narration& what) {
    const char* after_name = what.words.empty() ? ":" : name.empty() ? "" : " ";
    file +=
        fmt::format("  {}  {}{}{}{}{}\n", time_or(clock, time_ms, "(undated)"), printable(name),
                    after_name, what.words, what.object.empty() ? "" : " ", printable(what.object));
  });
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
  for_each_line([&](uint64_t time_ms, const std::string& name, const Narration& what) {
    std::string event(what.words.empty() ? "wrote" : what.words);
    if (event.find(',') != std::string::npos) event = cell(event);
    file += fmt::format("{},,{},{},{}\r\n", time_or(clock, time_ms, ""), cell(name), event,
                        cell(what.object));
  });
  return file;
}

nlohmann::json Minutes::files(const WallClock& clock) const {
  const std::string stem = "minutes-" + clock.for_file_name(began_ms());
  return {{{"name", stem + ".txt"}, {"text", text(clock)}},
          {{"name", stem + ".csv"}, {"text", csv(clock)}}};
}

}  // namespace lanternhall::room
