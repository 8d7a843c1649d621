#pragma once

#include <string_view>

#include "check/base/synthetic.h"
#include "core/boundary/driver.h"
#include "scenario/network/network.h"

namespace lanternhall::sim {

using scenario::kNoNode;
using scenario::NodeId;

constexpr bool is_per_packet(TraceKind kind) {
  return kind == TraceKind::kAdmitted || kind == TraceKind::kFeedSent ||
         kind == TraceKind::kOriginated || kind == TraceKind::kStandbySent ||
         kind == TraceKind::kUploadSent;
}

constexpr bool is_renewal(TraceKind kind) {
  return kind == TraceKind::kSlotRenewed || kind == TraceKind::kAttemptRenewed;
}

// Sees everything in one simulated call, for a transcript or a test. Times are true ones.
class Tap {
 public:
  virtual ~Tap() = default;

  virtual void on_note(Time /*now*/, std::string_view /*line*/) {}
  virtual void on_request(Time /*now*/, NodeId /*node*/, const Request& /*request*/) {}
  virtual void on_capture(Time /*now*/, const check::Stamp& /*stamp*/) {}
  virtual void on_trace(Time /*now*/, NodeId /*node*/, const Trace& /*step*/) {}
  virtual void on_event(Time /*now*/, NodeId /*node*/, const Event& /*event*/) {}
  virtual void on_deliver(Time /*now*/, NodeId /*node*/, const MediaPacket& /*packet*/) {}
  // The tap may drop, repeat or delay the datagram by changing the passage's arrivals.
  virtual void on_send(Time /*now*/, scenario::Passage& /*passage*/, ByteView /*datagram*/,
                       Cargo /*cargo*/) {}
};

}  // namespace lanternhall::sim
