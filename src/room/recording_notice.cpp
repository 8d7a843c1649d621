#include "room/recording_notice.h"

namespace lanternhall::room {

void RecordingNotice::on_event(const CallEvent& event) {
  if (event.is_logged()) applied_ = event.index;
  if (request_ == 0 || event.request != request_) return;
  request_ = 0;
  refused_ = event.type == CallEvent::Type::kRefused;
  acked_at_ = event.index;
}

void RecordingNotice::review(bool announced, bool has_page) {
  const bool records = wanted_ && has_page;
  if (records == announced || refused_ || request_ != 0 || applied_ < acked_at_) return;
  request_ = participant_.request(Action::kRecording, records ? "on" : "off");
}

}  // namespace lanternhall::room
