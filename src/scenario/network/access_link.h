#pragma once

#include <array>
#include <optional>
#include <vector>

#include "scenario/bulk_use.h"
#include "scenario/network/bulk_flow.h"
#include "scenario/network/loss.h"
#include "scenario/network/shaper.h"

namespace lanternhall::scenario {

inline constexpr size_t kIpAndUdpHeaderBytes = 28;

// Names one partition, impairment or download, which several members may share. Never 0.
using TroubleId = uint64_t;

// What the call has offered to one direction of a link.
struct Load {
  uint64_t bytes = 0;
  uint64_t datagrams = 0;
  uint64_t held_up = 0;  // those that found the queue full, or 100 ms long
};

// One household's line to the backbone: a queue, a shaper and a loss process each way, and stalls.
// Bulk flows need no timers: they are played up to the present whenever the link is used.
class AccessLink {
 public:
  AccessLink(const LinkKind& kind, Random random, Time now);

  // Offers a datagram to one direction's queue. Returns when it is through, or nothing if it is
  // dropped. `early` says that it has been in the queue for that long already.
  std::optional<Time> carry(Direction direction, size_t bytes, Time now, Duration early = 0us);
  Duration transmission_time(Direction direction, size_t bytes) const;
  Duration draw_delay(Random& random) const { return delay_ + scaled(jitter_, random.unit()); }

  const LinkKind& kind() const { return kind_; }
  // Shaper::kUnlimited restores the link's own.
  void limit_uplink(double kbps, Time now);

  Load load(Direction direction) const { return lanes_[static_cast<size_t>(direction)].load; }
  check::Waits waits(Time now) const;
  bool has_changing_waits() const { return !bulk_.empty() || kind_.trace_up || kind_.trace_down; }

  void begin_bulk(check::NodeId owner, TroubleId id, Direction direction, Time now);
  // Nothing if there is no such flow. Flows with one id count the link's capacity once.
  std::optional<BulkUse> bulk_use(check::NodeId owner, TroubleId id, Time now);
  void end_bulk(check::NodeId owner, TroubleId id, Time now);

 private:
  struct Lane {
    Shaper shaper;
    LossProcess loss;
    Load load;
  };
  struct Bulk {
    check::NodeId owner;
    TroubleId id;
    Direction direction;
    BulkFlow flow;
    double capacity_bytes = 0;
  };

  Lane& lane(Direction direction) { return lanes_[static_cast<size_t>(direction)]; }
  std::optional<Time> carry_packet(Lane& lane, size_t ip_bytes, Time now, Duration early);
  void draw_next_stall();
  size_t segment_bytes() const;
  Duration foreign_queue(Direction direction, Time now) const;
  void play_bulk(Time now);
  void count_capacity(Time now);

  Random random_;
  std::array<Lane, 2> lanes_;
  Duration delay_;
  Duration jitter_;
  double queue_us_;
  size_t mtu_;
  Time stall_begins_ = kNever;
  Time stall_ends_ = kNever;
  std::vector<Bulk> bulk_;
  Time capacity_counted_;
  LinkKind kind_;
};

}  // namespace lanternhall::scenario
