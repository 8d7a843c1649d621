#include "room/attendance.h"

namespace lanternhall::room {

Attendance::Attendance(Participant& participant) : participant_(participant) { go_away(); }

void Attendance::arrive() {
  ++pages_;
  away_at_ = kNever;
  participant_.set_away(false);
  participant_.watch(watching_);
}

void Attendance::depart(Time now) {
  if (--pages_ == 0) away_at_ = now + kGrace;
}

void Attendance::tick(Time now) {
  if (now >= away_at_) go_away();
}

std::string Attendance::watch(const WatchOptions& options) {
  std::string fault = participant_.watch(options);
  if (fault.empty()) watching_ = options;
  return fault;
}

void Attendance::go_away() {
  away_at_ = kNever;
  participant_.set_away(true);
  participant_.watch({.tiles = 0, .data = watching_.data});
}

}  // namespace lanternhall::room
