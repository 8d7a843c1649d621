#pragma once

#include <vector>

#include "core/log/raft/replica.h"

namespace lanternhall::control {

// The orders in this peer's log that are yet to be applied, which it obeys all the same. It also
// tells the application whom any order silences ahead of the ledger.
class HeldOrders {
 public:
  explicit HeldOrders(Replica& replica) : replica_(replica) {}

  void review();
  const std::vector<MemberId>& silenced() const { return silenced_; }

  // That request, which is yet to be applied, mutes this peer.
  void note_own_mute(const Seat& author, uint64_t number);
  bool has_told_of(const Entry& mute) const;
  // `ahead` is CallView::silenced_ahead.
  void report(std::vector<MemberId> ahead);

 private:
  using Mute = std::pair<Seat, uint64_t>;

  Replica& replica_;
  std::pair<Position, LogEnd> reviewed_;
  std::vector<MemberId> silenced_;
  std::vector<MemberId> reported_;
  std::vector<Mute> own_mutes_;
  bool has_new_mute_ = false;
};

}  // namespace lanternhall::control
