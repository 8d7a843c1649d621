#pragma once

#include <list>
#include <map>

#include "core/log/delivery/answers.h"

namespace lanternhall::control {

// The signed orders that this peer holds while they wait for the servers, or for a host.
//
// Each is the very entry that will go into the log, so whoever hosts can store it though its author
// has gone. A member hands its orders to each neighbour in the tree, in the order in which it got
// them and a datagram at a time, until that neighbour confirms them. An order is held until the
// ledger has judged it or it has lapsed. No timer ends it.
class UnsavedOrders {
 public:
  struct Held {
    uint64_t serial = 0;
    Bytes body;
    uint64_t last_request = 0;  // the serial of this run's last request when the order came

    Entry entry() const { return decode_trusted(body); }
  };

  UnsavedOrders(Replica& replica, const Answers& answers) : replica_(replica), answers_(answers) {}

  void add(ByteView body);
  // Returns false if any of the orders is malformed or forged.
  bool on_orders(MemberId from, const SignedOrders& orders);
  void on_held(MemberId from, const OrdersHeld& held);
  // Sends the orders to a member that may have no place in the tree, such as one that is knocking.
  void tell(MemberId member);
  // Drops the orders that have been judged or have lapsed.
  void review();
  // `kicked` lists the members whose kicks are waiting.
  void hand_on(std::span<const MemberId> kicked, Alarm& alarm);

  const std::list<Held>& all() const { return held_; }
  bool holds(const Entry& order) const;
  // Another run's order must be stored first. `known` is last_serial() when the order was given.
  bool holds_one_ahead_of(const Entry& order, uint64_t known) const;
  // The first order that is held of that kind, or null.
  const Held* first(EntryKind kind) const;
  // One of them would have an effect beyond this meeting.
  bool holds_any_that_lasts() const;
  // The id of the last order of another moderator that will decide the same subject, or 0.
  uint64_t last_on_subject_of(const Entry& order) const;
  // The id of the last order of any other run in the same lane, or 0.
  uint64_t last_in_lane_of(const Entry& order) const;
  // Rises with each order that comes.
  uint64_t last_serial() const { return last_serial_; }
  // This peer has heard of every order that any member gave before this time. It knows that from
  // the members themselves, and not from a host.
  Time complete_at() const { return complete_at_; }

 private:
  struct Neighbour {
    BootId boot{};
    uint64_t confirmed = 0;  // the serial of the last order that it has confirmed
    uint64_t sent = 0;
    Time again = kLongAgo;
  };

  bool is_done_with(const Entry& order) const;
  void hand_to(MemberId member, Alarm& alarm);
  void tell_of_kicks(std::span<const MemberId> kicked, Alarm& alarm);
  void note_who_is_heard();

  Replica& replica_;
  const Answers& answers_;
  std::list<Held> held_;
  std::map<MemberId, Neighbour> neighbours_;
  uint64_t last_serial_ = 0;
  Position reviewed_at_ = 0;
  Time tell_kicked_at_ = kLongAgo;
  Time all_heard_at_ = kLongAgo;
  Time complete_at_ = kLongAgo;
};

}  // namespace lanternhall::control
