#include "room/minute_book.h"

namespace lanternhall::room {

using Type = CallEvent::Type;
using enum UnloggedLine::Kind;

void MinuteBook::on_event(const CallEvent& event) {
  if (event.begins_meeting) {
    if (is_worth_keeping()) earlier_.push_front(std::move(current_));
    if (earlier_.size() > most_) earlier_.pop_back();
    current_ = {};
  }
  if (deletes_all_meetings_chat(event)) delete_earlier_chat();
  if (deletes_chat(event)) current_.delete_chat(event.index);
  const bool is_unsaved = event.type == Type::kUnsaved;
  const bool was_recalled = (is_unsaved || event.type == Type::kChat) && drop_recalled(event);
  if (is_unsaved && !was_recalled) unlogged_.push_back({place_, kWaits, event.name, event.text});
  if (is_lost_line(event)) unlogged_.push_back({place_, kLost, event.name, event.text});
  for (const std::string& name : event.names) {
    if (event.type == Type::kMembers && current_.note_held(name))
      unlogged_.push_back({place_, kHeld, name});
  }
  current_.on_event(event);
  if (event.is_logged()) place_ = {event.index};
  if (deletes_chat(event)) ++place_.deletions;
  for (; !to_recall_.empty() && to_recall_.front().after <= place_; to_recall_.pop_front()) {
    const UnloggedLine& line = to_recall_.front();
    if (line.kind == kRemoval) {
      current_.note_removal(line.name);
    } else if (line.kind == kHeld) {
      current_.note_held(line.name);
    } else {
      current_.recall(line.name, line.text, line.kind == kLost);
    }
  }
}

void MinuteBook::note_removal() {
  unlogged_.push_back({place_, kRemoval, own_name_});
  current_.note_removal(own_name_);
}

bool MinuteBook::drop_recalled(const CallEvent& line) {
  if (current_.drop_recalled(line.name, line.text)) return true;
  if (line.is_logged()) return false;
  // In an outage, a new run may not have come as far in the log as the last.
  const auto found = std::ranges::find_if(to_recall_, [&](const UnloggedLine& earlier) {
    return earlier.kind == kWaits && earlier.name == line.name && earlier.text == line.text;
  });
  if (found == to_recall_.end()) return false;
  to_recall_.erase(found);
  return true;
}

void MinuteBook::delete_earlier_chat() {
  for (Minutes& minutes : earlier_) minutes.delete_chat_afterwards();
}

std::vector<const Minutes*> MinuteBook::attended() const {
  std::vector<const Minutes*> all;
  if (is_worth_keeping()) all.push_back(&current_);
  for (const Minutes& minutes : earlier_) all.push_back(&minutes);
  return all;
}

}  // namespace lanternhall::room
