#pragma once

#include "core/base/time.h"
#include "room/participant.h"

namespace lanternhall::room {

// Whether anyone is at the page. While nobody is, the member is away, and sends and gets no
// picture.
class Attendance {
 public:
  // A page whose connection breaks has this long to make another.
  static constexpr Duration kGrace = 1s;

  explicit Attendance(Participant& participant);

  void arrive();
  void depart(Time now);
  void tick(Time now);
  // What the page has room for. Returns why that cannot be watched, or nothing.
  std::string watch(const WatchOptions& options);

  bool is_attended() const { return pages_ > 0; }
  bool is_away() const { return pages_ == 0 && away_at_ == kNever; }

 private:
  void go_away();

  Participant& participant_;
  WatchOptions watching_;
  size_t pages_ = 0;
  Time away_at_ = kNever;
};

}  // namespace lanternhall::room
