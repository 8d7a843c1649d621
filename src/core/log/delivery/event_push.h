#pragma once

#include <map>

#include "core/log/replica/replica.h"

namespace lanternhall::control {

// Tells others of new committed entries, unasked. Every peer tells its children in the tree. The
// host also tells each author, and everyone else of orders and of all that happens in a calm call.
// Nothing here is reliable: whoever finds that it lacks something fetches it.
class EventPush {
 public:
  explicit EventPush(Replica& replica) : replica_(replica) {}

  // A relay may not feel an overload that it adds to, as behind a link that the call shares.
  void set_sparing_above(bool sparing) { sparing_above_ = sparing; }
  void note_commit(MemberId member, Position commit);
  // What the member last said that it has, or 0.
  Position commit_of(MemberId member) const;
  // One datagram now, with what the member is known to lack if that fits.
  void tell(MemberId member, bool wants_reply = false);
  // The member waits for an answer that it should have had.
  void remind(MemberId author);
  // What is committed so far is on its way to the member in an answer.
  void leave_to_fetches(MemberId member);
  // The last words to a member that the entry just applied has removed.
  void send_farewell(MemberId member);
  // The host's word of who is muted, which holds until the log has been applied that far.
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
    std::array<Position, 5> starts{};  // of what was new in its last datagrams
    Position order = 0;                // the newest that it is being told of
    int repeats = 0;
    bool everyone = false;  // it is told because everyone is
    bool waiting = false;   // for the answer to a request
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
  Time calm_at_ = kLongAgo;  // the cost of recent events, had each gone out at once with repeats
  bool sparing_above_ = false;
  bool calm_ = true;
};

}  // namespace lanternhall::control
