#pragma once

#include <deque>

#include "core/keeper/server/partner.h"

namespace lanternhall::keeper {

// Decides whether this run of a server may answer clients, and with which partner's answers its own
// count as a quorum.
//
// Its disk may be old, so it first catches up with both partners. One partner is enough if it
// attests, which means that it holds everything that this server ever confirmed together with the
// third. If this machine has seen every write since a run that was trusted, the disk cannot be old,
// and the server resumes that run with either partner. models/keeper_pledges.pml checks these
// rules.
//
// A disk that is empty, a copy or known to be old is not sound, and needs proof that it has
// regained all that was confirmed in its place. Two sound partners are proof, and so is one that
// holds all. That is a lone server that grows to three, a restored one, or the first of a new
// group. Restoring and founding begin an era, in which earlier calls must be reopened.
// models/keeper_disks.pml checks these rules.
class Trust {
 public:
  Trust(ServerContext& context, std::deque<Partner>& partners);
  // Call this once the partners have been constructed.
  void start();

  bool may_answer() const {
    return context_.is_trusted && !context_.journal.meta().distrusted && is_placed();
  }
  // It answers, and nothing that it knows of keeps its answers from counting.
  bool is_in_service() const;
  // See Server::lacks_proof().
  bool lacks_proof() const;
  // Call this before a stop, so that the next run needs only one partner.
  void retire() { is_retiring_ = true; }
  bool has_retired() const;
  // See Notary::dismissal_of().
  void on_dismissal(ByteView datagram);

  // Must be called after each message from a partner, and in each poll.
  void review(Alarm& alarm);

 private:
  // The state folder may be a backup, and no partner has made up for that yet.
  bool is_copy() const { return context_.config.is_copy && !context_.is_trusted; }
  // Both partners have stored this server's placement. Until then, one of them could still form a
  // quorum with its former machine.
  bool is_placed() const {
    return context_.is_lone() || context_.journal.meta().placed >= context_.config.placement;
  }
  bool is_sound() const { return !is_copy() && !context_.journal.meta().distrusted; }
  bool is_caught_up() const { return std::ranges::all_of(partners_, &Partner::is_caught_up); }
  bool may_be_the_origin(const Partner& partner) const;
  bool has_proof() const;
  bool is_stranded() const;
  void end_distrust();
  void found_group();
  void pledge_to_origin(Partner& partner);
  void give_up_holding_all();
  bool counts_with(const Partner& partner) const;
  void take_operators_word(Partner& partner);
  void take_attestation(Partner& partner);
  void resume_beside(const Partner& partner);
  void store_custody();
  void store_lone_custody(Alarm& alarm);
  void review_pledge(Partner& partner);
  void grant();
  bool takes_pledge_of(const Partner& partner);
  void publish(Partner& partner);

  ServerContext& context_;
  std::deque<Partner>& partners_;
  std::optional<BatchId> stored_in_;
  bool is_retiring_ = false;
  bool has_pledged_to_origin_ = false;  // and may still be bound by that
  std::array<std::optional<BatchId>, kMaxServers>
      trial_batches_;  // by the partner that would pledge
};

}  // namespace lanternhall::keeper
