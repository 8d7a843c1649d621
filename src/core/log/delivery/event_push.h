#pragma once

#include <map>

#include "core/log/replica/replica.h"

namespace lanternhall::control {

// Sends newly committed entries to other members without being asked. Every peer sends them to its
// children in the tree. The host also sends each entry directly to its author. It sends orders
// directly to everyone, and in a quiet call all other entries too.
//
// None of this is reliable. A member that notices a missing entry fetches it: see Fetcher.
class EventPush {
 public:
  explicit EventPush(Replica& replica) : replica_(replica) {}

  // Says that a link further up the tree is overloaded, so nothing should be sent twice. A relay
  // cannot always notice that itself, for example behind a link that the whole call shares.
  void set_sparing_above(bool sparing) { sparing_above_ = sparing; }
  void note_commit(MemberId member, Position commit);
  // The commit position that the member last reported, or 0.
  Position commit_of(MemberId member) const;
  // Sends the member one datagram now, with the entries that it is known to lack if they fit.
  void tell(MemberId member, bool wants_reply = false);
  // The member is still waiting for an answer that it should already have.
  void remind(MemberId author);
  // Stops pushing what is committed so far to that member, since the answer to its fetch has it.
  void leave_to_fetches(MemberId member);
  // Sends the last entries to a member that has been removed by the entry just applied.
  void send_farewell(MemberId member);
  // Takes the host's list of muted members, which is used until this peer has applied the log as
  // far as `as_of`.
  void on_muted(Position as_of, ByteView members);
  void tell_muted(MemberId member);
  void add_muted_to(std::vector<MemberId>& silenced) const;
  void poll(Alarm& alarm);
  Time last_sent() const { return last_sent_; }

 private:
  bool sparing() const {
    return replica_.post.overloaded() || (sparing_above_ && replica_.tree.parent() != kNobody);
  }
  int copies_for(MemberId member) const { return sparing() ? 1 : replica_.post.copies_for(member); }

  struct Listener {
    Position sent = 0;
    // Where the new entries began in each of the last datagrams to it.
    std::array<Position, 5> starts{};
    Position order = 0;  // the newest order that it is being sent
    int repeats = 0;
    bool everyone = false;  // it is on the list only because everyone is
    bool waiting = false;   // it waits for the answer to a request
    Time last_sent = kLongAgo;
    Time due = kNever;

    // A reply ends the repeats of an order.
    bool wants_reply() const { return everyone && order != 0; }
  };

  void spread(Position after, Position through);
  Listener& enlist(MemberId member, Position after, int repeats, bool everyone = false);
  void answer(MemberId author);
  void repeat_orders(Alarm& alarm);
  void note_cost(size_t bytes);
  Duration spacing(const Listener& listener) const;
  Position start_for(MemberId member, Listener& listener, Position through) const;
  void serve(MemberId member, Listener& listener);
  Position send(MemberId to, Position after, News news, Priority priority, int copies = 1);

  Replica& replica_;
  std::map<MemberId, Position> commits_;
  std::map<MemberId, Listener> listeners_;
  Time last_sent_ = kLongAgo;
  Position spread_through_ = 0;
  Position newest_order_ = 0;
  Time orders_due_ = kLongAgo;
  std::vector<MemberId> untold_of_mutes_;  // in this round of slow repeats
  std::vector<MemberId> muted_;
  Position muted_as_of_ = 0;
  // Measures how busy the log is, as the time by which all recent events would have been sent, had
  // each gone out at once with its repeats.
  Time calm_at_ = kLongAgo;
  bool sparing_above_ = false;
  bool calm_ = true;
};

}  // namespace lanternhall::control
