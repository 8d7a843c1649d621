#pragma once

#include <span>
#include <vector>

#include "core/base/easing.h"
#include "core/tree/standby.h"

namespace lanternhall::tree {

// One attempt to get one candidate as the parent, under a generation of its own.
struct Attempt {
  enum class Phase : uint8_t { kPreparing, kProbing, kCommitting };

  MemberId candidate = kNobody;
  Generation generation;
  Plea plea;
  Phase phase = Phase::kPreparing;
  Position position;  // the child's position, as it last told the candidate
  bool answered = false;
  std::optional<Duration> most_lag;  // set by the first echo
  Time began;
  Duration lease{};
  Time resend_at;
  uint32_t sends = 0;  // how often this phase's message has been sent
  uint64_t their_nonce = 0;
  uint64_t our_nonce = 0;

  bool planned() const { return plea.planned(); }
  // The candidate holds a slot, which opens by itself once the candidate's media is ahead.
  bool holds_slot() const { return !planned() && answered; }
  // A commit is repeated twice in a little over a round trip.
  bool is_commit_overdue() const { return phase == Phase::kCommitting && sends > 2; }
  Time lease_end() const { return began + less_drift(lease); }
};

struct FeedDatagram {
  Generation generation;
  Bytes bytes;
};
using FeedEasing = Easing<FeedDatagram>;

class HandoffListener {
 public:
  virtual ~HandoffListener() = default;
  virtual void before_swap() = 0;
  virtual void on_swapped(const Attempt& attempt) = 0;
  // `refusal` is set if the candidate said no.
  virtual void on_aborted(const Attempt& attempt, AbortReason reason, const Refusal* refusal) = 0;
  // The parent has ended the edge, and names another parent that the map may not show yet.
  virtual void on_sent_away(MemberId parent, MemberId adopter) = 0;
};

// The child's side of a handoff, and the fence on arriving media.
//
// An attempt prepares a slot at a candidate, probes the path both ways, and commits. The child then
// swaps parents on the first datagram of the new feed, and releases the old parent, which drains.
// Several attempts may be open at once. The first to deliver a datagram with a better label wins,
// and ends the others. admit() lets media through only from the active parent, under the active
// generation.
class Handoff {
 public:
  Handoff(Surroundings& around, Upstream& upstream, Standby& standby, FeedEasing& easing,
          HandoffListener& listener)
      : around_(around),
        upstream_(upstream),
        standby_(standby),
        easing_(easing),
        listener_(listener) {}

  // Only Seeker may call this.
  void begin(MemberId candidate, const Plea& plea);
  void abort(Generation generation, AbortReason reason, const Refusal* refusal = nullptr);
  void abort_unplanned(AbortReason reason);
  // Ends every attempt, and the active edge.
  void detach();
  // Releases a parent that this peer no longer hears. It may still hear this peer, and would
  // otherwise keep a useless slot from others.
  void release_unheard_parent();
  void on_member_gone(MemberId member);

  // Whether the datagram's media may be used. This may first swap to its sender as the new parent.
  bool admit(MemberId from, const FeedHeader& header, bool bridges = false);
  // The same for a standby's audio. The swap does not wait for an answer to the claim, which is
  // then repeated until the feed comes.
  bool admit(MemberId from, const Pulse& pulse);
  // A standby's pulse is refused until this time, because the parent may still be heard.
  Time swap_due(const Pulse& pulse) const;
  bool claiming() const { return claim_ && claim_->generation == upstream_.generation(); }
  void on_claim_honoured();

  void on(MemberId from, const Grant& grant);
  void on(MemberId from, const Refusal& refusal);
  void on(MemberId from, const ProbeEcho& echo);
  void tick();

  std::span<const Attempt> attempts() const { return attempts_; }
  const Attempt* attempt_at(MemberId candidate) const;
  const Attempt* planned_attempt() const;
  // The move's next step is long overdue, although its lease may have time left.
  bool is_stuck(const Attempt& move) const;
  // The parent before the last planned move. It is returned only until the new parent has fed this
  // peer for as long as the old one keeps the slot.
  MemberId rollback_parent() const;

 private:
  Attempt* find(MemberId candidate, Generation generation);
  void ease(Duration lag);
  void stop_easing();
  void enter(Attempt& attempt, Attempt::Phase phase);
  void transmit(Attempt& attempt);
  void send_commit(Attempt& attempt);
  void send_page(const Attempt& attempt, ByteView cursors, Page page);
  Duration resend_interval(const Attempt& attempt) const;
  bool try_swap(MemberId from, const FeedHeader& header, bool bridges);
  void swap(const Attempt& winner);
  void answer_stale(MemberId from, const Release& release);
  void reject_stale(MemberId from, Generation generation);
  bool holding_label() const;
  template <class Predicate>
  void abort_where(Predicate doomed, AbortReason reason);

  Surroundings& around_;
  Upstream& upstream_;
  Standby& standby_;
  FeedEasing& easing_;
  HandoffListener& listener_;
  std::vector<Attempt> attempts_;
  std::optional<Attempt> claim_;
  MemberId draining_parent_ = kNobody;
  Time probation_end_ = kLongAgo;
  Time stale_answered_at_ = kLongAgo;
};

}  // namespace lanternhall::tree
