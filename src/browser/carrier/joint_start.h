#pragma once

#include "core/base/time.h"
#include "core/gateway/ticket.h"

namespace lanternhall::browser {

// Makes two browsers send their first ICE checks at the same instant. If a check arrives before the
// router's own side has sent one, a router with no firewall records it, and then gives its own side
// another port. A browser cannot limit hops, so the two checks must cross on the way.
//
// The leader times a ticket's round trip, says "go", and starts half that time later. The other end
// starts when it hears that. This takes three more tickets, so it is done only on a retry.
class JointStart {
 public:
  using Step = gateway::Ticket::Start;

  JointStart() = default;
  // A joint start is made if either end wants one.
  JointStart(bool leads, bool wants) : leads_(leads), step_(wants ? Step::kHeld : Step::kAtOnce) {}

  Step step() const { return step_; }
  Step on_sending(Time now);
  // True if an answer is due.
  bool on_ticket(Time now, Step theirs);
  // Both ends' public addresses are known here.
  void on_ready();
  // Whether the browser may be told of such a candidate yet.
  bool allows(Time now, gateway::Candidate::Kind kind) const;

  void on_timer();
  Time deadline() const { return deadline_; }

 private:
  void start_at(Time time);

  bool leads_ = false;
  Step step_ = Step::kAtOnce;
  Time asked_at_ = kLongAgo;
  Time starts_at_ = kNever;
  Time deadline_ = kNever;
};

}  // namespace lanternhall::browser
