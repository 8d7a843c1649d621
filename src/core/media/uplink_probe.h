#pragma once

#include <vector>

#include "core/boundary/context.h"
#include "core/link/transport.h"
#include "core/media/uplink.h"

namespace lanternhall::media {

// Measures an uplink that media cannot: one with no claim, or one whose figure was lowered and may
// have recovered. A short train of datagrams leaves back to back, and the uplink spaces them out.
class UplinkProbe {
 public:
  UplinkProbe(Context& context, Transport& transport, Uplink& uplink)
      : context_(context), transport_(transport), uplink_(uplink) {}

  // Call a few times a second.
  void send_if_due(MemberId neighbour);
  void on_uplink_lowered();
  void on_result(Reader& body);

  // The part that times other peers' trains.
  void on_train_datagram(MemberId from, Reader& body);
  void answer_finished_trains();
  Time deadline() const;

 private:
  struct Train {
    MemberId from = kNobody;
    uint8_t id = 0;
    uint32_t arrivals = 0;
    Time first;
    Time last;
  };

  Context& context_;
  Transport& transport_;
  Uplink& uplink_;
  uint8_t id_ = 0;
  bool awaiting_result_ = false;
  Time next_ = kLongAgo;
  Duration pause_ = 4s;
  std::vector<Train> trains_;
};

}  // namespace lanternhall::media
