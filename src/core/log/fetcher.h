#pragma once

#include "core/base/rate_limit.h"
#include "core/log/replica.h"

namespace lanternhall::control {

// In a busy call, asks the member that the leader has named for new entries, and answers those who
// ask this peer. See Deputies.
class Fetcher {
 public:
  explicit Fetcher(Replica& replica) : replica_(replica) {}

  // kNobody ends the fetching.
  void set_source(MemberId source);
  bool fetching() const { return source_ != kNobody; }
  // An entry is known to be missing.
  void hurry() { due_ = replica_.now(); }

  void on_fetch(const Contact& from, const Fetch& fetch);
  void on_answer(MemberId from, Duration stamp);
  void poll(Alarm& alarm);

 private:
  bool afford(size_t bytes, bool fallback);

  Replica& replica_;
  MemberId source_ = kNobody;
  int unanswered_ = 0;
  Time asked_at_ = kLongAgo;
  Time due_ = kLongAgo;
  RateLimit answers_;
};

}  // namespace lanternhall::control
