#include "room/minute_book.h"

namespace lanternhall::room {

void MinuteBook::on_event(const CallEvent& event) {
  if (event.begins_meeting) {
    if (is_worth_keeping()) earlier_.push_front(std::move(current_));
    if (earlier_.size() > most_) earlier_.pop_back();
    current_ = {};
  }
  if (deletes_chat(event)) delete_chat();
  const bool is_unsaved = event.type == CallEvent::Type::kUnsaved;
  const bool was_recalled =
      (is_unsaved || event.type == CallEvent::Type::kChat) && drop_recalled(event);
  if (is_unsaved && !was_recalled) unlogged_.push_back({last_index_, event.name, event.text});
  current_.on_event(event);
  if (event.is_logged()) last_index_ = event.index;
  for (; !to_recall_.empty() && to_recall_.front().after_index <= last_index_;
       to_recall_.pop_front())
    current_.recall(to_recall_.front().name, to_recall_.front().text);
}

bool MinuteBook::drop_recalled(const CallEvent& line) {
  if (current_.drop_recalled(line.name, line.text)) return true;
  if (line.is_logged()) return false;
  // In an outage, a new run may not have come as far in the log as the last.
  const auto found = std::ranges::find_if(to_recall_, [&](const UnloggedLine& earlier) {
    return earlier.name == line.name && earlier.text == line.text;
  });
  if (found == to_recall_.end()) return false;
  to_recall_.erase(found);
  return true;
}

void MinuteBook::delete_chat() {
  for (Minutes& minutes : earlier_) minutes.delete_chat();
  current_.delete_chat();
}

std::vector<const Minutes*> MinuteBook::attended() const {
  std::vector<const Minutes*> all;
  if (is_worth_keeping()) all.push_back(&current_);
  for (const Minutes& minutes : earlier_) all.push_back(&minutes);
  return all;
}

}  // namespace lanternhall::room
