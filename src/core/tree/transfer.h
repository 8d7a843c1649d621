#pragma once

#include <optional>
#include <vector>

#include "core/tree/advisor.h"
#include "core/tree/departure.h"
#include "core/tree/root.h"

namespace lanternhall::tree {

// The root's side of a planned transfer: when, and to whom. The successor is crowned while this
// peer goes on feeding its own tree, which Departure then empties. The host's role follows.
class Transfer {
 public:
  Transfer(Surroundings& around, const Upstream& upstream, Survey& survey, Root& root,
           const Advisor& advisor, const Departure& departure)
      : around_(around),
        upstream_(upstream),
        survey_(survey),
        root_(root),
        advisor_(advisor),
        departure_(departure) {}

  // Starts the transfer, or says why it will not happen. Asking again changes nothing.
  std::optional<TransferFailure> consider(MemberId from, const TransferAsk& ask);
  void on_became_root();
  // The member is about to be kicked, so it must not be crowned.
  void rule_out(MemberId member);
  // `retiring`: this peer is leaving, or about to sleep or to be kicked.
  void tick(bool retiring);

  bool under_way() const { return to_ != kNobody; }

 private:
  // The last ask of each member in this term.
  struct Verdict {
    MemberId member;
    uint64_t number;
    std::optional<TransferFailure> failure;
  };

  std::optional<TransferFailure> start_for(MemberId from, MemberId to);
  MemberId choose_successor() const;
  bool is_better(MemberId member) const;
  bool hurried() const { return retiring_ || around_.log.must_hand_over(); }
  void fail_asks();
  void watch_for_better_root();
  void enter(MemberId to, TransferPhase phase);
  void advance();
  void end(TransferPhase outcome);

  Surroundings& around_;
  const Upstream& upstream_;
  Survey& survey_;
  Root& root_;
  const Advisor& advisor_;
  const Departure& departure_;

  MemberId to_ = kNobody;
  MemberId ruled_out_ = kNobody;
  Time ruled_out_until_ = kLongAgo;
  TransferPhase phase_ = TransferPhase::kPrepare;
  Time phase_ends_;
  Time repeat_at_;
  std::vector<Verdict> verdicts_;
  Term verdicts_term_ = 0;
  std::vector<MemberId> passed_over_;
  uint32_t uplink_when_chosen_ = 0;
  bool retiring_ = false;
  Time hostless_root_since_ = kNever;
  Time outclassed_since_ = kNever;
  Time next_look_ = kLongAgo;
};

}  // namespace lanternhall::tree
