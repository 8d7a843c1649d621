#pragma once

#include "core/flow/evidence.h"
#include "core/flow/pacer.h"

namespace lanternhall::flow {

// Limits video while this peer and its contacts all send through the same queue, as behind one
// shared link. A trial proves nothing there, because the others may keep the queue full, and a
// train only adds to it. So every member that sees such a queue lowers its rate at once, and raises
// it again for as long as the queue stays away.
class Crowd {
 public:
  uint32_t kbps() const { return kbps_; }
  uint32_t pace_kbps() const;
  // The shared queue has been seen lately, so a new queue is most likely the same one.
  bool remembered(Time now) const;
  bool may_return(Time now) const;

  // The limit is a fair share beside other flows. Members who are idle leave their shares unused.
  bool shares(Time now) const { return now < shares_until_; }

  void on_seen(Time now);
  // Some who send through it do not back off, as the call itself does only slowly.
  void on_loss(Time now);
  // Whether the queue is kept full by flows that back off on loss, so that giving way would only
  // hand them the link. An upload in every member's home looks just like a shared link. If so, the
  // limit becomes `share_kbps`.
  bool share_if_foreign(Time now, const Evidence& evidence, bool overflows, uint32_t share_kbps);
  // Lowers the limit. Returns false if the effect of the last such cut cannot be seen yet. Audio
  // and control keep their `essential_kbps`.
  bool give_way(Time now, const Evidence& evidence, double essential_kbps);
  // Call this at each review that finds no sign of the shared queue.
  void relax(Time now, Duration span, uint32_t own_kbps);

 private:
  uint32_t kbps_ = kNoLimit;
  Time remembered_until_ = kLongAgo;
  Time gave_way_at_ = kLongAgo;
  Time shows_at_ = kNever;  // when it will show whether this series of cuts has helped
  Duration first_delay_{};  // the delay when that series began
  Time overflowing_since_ = kNever;
  Time spared_until_ = kLongAgo;
  Time shares_until_ = kLongAgo;
  Time foreign_until_ = kLongAgo;
};

}  // namespace lanternhall::flow
