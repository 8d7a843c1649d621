#pragma once

#include <fmt/format.h>

#include <functional>
#include <map>
#include <string>

#include "sim/simulated_call.h"

namespace lanternhall::sim {

// Tells one call as lines for people. Times are seconds from `origin`.
class Transcript final : public Tap {
 public:
  using Sink = std::function<void(std::string_view line)>;

  // With `packets`, it also tells every datagram, every feed step and every delivery.
  Transcript(SimulatedCall& call, Time origin, bool packets, Sink sink)
      : call_(call), origin_(origin), packets_(packets), sink_(std::move(sink)) {}

  // Who is under whom, as in "p0*(p1 p2*(p3))", with a star on each voter.
  std::string tree() const;

  void on_note(Time now, std::string_view line) override;
  void on_request(Time now, NodeId node, const Request& request) override;
  void on_trace(Time now, NodeId node, const Trace& step) override;
  void on_event(Time now, NodeId node, const Event& event) override;
  void on_capture(Time now, const check::Stamp& stamp) override;
  void on_deliver(Time now, NodeId node, const MediaPacket& packet) override;
  void on_send(Time now, scenario::Passage& passage, ByteView datagram, Cargo cargo) override;

 private:
  void tell(Time now, std::string_view who, std::string_view what);
  std::string_view name(scenario::Station station) const;
  std::string describe(const Trace& step) const;
  std::string subtree(NodeId node, int depth) const;

  SimulatedCall& call_;
  Time origin_;
  bool packets_;
  Sink sink_;
  uint64_t newest_applied_ = 0;
  std::map<std::pair<NodeId, uint8_t>, Time> last_audio_;  // by listener and floor
};

}  // namespace lanternhall::sim
