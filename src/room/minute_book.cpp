#include "room/minute_book.h"

namespace lanternhall::room {

void MinuteBook::on_event(const CallEvent& event) {
  if (event.begins_meeting) {
    if (is_worth_keeping()) earlier_.push_front(std::move(current_));
    if (earlier_.size() > most_) earlier_.pop_back();
    current_ = {};
  }
  if (deletes_chat(event)) {
    for (Minutes& minutes : earlier_) minutes.delete_chat();
    current_.delete_chat();
  }
  current_.on_event(event);
}

std::vector<const Minutes*> MinuteBook::attended() const {
  std::vector<const Minutes*> all;
  if (is_worth_keeping()) all.push_back(&current_);
  for (const Minutes& minutes : earlier_) all.push_back(&minutes);
  return all;
}

}  // namespace lanternhall::room
