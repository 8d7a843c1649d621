#pragma once

#include <deque>

#include "core/keeper/server/partner.h"

namespace lanternhall::keeper {

// Whether this run may answer, and with whose answers its own count. Its disk may be old, so it
// first catches up with both partners, or with one that vouches: that one has all that this server
// ever confirmed together with the third. If the machine has seen every write since a run that was
// trusted, it resumes that run beside either partner. models/keeper_pledges.pml checks it.
class Trust {
 public:
  Trust(ServerContext& context, std::deque<Partner>& partners);
  // Once the partners are there.
  void start();

  bool may_answer() const {
    return context_.is_trusted && !context_.journal.meta().distrusted && is_placed();
  }
  // Its answers wait for that.
  bool is_stored() const { return context_.journal.durable_batch() >= stored_in_.value_or(0); }
  // The one partner that it hears answers too, but a pledge to the third keeps the two apart.
  bool is_stranded() const;
  // Before a stop, so that the next run needs only one partner.
  void retire() { is_retiring_ = true; }
  bool has_retired() const;
  // See Notary::dismissal_of().
  void on_dismissal(ByteView datagram);

  // After each message from a partner, and in each poll.
  void review(Alarm& alarm);

 private:
  // Its folder may be a backup, and no partner has yet made up for that.
  bool is_copy() const { return context_.config.is_copy && !context_.is_trusted; }
  // Until both partners refuse its former machine, one of them could go on with that.
  bool is_placed() const {
    return context_.is_lone() || context_.journal.meta().placed >= context_.config.placement;
  }
  bool lacks_original() const;
  bool is_whole() const;
  bool counts_with(const Partner& partner) const;
  void take_operators_word(Partner& partner);
  void take_vouching(Partner& partner);
  void resume_beside(const Partner& partner);
  void store_custody();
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
