#pragma once

#include "core/log/delivery/order_queue.h"
#include "core/log/delivery/request_queue.h"
#include "core/log/delivery/right_of_way.h"
#include "core/log/delivery/unsaved_lines.h"
#include "core/log/delivery/unsaved_orders.h"
#include "core/log/delivery/waiting_orders.h"
#include "core/log/follower.h"
#include "core/log/last_call.h"
#include "core/log/role.h"

namespace lanternhall::control {

// Everything at this peer that is yet to be stored: its own requests and orders, and those of
// others that it holds while the call has no host. It offers them to the host in an order that
// keeps these rules:
//
// - A run's requests are stored in the order in which it made them, except that an order passes
//   chat and posts. See Precedence.
// - No order passes one of another moderator that its author knew to be waiting.
// - An `end` or a limit on chat waits for the lines that members have been shown. Those may wait
// for
//   a later kick, so other orders pass these two.
// - No line is stored ahead of a kick that was waiting when the line was written, where the kicked
//   person could read it.
// - The closing of a vote waits for the ballots that have been cast.
// - No goodbye is stored ahead of an order that the host holds, which would lapse with the meeting.
//   Nor is a newcomer's join, which the order may be meant to prevent.
//
// Whatever waits for something that was asked later, as a line may for a kick, is passed by it. So
// the waits form no cycle.
class Outbox {
 public:
  Outbox(Replica& replica, const Role& role, const Follower& follower)
      : replica_(replica), role_(role), follower_(follower) {}

  // Why the request cannot be queued, or an empty reason if it can.
  Reason objection_to(const Request& request) const;
  // `serial` is from Answers::open().
  void submit(const Request& request, uint64_t serial);
  // Refuses whatever cannot be on its way to a host yet.
  void refuse_queued(const Reason& why);
  // Answers every request, since this peer has stopped.
  void close(const Reason& why, bool saw_departure);
  // Must be called after the application has been told of the entry.
  void on_applied(const Entry& entry, const Outcome& outcome);
  // `is_current`: the ledger shows the call as it is now.
  void poll(bool is_current, Alarm& alarm);

  // Only the leader calls these two.
  void store_carried_orders(Alarm& alarm);
  bool must_wait(const RunId& run, const Submit& submit);
  bool holds_up_goodbyes() const;
  bool holds_up_join_of(MemberId member) const;

  Answers& answers() { return answers_; }
  RequestQueue& requests() { return requests_; }
  const RequestQueue& requests() const { return requests_; }
  OrderQueue& orders() { return orders_; }
  UnsavedOrders& unsaved_orders() { return unsaved_orders_; }
  const UnsavedOrders& unsaved_orders() const { return unsaved_orders_; }
  WaitingOrders& waiting_orders() { return waiting_orders_; }
  const WaitingOrders& waiting_orders() const { return waiting_orders_; }
  UnsavedLines& unsaved_lines() { return unsaved_lines_; }

 private:
  bool has_room_for_chat() const;
  void spread_unsaved(bool is_current, Alarm& alarm);
  bool lines_wait_for(EntryKind order) const;
  uint64_t waits_for_kicks_from() const;
  uint64_t awaited_ballot(bool is_current) const;
  bool is_left_to_author(const UnsavedOrders::Held& held);
  bool awaits_ballots(const Entry& order);
  void offer(const Submit& submit, const OfferTimer& timer);

  Replica& replica_;
  const Role& role_;
  const Follower& follower_;
  Answers answers_{replica_};
  RequestQueue requests_{replica_, answers_};
  UnsavedOrders unsaved_orders_{replica_, answers_};
  OrderQueue orders_{replica_, answers_, requests_, unsaved_orders_};
  WaitingOrders waiting_orders_{replica_, unsaved_orders_};
  UnsavedLines unsaved_lines_{replica_, waiting_orders_};
  RightOfWay right_of_way_{replica_};
  LastCall last_call_{replica_};
  uint64_t left_to_author_ =
      0;  // the serial of the held order that the host waits for, and since when
  Time left_at_ = kLongAgo;
};

}  // namespace lanternhall::control
