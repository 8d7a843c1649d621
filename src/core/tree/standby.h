#pragma once

#include <optional>
#include <vector>

#include "core/tree/planning/planner.h"
#include "core/tree/survey.h"

namespace lanternhall::tree {

// A standby's grant lasts this long from each request. It is renewed after a third of that time.
inline constexpr Duration kStandbyLease = 3s;

// The child's side of a standby. The child holds a lease for its next generation at the member to
// which it would go if its parent died. The standby sends it small pulses. If those arrive while
// the parent is silent, the fault is the parent's and not this peer's own.
class Standby {
 public:
  Standby(Surroundings& around, Upstream& upstream, const Slots& slots, const Survey& survey)
      : around_(around), upstream_(upstream), slots_(slots), survey_(survey) {}

  void on(MemberId from, const Pulse& pulse);
  void on(MemberId from, const Refusal& refusal);
  // While `settled` is false, other attempts are open, and no new lease is asked for.
  void tick(bool settled);

  // Returns kNobody until the grant has come.
  MemberId member() const { return lease_ && lease_->granted ? lease_->member : kNobody; }
  bool is_at(MemberId other) const { return lease_ && lease_->member == other; }
  // When the first pulse came that no datagram of the parent has followed, or kNever.
  Time heard_alone_at() const;
  // The standby has the root's packets, and this peer has had none for long.
  bool is_ahead() const;
  // The parent lags, and a later pulse has come on time with a newer beacon. So the queue is not on
  // this peer's own link, and the standby's feed does not pass through it.
  bool outpaces_parent() const;
  // The standby follows a root that has taken over, and the parent is silent.
  bool has_outlived_parent() const;

  // If this peer has a lease at that member, gives it up and returns its generation, for an attempt
  // to use.
  std::optional<Generation> claim(MemberId candidate);
  void drop(AbortReason reason);
  void choose_again() { chosen_at_ = kLongAgo; }

 private:
  struct Lease {
    MemberId member;
    Generation generation;
    Time ends;
    uint32_t ask = 0;
    Time asked_at = kLongAgo;  // when the first copy of the latest request was sent
    Time next_ask = kLongAgo;
    bool answered = true;  // the latest request has been answered
    bool granted = false;
    Position position;
  };
  struct Shunned {
    MemberId member;
    Time until;
  };

  int merit_for_sound(const TreeMap& map, const Candidate& adopter) const;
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
