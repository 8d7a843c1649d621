#pragma once

#include <set>
#include <vector>

#include "core/log/delivery/unsaved_orders.h"

namespace lanternhall::control {

// Which mutes and kicks are obeyed though they are yet to be applied.
//
// Some wait in this peer's log, and some in UnsavedOrders. All are tried on a copy of the ledger,
// so each counts exactly as it would if it were committed, except that none lifts an applied mute.
// It also tells the application whom they silence. Nothing here is an event.
class WaitingOrders {
 public:
  WaitingOrders(Replica& replica, const UnsavedOrders& unsaved)
      : replica_(replica), unsaved_(unsaved) {}

  // For a peer whose ledger is current.
  void review();
  const std::vector<MemberId>& silenced() const { return silenced_; }
  // They are sent no chat.
  const std::vector<MemberId>& kicked() const { return kicked_; }
  bool kicks(MemberId member) const { return std::ranges::count(kicked_, member) > 0; }
  // Those of them whose kick no host can be counted on to carry out. Nobody listens to them.
  const std::vector<MemberId>& shunned() const { return shunned_; }
  // It is not of this meeting, and would pass media on to someone who is shunned.
  bool is_uninformed(MemberId member) const {
    return !informed_.empty() && !informed_.contains(member);
  }

  // The application was told of this mute of its own member while it waited.
  bool has_told_of(const Entry& mute) const;
  // That order, or a later one of the same run, has switched this peer's microphone off already.
  bool has_muted_microphone(const Entry& order) const;
  // `ahead` is CallView::silenced_ahead.
  void report(std::vector<MemberId> ahead);

 private:
  void try_orders();
  bool mutes_own_microphone(const Entry& order, const Outcome& outcome, const Ledger& later) const;

  Replica& replica_;
  const UnsavedOrders& unsaved_;
  std::tuple<Position, LogEnd, uint64_t> tried_;  // the inputs of try_orders()
  std::vector<MemberId> silenced_;
  std::vector<MemberId> kicked_;
  std::vector<MemberId> shunned_;
  std::set<MemberId> informed_;  // the roster of the meeting in which the shunning began
  Position last_end_ = 0;        // of a meeting, before that
  std::vector<MemberId> reported_;
  std::vector<Entry> own_mutes_;  // only their authors, numbers and times
  std::string newly_muted_by_;
};

}  // namespace lanternhall::control
