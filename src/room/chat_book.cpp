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

// What a control shows until the call has answered its order.
void note_setting(Action action, const std::string& argument, json& asked) {
  if (action == Action::kDoor) asked["door"] = argument;
  if (action == Action::kWhoMayChat) asked["only_moderators_chat"] = argument == "moderators";
  if (action == Action::kWhoMayShare) asked["only_moderators_share"] = argument == "moderators";
  if (action == Action::kWhoMaySpeak) asked["only_moderators_speak"] = argument == "moderators";
  if (action == Action::kWhoMayRecord) asked["only_moderators_record"] = argument == "moderators";
  if (action == Action::kRaiseHand) asked["hand"] = true;
  if (action == Action::kLowerHand && argument.empty()) asked["hand"] = false;
}

}  // namespace

bool ChatBook::is_full() const { return waiting_.size() >= kMaxWaiting; }

void ChatBook::await_order(uint64_t request, Action action, const std::string& argument) {
  std::string words = words_for_order(action, argument);
  if (!words.empty()) orders_.emplace(request, WaitingOrder{action, argument, std::move(words)});
}

void ChatBook::doubt(const std::string& author, const std::string& text, uint64_t after) {
  doubts_.push_back({author, text, after});
  settle_doubts();
}

// A connected member has every line of its earlier runs that the call has stored so far.
bool ChatBook::settle_doubts() {
  if (doubts_.empty() || !is_connected_) return false;
  for (const Doubt& doubt : std::exchange(doubts_, {})) {
    const auto is_it = [&](const json& line) {
      return line["kind"] == "chat" && line["from"] == doubt.author && line["text"] == doubt.text &&
             line["index"] > doubt.after && found_.insert(line["index"].get<uint64_t>()).second;
    };
    if (std::ranges::none_of(lines_, is_it)) add("doubtful", {{"text", doubt.text}});
  }
  return true;
}

// Marks where each meeting begins, and says so if the events begin in the middle of one.
bool ChatBook::follow_log(const CallEvent& event) {
  if (!event.is_logged() && event.type != Type::kForgotten) return false;
  if (event.type == Type::kChat) last_text_ = event.index;
  const bool is_first = std::exchange(index_, event.index) == 0;
  if (event.begins_meeting) {
    add("meeting", {{"text", ""}, {"time_ms", event.time_ms}});
  } else if (is_first && event.is_logged() && event.index > 1) {
    add("late_start");
  } else {
    return false;
  }
  return true;
}

bool ChatBook::on_event(const CallEvent& event) {
  const bool is_marked = follow_log(event);
  return take(event) || is_marked;
}

bool ChatBook::take(const CallEvent& event) {
  switch (event.type) {
    case Type::kState:
      is_connected_ = event.state == CallState::kConnected;
      return settle_doubts();
    case Type::kAcked:
      return waiting_.erase(event.request) + orders_.erase(event.request) > 0;
    case Type::kRefused:
    case Type::kUnknown:
      on_failure(event);
      return true;
    case Type::kUnsaved:
      unsaved_[event.index] = {{"from", event.name}, {"text", event.text}};
      if (event.name == own_name_ &&
          std::ranges::count(waiting_, event.text, &decltype(waiting_)::value_type::second) > 0)
        answered_.insert(event.index);
      if (unsaved_.size() > kMaxLines) unsaved_.erase(unsaved_.begin());
      return true;
    case Type::kSaved:
    case Type::kNeverSaved:
    case Type::kMaybeSaved:
      on_fate(event);
      return true;
    case Type::kForgotten:
      add(event.target == "reopen" ? "reopened" : "forgotten");
      return true;
    case Type::kWarning:
      // The page's buttons say how the switches stand. A line would go on saying how they once
      // stood.
      if (event.cause == CallCause::kStillSwitchedOff) return false;
      add("warning", {{"text", plain_sentence(event, kWarned)}, {"why", event.text}});
      return true;
    default:
      return narrate(event);
  }
}

void ChatBook::on_failure(const CallEvent& answer) {
  const auto line = waiting_.extract(answer.request);
  const auto order = orders_.extract(answer.request);
  const std::string why = plain_sentence(answer, kRefused);
  if (answer.type == Type::kUnknown) {
    if (line) add("doubtful", {{"text", line.mapped()}});
    if (order)
      add("refused", {{"text", "This order may not have been saved: " + order.mapped().words}});
  } else if (line) {
    add("unsent", {{"text", line.mapped()}, {"why", why}});
  } else {
    add("refused", {{"text", why}, {"why", answer.text}});
  }
}

void ChatBook::on_fate(const CallEvent& line) {
  unsaved_.erase(line.index);
  const bool is_answered = answered_.erase(line.index) > 0;
  if (is_answered || line.type == Type::kSaved || line.target == "forgotten") return;
  const char* words = line.type == Type::kMaybeSaved ? "wrote this, which may not have been saved:"
                      : line.target == "refused"     ? "wrote this, which was refused:"
                                                     : "went before this was saved:";
  add("never_saved", {{"from", line.name}, {"words", words}, {"text", line.text}});
}

bool ChatBook::narrate(const CallEvent& event) {
  const std::optional<Narration> what = narration_of(event);
  if (!what || what->kind == "hand" || what->kind == "ballot")
    return false;  // the queue of hands and the vote's panel show those
  std::deque<json> earlier;
  if (deletes_chat(event)) earlier.swap(lines_);
  lines_dropped_ += earlier.size();
  add(what->kind, {{"from", event.name},
                   {"words", what->words},
                   {"text", what->object},
                   {"index", event.index},
                   {"time_ms", event.time_ms}});
  // The page clears its chat at a deletion, so the lines that this has spared come again.
  for (json& line : earlier) {
    if (line["kind"] == "chat" && line["index"] > event.index) lines_.push_back(std::move(line));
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
  view["index"] = index_;
  view["lines"] = std::vector<json>(lines_.begin() + skipped, lines_.end());
  json& waiting = view["waiting"] = json::array();
  for (const auto& [request, text] : waiting_) waiting.push_back(text);
  json& orders = view["orders"] = json::array();
  json& asked = view["asked"] = json::object();
  for (const auto& [request, order] : orders_) {
    orders.push_back(order.words);
    note_setting(order.action, order.argument, asked);
  }
  json& doubts = view["doubts"] = json::array();
  for (const Doubt& doubt : doubts_)
    doubts.push_back({{"text", doubt.text}, {"after", doubt.after}});
  json& unsaved = view["unsaved"] = json::array();
  for (const auto& [id, line] : unsaved_) unsaved.push_back(line);
}

}  // namespace lanternhall::room
