#pragma once

#include <map>

#include "core/log/delivery/fetcher.h"
#include "core/log/replica/transfer_record.h"

namespace lanternhall::control {

// The follower's half of Raft, which copies the leader's log. Voters and other members behave alike
// here, but the leader asks voters more often, and counts only their answers.
class Follower {
 public:
  Follower(Replica& replica, Fetcher& fetcher, const TransferRecord& transfers)
      : replica_(replica), fetcher_(fetcher), transfers_(transfers) {}

  // The message's term must be the current one, and its entries well formed.
  void on_append(const RunId& leader, const Append& append);
  void on_write_done();
  // Tells the leader at once if this member's fitness changes. A resting member keeps asking until
  // the leader releases it.
  void poll(Alarm& alarm);
  // Tells the leader of an older term that its term is over.
  void rebuff(MemberId stale_leader);

  // Whether the keeper has room for chat, as the last leader reported.
  bool takes_chat() const { return takes_chat_; }
  // The leader's log contradicts an event that this peer knows to be committed.
  bool take_divergence() { return std::exchange(diverged_, false); }

 private:
  Position last_before_conflict(Position rejected) const;
  bool take_or_keep(const LogEnd& previous, ByteView entries);
  bool following() const;
  Position stored() const;
  AppendReply progress();

  Replica& replica_;
  Fetcher& fetcher_;
  const TransferRecord& transfers_;
  Term term_ = 0;  // the fields below apply to the leader of this term
  Position matched_ = 0;
  Position announced_ = 0;  // the commit position that the leader has announced
  Position reported_stored_ = 0;
  Position commit_at_last_append_ = 0;
  uint64_t notice_ = 0;
  Fitness reported_fitness_ = Fitness::kFit;
  Time reported_at_ = kLongAgo;
  bool asked_to_vote_ = false;
  std::map<LogEnd, Bytes> early_;  // entries that overtook those before them
  bool diverged_ = false;
  bool takes_chat_ = true;
};

}  // namespace lanternhall::control
