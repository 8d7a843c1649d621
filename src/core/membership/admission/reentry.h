#pragma once

#include <optional>
#include <tuple>

#include "core/log/raft/replica.h"

namespace lanternhall::control {

// Gives a restarted member its media back while no host can admit its new run. Another member
// bears witness that it is on the roster, and it goes on as if its last run had only slept.
class Reentry {
 public:
  explicit Reentry(Replica& replica) : replica_(replica) {}

  // For a member that has caught up, and knows of no waiting order against the one who knocks.
  void on_knock(const Contact& from);
  // It may have slept through an order, and so is no witness until it has had a host again.
  void on_woken() { woken_at_ = replica_.now(); }

  // These are for a run that is yet to join.
  void on_witness(const Witness& witness) { witnessed_ = witness.commit; }
  void poll(Alarm& alarm);
  bool is_granted() const { return grant_ != Grant::kNothing; }
  bool may_speak() const { return grant_ == Grant::kSpeaking; }
  // Above all that earlier runs have used, and below all that follow a join.
  Generation generation() const { return generation_; }

 private:
  enum class Grant : uint8_t { kNothing, kListening, kSpeaking };

  bool is_listed_in(const Ledger& ledger) const;
  // Nothing while they are being read.
  std::optional<Grant> judge_later_entries(keeper::Client& client);

  Replica& replica_;
  Time woken_at_ = kLongAgo;
  std::optional<LogEnd> witnessed_;
  Time asked_servers_at_ = kNever;
  std::tuple<Position, LogEnd, keeper::LogEnd, bool> judged_{};
  Grant grant_ = Grant::kNothing;
  Generation generation_;
};

}  // namespace lanternhall::control
