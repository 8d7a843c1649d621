#pragma once

#include <span>
#include <vector>

#include "core/base/easing.h"
#include "core/tree/standby.h"

namespace lanternhall::tree {

// One try at one candidate, under a generation of its own.
struct Attempt {
  enum class Phase : uint8_t { kPreparing, kProbing, kCommitting };

  MemberId candidate = kNobody;
  Generation generation;
  Plea plea;
  Phase phase = Phase::kPreparing;
  Position position;  // the child's, as it last told the candidate
  bool answered = false;
  std::optional<Duration> most_lag;  // set by the first echo
  Time began;
  Duration lease{};
  Time resend_at;
  uint32_t sends = 0;  // in this phase
  uint64_t their_nonce = 0;
  uint64_t our_nonce = 0;

  bool planned() const { return plea.planned(); }
  // Its slot opens by itself, once the candidate's media is ahead.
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
  // The parent has ended the edge, and knows of a seat that the map does not show yet.
  virtual void on_sent_away(MemberId parent, MemberId seat) = 0;
};

// The child's side of prepare, probe, commit and drain, and the fence on arriving media.
// Several attempts may be open. The first to deliver a feasible datagram wins, and ends the rest.
class Handoff {
 public:
  Handoff(Surroundings& around, Upstream& upstream, Standby& standby, FeedEasing& easing,
          HandoffListener& listener)
      : around_(around),
        upstream_(upstream),
        standby_(standby),
        easing_(easing),
        listener_(listener) {}

  // For the seeker alone.
  void begin(MemberId candidate, const Plea& plea);
  void abort(Generation generation, AbortReason reason, const Refusal* refusal = nullptr);
  void abort_unplanned(AbortReason reason);
  // Ends every attempt, and the active edge.
  void detach();
  // It may still hear this peer, and would keep from others a slot that carries nothing.
  void release_unheard_parent();
  void on_member_gone(MemberId member);

  // Whether the datagram's media may be used. May swap parents first.
  bool admit(MemberId from, const FeedHeader& header, bool stands_in = false);
  // The same for a standby's audio. The swap needs no answer to the claim, which is then repeated
  // until the feed comes.
  bool admit(MemberId from, const Pulse& pulse);
  // Until then a pulse is refused, since the parent may yet speak.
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
  // Its next step is long overdue, though its lease may have time left.
  bool is_stuck(const Attempt& move) const;
  // The parent before a planned move, until the new one has fed this peer for as long as the old
  // one keeps the slot.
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
  bool try_swap(MemberId from, const FeedHeader& header, bool stands_in);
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
