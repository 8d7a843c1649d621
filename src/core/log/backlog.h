#pragma once

#include <optional>
#include <vector>

#include "core/base/rate_limit.h"
#include "core/log/replica.h"

namespace lanternhall::control {

// How fast backlogs may be sent: with what the rest of this peer's traffic leaves of its uplink.
class SpareUplink {
 public:
  explicit SpareUplink(const Replica& replica)
      : replica_(replica), since_(replica.now()), counted_(replica.context.counters.bytes_sent) {}

  void review();
  void note_backlog(size_t bytes) { counted_ += bytes; }
  double bytes_per_second() const;

 private:
  const Replica& replica_;
  Time since_;
  uint64_t counted_;            // sent before `since_`, or for backlogs
  std::optional<double> used_;  // bytes a second
};

// A long stretch of log on its way to one member, at an even pace. The member keeps datagrams that
// overtake a lost one and says so, and only the lost ones are sent again.
class Backlog {
 public:
  // The entries of one datagram.
  struct Piece {
    Position after = 0;
    Position through = 0;
    Time sent;
    bool arrived = false;
  };

  explicit Backlog(Position after);

  void on_reply(const AppendReply& reply, Time asked, Time now);
  // What to send now, if anything.
  std::optional<Piece> next(const Replica& replica, Position through, Duration timeout,
                            double bytes_per_second, Alarm& alarm);

 private:
  bool has_room() const;

  std::vector<Piece> pieces_;
  Position sent_through_;
  size_t window_;  // of pieces that are neither answered nor overtaken
  RateLimit pace_;
  Time answered_through_ = kLongAgo;
  Duration least_round_trip_ = Duration::max();
};

}  // namespace lanternhall::control
