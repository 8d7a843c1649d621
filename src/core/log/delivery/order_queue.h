#pragma once

#include <functional>
#include <list>

#include "core/log/delivery/answers.h"
#include "core/log/delivery/drafting.h"
#include "core/log/delivery/offer_timer.h"
#include "core/log/delivery/request_queue.h"
#include "core/log/delivery/sighting.h"
#include "core/log/delivery/unsaved_orders.h"

namespace lanternhall::control {

// This run's orders, from the moment that they are given until the log has judged them.
//
// An order is aimed at an identity, numbered and signed at once, so it waits for no chat. Once
// the requests that it may not pass are answered, it is offered to the leader until its verdict is
// applied. If none comes within half a second, it is
// also given to UnsavedOrders, from where members obey it and any host stores it.
//
// An order for a name that this peer does not know may be for a newcomer whose join it has yet to
// apply. An enquiry then goes first: an order that falls on nobody, whose verdict brings the ledger
// up to date. Later orders stay unsigned meanwhile.
class OrderQueue {
 public:
  OrderQueue(Replica& replica, Answers& answers, const RequestQueue& requests,
             UnsavedOrders& unsaved)
      : replica_(replica), answers_(answers), requests_(requests), unsaved_(unsaved) {}

  void submit(const Request& request, uint64_t serial);
  void on_applied(const Entry& entry, const Outcome& outcome);
  // The ledger may have skipped to a snapshot, and so past some verdicts.
  void follow_snapshot();
  // Call this when this peer has applied everything that a neighbour has.
  void on_level_with_neighbour();
  // Refuses the orders that are not signed yet, so that a leave need not wait for them.
  void refuse_unsigned(const Reason& why);
  // Answers every order. Unless this peer has applied its own departure, those that it has offered
  // may still take effect. Those that members hold may do so in any case.
  void close(const Reason& why, bool saw_departure);

  void spread(Alarm& alarm);
  // Writes the orders that should be offered to the leader now into `buffer`, and returns them.
  // `lines_wait_for` says whether an `end` or a limit on chat must wait for others' lines.
  ByteView poll(std::span<uint8_t> buffer, const std::function<bool(EntryKind)>& lines_wait_for,
                Alarm& alarm);
  OfferTimer& timer() { return timer_; }

  size_t size() const { return unsigned_.size() + signed_.size(); }
  // This run's other requests must wait from this serial on, or it is UINT64_MAX. Those below
  // `awaited` are needed by another moderator's order.
  uint64_t holds_back_from(uint64_t awaited) const;
  // The serial of this run's first closing of a vote, or UINT64_MAX.
  uint64_t first_closing() const;
  // Its lines must not be shown from this serial on, because the order that they wait for would in
  // turn wait for them.
  uint64_t hides_lines_from() const;
  // A kick has been given that no other member can know of yet.
  bool has_unspread_kick() const;
  Time unanswered_since() const { return has_offer_ ? timer_.unanswered_since() : kNever; }

 private:
  // When an order was given, among this run's requests and among the unsaved orders that it holds.
  struct Place {
    uint64_t serial = 0;
    uint64_t last_held = 0;
  };

  struct Unsigned {
    Request request;
    Place place;
    Sighting sighting;
    Knowledge knowledge = Knowledge::kUnsure;
  };

  struct Signed {
    std::optional<Request> request;  // none if nobody waits for its answer
    Place place;
    EntryKind kind{};
    Bytes body;
    bool is_enquiry = false;
    bool is_spread = false;
    std::optional<Term> first_offered_in;
  };

  void sign_more();
  bool closing_awaits_opening() const;
  Ledger foresee_waiting_orders() const;
  // Returns false if an enquiry had to be signed instead.
  bool sign(Unsigned& given);
  Signed& enqueue(std::optional<Request> request, Place place, Entry order);
  void take_verdict(const Signed& order, const Entry& entry, const Outcome& outcome);
  bool is_for_next_meeting(const Entry& order) const;
  void use_up_superseded();
  void make_way_for_mutes();
  bool may_spread() const;
  uint64_t oldest(const auto& is_of_kind) const;
  void end_enquiry(Verdict verdict);
  void give_up_those_not_awaited(bool has_skipped);
  void refuse(const Signed& order, const Reason& why, bool may_have_applied = false);

  Replica& replica_;
  Answers& answers_;
  const RequestQueue& requests_;
  UnsavedOrders& unsaved_;
  OfferTimer timer_{replica_};
  std::list<Unsigned> unsigned_;
  std::list<Signed> signed_;
  // Set while an enquiry is out for the first unsigned order. It is the serial of the last order
  // that had been given when the enquiry was made.
  std::optional<uint64_t> enquiry_covers_;
  uint64_t last_number_ = 0;
  bool has_offer_ = false;
};

}  // namespace lanternhall::control
