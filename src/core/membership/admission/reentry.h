#pragma once

#include <functional>
#include <map>
#include <optional>
#include <set>
#include <tuple>

#include "core/log/replica/replica.h"
#include "core/membership/admission/joiner.h"

namespace lanternhall::control {

// Gives a restarted member its media back while no host can admit its new run. It listens once
// another member bears witness that it is on the roster. It sends only once everyone who could know
// of an order against it has done so, since any one witness may have been cut off from that order.
// Members bear that witness to each other as an outage begins, so that it outlasts their runs.
class Reentry {
 public:
  Reentry(Replica& replica, const Joiner& joiner) : replica_(replica), joiner_(joiner) {}

  // For a member that knows every order, and of no waiting kick of the one who knocks.
  void on_knock(const Contact& from, bool mute_waits,
                const std::function<bool(MemberId)>& has_left);
  // For a run that has joined.
  void tell_neighbours(Alarm& alarm);
  void on_witness(MemberId from, const Witness& witness);

  // These are for a run that is yet to join.
  void poll(Alarm& alarm);
  bool may_speak() const { return grant_ == Grant::kSpeaking && has_every_witness_; }

 private:
  enum class Grant : uint8_t { kNothing, kListening, kSpeaking };

  bool may_bear_witness() const;
  LogEnd last_entry_but_chat() const;
  Witness testimony(bool mute_waits, const std::function<bool(MemberId)>& counts) const;
  bool is_listed_in(const Ledger& ledger) const;
  // Nothing while they are being read.
  std::optional<Grant> judge_later_entries(keeper::Client& client);
  void ask_missing_witnesses(Alarm& alarm);

  Replica& replica_;
  const Joiner& joiner_;
  std::optional<LogEnd> witnessed_;  // the furthest that any witness has committed
  std::set<MemberId> witnesses_;     // in this outage, at first or second hand
  std::map<MemberId, std::pair<BootId, Time>> first_knocks_;
  Time grew_at_ = kLongAgo;
  bool has_every_witness_ = false;
  Time next_round_ = kLongAgo;
  Time asked_servers_at_ = kNever;
  std::tuple<Position, LogEnd, keeper::LogEnd, bool> judged_{};
  Grant grant_ = Grant::kNothing;
};

}  // namespace lanternhall::control
