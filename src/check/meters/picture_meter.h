#pragma once

#include <vector>

#include "check/meters/reception.h"

namespace lanternhall::check {

// The stretches of time in which something held.
class Spans {
 public:
  struct Span {
    Time from;
    Time until = kNever;
  };

  bool is_open() const { return !spans_.empty() && spans_.back().until == kNever; }
  void set(bool holds, Time time) {
    if (holds && !is_open()) spans_.push_back({time});
    if (!holds && is_open()) spans_.back().until = time;
  }
  bool covers(Time from, Time until) const {
    return std::ranges::any_of(
        spans_, [&](const Span& span) { return span.from <= from && until <= span.until; });
  }

 private:
  std::vector<Span> spans_;
};

// Measures whom each peer sees, and how well, in each whole second of the measured time. A frame
// belongs to the second of its capture.
class PictureMeter {
 public:
  explicit PictureMeter(CallState& call) : call_(call) {}

  void add_node() { nodes_.emplace_back().floors.resize(call_.truth.floors); }
  // Call after the peer's liveness or floors change. It is `present` while live and in the call.
  void update(NodeId node, bool present);
  // A muted member's camera reaches nobody.
  void set_muted(NodeId node, bool muted);
  void on_picture(NodeId node, const Picture& picture);
  // Adds to `totals`.
  void finish(GroupResults& totals) const;

 private:
  struct Second {
    uint32_t frames = 0;
    uint32_t bytes = 0;
  };
  struct Floor {
    Spans listened;
    std::vector<Second> seconds;
  };
  struct Tile {
    int64_t newest = -1;
    uint8_t layer = 0;
    std::vector<uint8_t> frames;  // by second
  };
  struct NodeState {
    // As a listener.
    Spans present;
    std::vector<Floor> floors;
    std::vector<Tile> tiles;  // by camera's node
    // As a camera.
    Spans on;
    bool muted = false;
    bool talks = false;
    Time talk_changed_at = kLongAgo;
  };

  void count_talkers(const NodeState& state, size_t second, GroupResults& totals) const;
  void count_tiles(NodeId node, size_t second, GroupResults& totals) const;
  bool lasts(const Spans& spans, size_t second) const;

  CallState& call_;
  std::vector<NodeState> nodes_;
  uint64_t layer_changes_ = 0;
};

}  // namespace lanternhall::check
