#pragma once

#include <set>
#include <vector>

#include "core/log/delivery/unsaved_orders.h"

namespace lanternhall::control {

// Which mutes and kicks are obeyed though they are yet to be applied. Some are in this peer's log,
// and some only in their authors' signed lists, and either kind has the same effect until its
// author lifts it. It also tells the application whom they silence. Nothing here is an event.
class WaitingOrders {
 public:
  WaitingOrders(Replica& replica, const UnsavedOrders& lists) : replica_(replica), lists_(lists) {}

  void review();
  const std::vector<MemberId>& silenced() const { return silenced_; }
  // They are sent no chat.
  const std::vector<MemberId>& kicked() const { return kicked_; }
  bool kicks(MemberId member) const { return std::ranges::count(kicked_, member) > 0; }
  // Such a kick waits for no chat any more.
  bool has_numbered_kick() const { return has_numbered_kick_; }
  // Those of them whose kick no host can be counted on to carry out. Nobody listens to them.
  const std::vector<MemberId>& shunned() const { return shunned_; }

  bool has_told_of(const Entry& mute) const;
  // `ahead` is CallView::silenced_ahead.
  void report(std::vector<MemberId> ahead);
  // It is not of this meeting, and would pass media on to someone who is shunned.
  bool is_uninformed(MemberId member) const {
    return !informed_.empty() && !informed_.contains(member);
  }

 private:
  using Mute = std::pair<Seat, uint64_t>;
  struct Logged : Unsaved::Order {
    Seat author;
  };

  void read_log();
  void note_own_mutes(std::span<const UnsavedOrders::Signed> listed);

  Replica& replica_;
  const UnsavedOrders& lists_;
  std::pair<Position, LogEnd> read_;
  std::vector<Logged> logged_;
  std::vector<MemberId> muted_by_name_;  // at a join that is yet to be applied
  std::vector<MemberId> silenced_;
  std::vector<MemberId> kicked_;
  std::vector<MemberId> shunned_;
  std::set<MemberId> informed_;  // the roster of the meeting in which the shunning began
  Position last_end_ = 0;        // before that
  std::vector<MemberId> reported_;
  std::vector<Mute> own_logged_mutes_;
  std::vector<Mute> own_mutes_;
  bool has_new_mute_ = false;
  bool has_numbered_kick_ = false;
};

}  // namespace lanternhall::control
