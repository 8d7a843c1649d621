#pragma once

#include <set>
#include <vector>

#include "core/log/delivery/unsaved_orders.h"
#include "core/membership/foreseen_limit.h"

namespace lanternhall::control {

// Decides which mutes, kicks and limits this peer obeys before they are committed.
//
// Some of those orders are uncommitted entries of this peer's log, and others are in UnsavedOrders.
// All are applied to a copy of the ledger, so each has exactly the effect that it will have once it
// is committed. The one exception is that none lifts a mute or a limit that is already committed.
// This class also tells the application whom those orders silence, but gives it no ordered event.
class WaitingOrders {
 public:
  WaitingOrders(Replica& replica, const UnsavedOrders& unsaved)
      : replica_(replica), unsaved_(unsaved) {}

  // May be called only while this peer's ledger is current.
  void review();
  const std::vector<MemberId>& silenced() const { return silenced_; }
  const ForeseenLimit& speech() const { return speech_.foreseen; }
  const ForeseenLimit& sharing() const { return sharing_.foreseen; }
  MemberId speech_limited_by() const { return speech_limited_by_; }
  // One of the orders that are still waiting has taken this peer's right to speak, and so has
  // switched its devices off.
  bool has_told_of_limit() const { return has_told_of_limit_; }
  // The members whose kicks are waiting. They are sent no chat.
  const std::vector<MemberId>& kicked() const { return kicked_; }
  bool kicks(MemberId member) const { return std::ranges::count(kicked_, member) > 0; }
  // Those of kicked() whose kick no host can be relied on to carry out, because the servers are
  // down. Nobody listens to them.
  const std::vector<MemberId>& shunned() const { return shunned_; }
  // The member joined after this meeting, so it does not know who is shunned, and would pass media
  // on to them.
  bool is_uninformed(MemberId member) const {
    return !informed_.empty() && !informed_.contains(member);
  }

  // The application was already told of this mute of its own member, while the order was waiting.
  bool has_told_of(const Entry& mute) const;
  // That order, or a later one of the same run, has switched this peer's microphone off already.
  bool has_muted_microphone(const Entry& order) const;
  // `ahead` is CallView::silenced_ahead.
  void report(std::vector<MemberId> ahead);

 private:
  struct Limit {
    ForeseenLimit foreseen;
    std::set<MemberId> allowed;  // as of the last time that waiting orders were tried
  };

  void try_orders();
  void foresee(Limit& limit, bool (Ledger::*allows)(MemberId) const, const Ledger& later) const;
  bool mutes_own_microphone(const Entry& order, const Outcome& outcome, const Ledger& later) const;

  Replica& replica_;
  const UnsavedOrders& unsaved_;
  std::tuple<Position, LogEnd, uint64_t> tried_;  // the inputs of try_orders()
  std::vector<MemberId> silenced_;
  Limit speech_;
  Limit sharing_;
  MemberId speech_limited_by_ = kNobody;
  bool has_told_of_limit_ = false;
  std::vector<MemberId> kicked_;
  std::vector<MemberId> shunned_;
  std::set<MemberId> informed_;  // the roster of the meeting in which the shunning began
  Position last_end_ = 0;        // where the last meeting before that one ended
  std::vector<MemberId> reported_;
  std::vector<Entry> own_mutes_;  // only their authors, numbers and times
  std::string newly_muted_by_;
};

}  // namespace lanternhall::control
