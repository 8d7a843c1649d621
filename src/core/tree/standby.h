#pragma once

#include <optional>
#include <vector>

#include "core/tree/planning/planner.h"
#include "core/tree/survey.h"

namespace lanternhall::tree {

// A standby's grant lasts this long from each ask. It is renewed after a third.
inline constexpr Duration kStandbyLease = 3s;

// The child's side of a standby: a lease, for its next generation, at the member to which it would
// go if its parent died. The standby's pulses tell the parent's silence from this peer's own.
class Standby {
 public:
  Standby(Surroundings& around, Upstream& upstream, const Slots& slots, const Survey& survey)
      : around_(around), upstream_(upstream), slots_(slots), survey_(survey) {}

  void on(MemberId from, const Pulse& pulse);
  void on(MemberId from, const Refusal& refusal);
  // While `settled` is false, other attempts are open, and no new lease is asked for.
  void tick(bool settled);

  // Nobody, until the grant has come.
  MemberId member() const { return lease_ && lease_->granted ? lease_->member : kNobody; }
  bool is_at(MemberId other) const { return lease_ && lease_->member == other; }
  // When the first pulse came that the parent has not matched with a datagram, or kNever.
  Time heard_alone_at() const;
  // It has the root's packets, and this peer has long had none.
  bool is_ahead() const;
  // The parent lags, and a later pulse has come on time with a newer beacon. So the queue is not on
  // this peer's own link, and the standby's feed does not pass through it.
  bool outpaces_parent() const;
  // It follows a root that has taken over, and the parent is silent.
  bool has_outlived_parent() const;

  // Gives up the lease at this member, if there is one, for an attempt to go on under.
  std::optional<Generation> claim(MemberId candidate);
  void drop(AbortReason reason);
  void choose_again() { chosen_at_ = kLongAgo; }

 private:
  struct Lease {
    MemberId member;
    Generation generation;
    Time ends;
    uint32_t ask = 0;
    Time asked_at = kLongAgo;  // the first copy of the latest ask
    Time next_ask = kLongAgo;
    bool answered = true;  // the latest ask
    bool granted = false;
    Position position;
  };
  struct Shunned {
    MemberId member;
    Time until;
  };

  int merit_for_sound(const TreeMap& map, const Candidate& seat) const;
  MemberId choose();
  void open(MemberId member);
  void renew();

  Surroundings& around_;
  Upstream& upstream_;
  const Slots& slots_;
  const Survey& survey_;
  std::optional<Lease> lease_;
  std::vector<Shunned> shunned_;
  Time pulsed_at_ = kLongAgo;
  Time alone_at_ = kLongAgo;
  MapVersion chosen_on_;
  MemberId awaited_ = kNobody;  // would be the better standby, once its link is open
  Time chosen_at_ = kLongAgo;
};

}  // namespace lanternhall::tree
