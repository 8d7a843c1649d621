#pragma once

#include <vector>

#include "core/tree/survey.h"

namespace lanternhall::tree {

// A member that has lost the root asks those who are ahead of it in the line of succession whether
// they are alive. It does so in rounds.
struct RollCall {
  struct Round {
    Time began;
    Time ends;
    Time next_hail;
    Duration patience{};     // its share that allows for answers lost in earlier rounds
    bool witnessed = false;  // somebody has answered, so the silence is not this peer's
    bool partial = false;    // not all who are ahead were asked, so it only looks for a witness
  };
  std::optional<Round> round;
  std::vector<MemberId> answered;
  std::vector<MemberId> retiring;  // of those, and so not waited for
};

// Decides when the root is gone, and whether it is this peer's turn to take over.
//
// The backup takes over once one of the root's children agrees that the root is silent. If it is
// the only child, it is enough that it hears any other member. Anyone else first calls the roll, to
// make sure that those ahead of it are silent too. Each query sets the alarm for the time at which
// its answer may change.
class RootFailure {
 public:
  RootFailure(Surroundings& around, const Upstream& upstream, const Slots& slots,
              const Survey& survey)
      : around_(around), upstream_(upstream), slots_(slots), survey_(survey) {}

  void on(MemberId from, const Accuse& accusation);
  // Notes that some other member still has a root.
  void reassure() { reassured_at_ = around_.now(); }
  void on_answer(RollCall& roll, MemberId from, bool retiring) const;
  // Tells the backup if the root, as this peer's parent, has fallen silent.
  void tick();

  // Whether this peer must become the root now: as the backup, or as a host that is alone or is the
  // first to return.
  bool must_take_over();
  // As the backup, it would within about a round trip, if the root's children agreed.
  bool may_soon_take_over() const;
  // Neither this peer nor anyone whom it has asked has a root.
  bool starved();
  // Continues the roll call. Returns true once this peer should become the root.
  bool wins(RollCall& roll);
  void hail_witnesses();

 private:
  bool is_first_to_return() const;
  struct Accuser {
    MemberId member;
    Duration limit;
    Duration lost_in_bursts;
  };

  bool is_claimed() const;
  void accuse_as_only_child();
  void note_accuser(const Accuser& accuser);
  void count_accusers();
  Time bursts_sat_out_at() const;
  Time root_suspected_at() const;
  Time starved_at() const;
  bool heard_since(MemberId member, Time since) const;
  RollCall::Round begin_round(std::span<const MemberId> ahead, Time turn) const;

  Surroundings& around_;
  const Upstream& upstream_;
  const Slots& slots_;
  const Survey& survey_;
  Time joined_at_ = kNever;
  Time accused_since_ = kLongAgo;  // since when a child of the root has reported losing it
  Time accused_at_ = kLongAgo;
  std::vector<Accuser> accusers_;         // since the root was last heard
  std::optional<Duration> agreed_limit_;  // set once half of the root's children are accusers
  Time next_accusation_ = kLongAgo;
  Time reassured_at_ = kLongAgo;
};

}  // namespace lanternhall::tree
