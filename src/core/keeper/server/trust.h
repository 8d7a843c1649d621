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
class Trust {
 public:
  Trust(ServerContext& context, std::deque<Partner>& partners);
  // Call this once the partners have been constructed.
  void start();

  bool may_answer() const {
    return context_.is_trusted && !context_.journal.meta().distrusted && is_placed();
  }
  // The decision to trust this run is on disk. Its answers must wait for that.
  bool is_stored() const { return context_.journal.durable_batch() >= stored_in_.value_or(0); }
  // This server and the one partner that it hears both answer, but a pledge to the third keeps them
  // from forming a quorum.
  bool is_stranded() const;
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
  bool lacks_original() const;
  bool is_whole() const;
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
  const Run first_era_ = context_.era();
  std::optional<BatchId> stored_in_;
  bool is_retiring_ = false;
  std::array<std::optional<BatchId>, kMaxServers>
      trial_batches_;  // by the partner that would pledge
};

}  // namespace lanternhall::keeper
