#pragma once

#include <functional>
#include <map>
#include <optional>
#include <set>
#include <tuple>

#include "core/log/replica/replica.h"
#include "core/membership/admission/joiner.h"

namespace lanternhall::control {

// Gives a restarted member its media back while no host can admit its new run.
//
// The member may listen once another member has vouched that it is on the roster. It may send only
// once everyone who could know of an order against it has vouched, because any single witness may
// have been cut off from that order. Members also vouch for each other as an outage begins, so that
// their word is still known after they have gone.
class Reentry {
 public:
  Reentry(Replica& replica, const Joiner& joiner) : replica_(replica), joiner_(joiner) {}

  // May be called only if this peer knows every order, and no kick of the knocking member is
  // waiting.
  void on_knock(const Contact& from, bool mute_waits,
                const std::function<bool(MemberId)>& has_left);
  // May be called only once this run has joined.
  void tell_neighbours(Alarm& alarm);
  void on_testimony(MemberId from, const Testimony& word);

  // These two are for a run that has not joined yet.
  void poll(Alarm& alarm);
  bool may_speak() const { return grant_ == Grant::kSpeaking && has_every_witness_; }

 private:
  enum class Grant : uint8_t { kNothing, kListening, kSpeaking };

  bool may_bear_witness() const;
  LogEnd last_entry_but_chat() const;
  Testimony testimony(bool mute_waits, const std::function<bool(MemberId)>& counts) const;
  bool is_listed_in(const Ledger& ledger) const;
  // Returns nothing while those entries are still being read.
  std::optional<Grant> judge_later_entries(keeper::Client& client);
  void ask_missing_witnesses(Alarm& alarm);
  void note_best_witness();

  Replica& replica_;
  const Joiner& joiner_;
  std::optional<LogEnd> witnessed_;  // the furthest that any witness has committed
  // Those who have vouched in this outage, directly or through others.
  std::set<MemberId> witnesses_;
  // Those who have vouched directly, until the ledger is current enough to say who they are.
  std::set<RunId> new_witnesses_;
  // A witness has said that this member's run on the roster vouched in this outage.
  bool was_last_run_hostless_ = false;
  std::map<MemberId, std::pair<BootId, Time>> first_knocks_;
  Time grew_at_ = kLongAgo;
  bool has_every_witness_ = false;
  Time next_round_ = kLongAgo;
  Time asked_servers_at_ = kNever;
  std::tuple<Position, LogEnd, keeper::LogEnd, bool> judged_{};
  Grant grant_ = Grant::kNothing;
};

}  // namespace lanternhall::control
