#pragma once

#include <optional>
#include <vector>

#include "core/tree/advisor.h"
#include "core/tree/handoff.h"
#include "core/tree/root.h"
#include "core/tree/survey.h"

namespace lanternhall::tree {

// The host's side of a planned transfer. It plans the next tree, and its children take or reserve
// their places in it first, so when the role passes no edge below the successor has to change.
class HostTransfer {
 public:
  HostTransfer(Surroundings& around, const Upstream& upstream, Handoff& handoff, Slots& slots,
               Survey& survey, Root& root, const Advisor& advisor)
      : around_(around),
        upstream_(upstream),
        handoff_(handoff),
        slots_(slots),
        survey_(survey),
        root_(root),
        advisor_(advisor) {}

  // Starts the transfer, or says why it will not happen. Asking again changes nothing.
  std::optional<TransferFailure> consider(MemberId from, const TransferAsk& ask);
  void on_became_root();
  // `retiring`: this peer is leaving, or about to sleep or to be kicked.
  void tick(bool retiring);

  bool under_way() const { return transfer_.has_value(); }

 private:
  struct Transfer {
    MemberId to;
    TransferPhase phase;
    Time deadline;
  };
  // The last ask of each member in this term.
  struct Verdict {
    MemberId member;
    uint64_t number;
    std::optional<TransferFailure> failure;
  };

  std::optional<TransferFailure> start_for(MemberId from, MemberId to);
  MemberId choose_successor(bool optional) const;
  Succession plan_for(const TreeMap& map, MemberId successor) const;
  bool outclassed_by(MemberId member) const;
  bool hurried() const;
  void fail_asks();
  void watch_for_better_host();
  void enter(MemberId to, TransferPhase phase);
  void advance(const Transfer& transfer);
  void tell_speakers();
  bool told(MemberId speaker) const;
  bool ready_to_commit() const;
  std::vector<PlannedMove> awaited_moves() const;
  bool summon(MemberId to);
  void replan(bool committing);
  void ask_for_seat(MemberId to);
  void end(MemberId to, TransferPhase outcome);
  std::optional<PlannedMove> make_way_for(MemberId to) const;
  TreeMap present_map() const;

  Surroundings& around_;
  const Upstream& upstream_;
  Handoff& handoff_;
  Slots& slots_;
  Survey& survey_;
  Root& root_;
  const Advisor& advisor_;
  std::optional<Transfer> transfer_;
  std::vector<Verdict> verdicts_;
  uint64_t summons_ = 0;
  std::optional<PlannedMove> way_;  // of the child whose slot the successor is to have
  Time summon_at_ = kLongAgo;
  std::vector<MemberId> notified_;  // a speaker for each notice sent
  Time notice_at_ = kLongAgo;
  Succession plan_;
  MapVersion planned_on_;
  std::vector<MemberId> asked_for_seat_;
  std::vector<MemberId> passed_over_;
  uint32_t uplink_when_chosen_ = 0;
  Term verdicts_term_ = 0;
  bool retiring_ = false;
  Time hostless_root_since_ = kNever;
  Time hurried_since_ = kNever;
  Time outclassed_since_ = kNever;
  Time next_look_ = kLongAgo;
};

}  // namespace lanternhall::tree
