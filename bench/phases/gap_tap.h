#pragma once

#include <array>

#include "ways.h"

namespace lanternhall::phases {

// From the blow until a listener is through each. kNoticed is for the victim's children alone.
enum Phase : uint8_t { kNoticed, kNewRoot, kSwapped, kSound, kPicture, kNewHost, kEvents, kPhases };

// A listener's longest time without sound, or without a picture, and what it waited for meanwhile.
struct Gap {
  Duration length{};
  Duration began{};  // after the blow
  std::map<std::string, Duration> causes;
};

// What one listener went through in one event.
struct Passage {
  std::string call;
  std::string listener;
  std::array<std::optional<Duration>, kPhases> through;
  std::array<Gap, 2> gaps;  // by MediaKind
};

// By the event's label.
using Passages = std::map<std::string, std::vector<Passage>>;

// Watches the listeners whom each event of one call affects.
class GapTap final : public sim::Tap {
 public:
  static constexpr Duration kStep = 10ms;

  explicit GapTap(const sim::SimulatedCall& call) : call_(call), ways_(call) {}

  void on_note(Time now, std::string_view line) override;
  void on_capture(Time now, const check::Stamp& stamp) override;
  void on_trace(Time now, NodeId node, const Trace& step) override;
  void on_event(Time now, NodeId node, const Event& event) override;
  void on_deliver(Time now, NodeId node, const MediaPacket& packet) override;
  void on_send(Time now, scenario::Passage& passage, ByteView /*datagram*/,
               Cargo /*cargo*/) override {
    ways_.on_send(now, passage);
  }
  // Call every kStep.
  void tick(Time now);
  void finish(Time now, Passages& passages);

 private:
  struct Blow {
    std::string label;
    Time at;
    NodeId victim;
    std::map<NodeId, Passage> listeners;
  };
  struct OpenGap {
    Time since = kNever;
    std::map<std::string, Duration> causes;
  };

  void strike(Time now, NodeId victim);
  void pass(Time now, NodeId node, Phase phase, Time caused_after = kNever);
  void end_gap(Time now, NodeId node, MediaKind kind);

  const sim::SimulatedCall& call_;
  Ways ways_;
  std::string label_;  // of an event whose victim has yet to be named
  std::vector<Blow> blows_;
  std::map<NodeId, std::array<OpenGap, 2>> open_;
  std::map<NodeId, NodeId> parents_;  // at the last blow
};

}  // namespace lanternhall::phases
