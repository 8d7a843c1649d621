#pragma once

#include <optional>
#include <vector>

#include "core/tree/dismissal.h"
#include "core/tree/role.h"

namespace lanternhall::tree {

// Decides when the root hands over, and to whom. Role carries out the transfer, and the host's role
// then follows the new root.
class Transfer {
 public:
  Transfer(Surroundings& around, const Upstream& upstream, Survey& survey, Role& role,
           const Departure& departure, const Dismissal& dismissal)
      : around_(around),
        upstream_(upstream),
        survey_(survey),
        role_(role),
        departure_(departure),
        dismissal_(dismissal) {}

  // Starts the transfer, or says why it will not happen. Asking again changes nothing.
  std::optional<TransferRefusal> consider(const control::RunId& from, const TransferAsk& ask);
  void on_became_root();
  void on_failed(MemberId successor, bool crowned);
  // Must be called before Role::tick().
  void tick();

 private:
  // The outcome of each member's last request in this term.
  struct Verdict {
    control::TransferTicket ticket;
    std::optional<TransferFailure> failure;
    bool begun = false;                           // a successor may have been crowned for it
    std::optional<control::Position> called_off;  // the position of the entry that called it off
  };
  // What a root has seen of better candidates, since it took over or last tried to hand over.
  struct Watch {
    Time next_look = kLongAgo;
    Time outclassed_since = kNever;
    Time too_far_since = kNever;
    Time hostless_since = kNever;  // another member hosts, in this peer's tree
  };

  std::optional<TransferFailure> start_for(const control::TransferTicket& ticket,
                                           const TransferAsk& ask);
  bool outcome_in_doubt() const;
  void doubt(MemberId crowned);
  bool is_called_off(Verdict& verdict);
  bool may_succeed(MemberId member) const;
  MemberId best_placed() const;
  MemberId choose_successor() const;
  bool is_better(MemberId member) const;
  bool falls_short() const;
  bool would_deepen_large_tree(MemberId member) const;
  bool must_hurry() const;
  bool would_do_better(const Contact& member) const;
  bool is_frailer(const Contact& member) const;
  bool is_far(MemberId member) const;
  bool would_make_audio_late(MemberId member) const;
  bool can_carry_the_call(const Contact& member) const;
  void fail_asks(TransferFailure why);
  bool host_is_due();
  MemberId stronger_backup() const;
  MemberId lasting_nearer();
  MemberId lasting_better();

  Surroundings& around_;
  const Upstream& upstream_;
  Survey& survey_;
  Role& role_;
  const Departure& departure_;
  const Dismissal& dismissal_;

  std::vector<Verdict> verdicts_;
  Term verdicts_in_ = 0;
  MemberId asked_successor_ = kNobody;  // the successor of the last request that was begun
  MemberId crowned_in_vain_ = kNobody;  // it was crowned, and may have taken over unheard
  Time doubt_until_ = kLongAgo;
  std::vector<MemberId> passed_over_;
  uint32_t uplink_when_chosen_ = 0;
  Watch watch_;
  int failures_ = 0;  // in this reign
};

}  // namespace lanternhall::tree
