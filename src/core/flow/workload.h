#pragma once

#include "core/flow/pacer.h"

namespace lanternhall::flow {

// A page pays the same for each datagram that it sends or receives, and handles them in turn. So
// its processor is one more queue, in which audio would wait behind a burst of video. This models
// that queue, as the pacer does the modem's.
class Workload {
 public:
  // Sets how many datagrams a second would fill the processor. With 0, nothing is limited.
  void set_capacity(uint32_t per_second) { capacity_ = per_second; }
  void charge(Time now);
  // The browser has made a connection, with datagrams and work that the page does not see.
  void charge_connection(Time now);
  Time clear_at(Priority priority) const;
  // Call a few times a second, with what has lately been sent.
  void review(Duration span, double sent_kbps);
  // The rate that may be sent continuously, on top of everything that is received.
  uint32_t kbps() const { return kbps_; }

 private:
  uint32_t capacity_ = 0;
  Time busy_until_ = kLongAgo;
  uint32_t count_ = 0;  // since the last review
  double spare_kbps_ = 0;
  uint32_t kbps_ = kNoLimit;
};

}  // namespace lanternhall::flow
