#pragma once

#include <list>

#include "core/log/delivery/answers.h"
#include "core/log/delivery/offer_timer.h"

namespace lanternhall::control {

inline constexpr size_t kMostWaitingRequests = 2048;
inline Reason no_room_for_chat() {
  return {Cause::kNoRoomForChat, "the rendezvous has no room for more of this call's chat"};
}

// This run's requests that need no moderator: chat, posts, hands, notices of recording, and at last
// its leave. Orders are in OrderQueue.
//
// A request first waits without a number, and can then still be refused. A few datagrams of
// requests at a time are numbered, and offered to whoever leads until they are seen applied. The
// ledger takes a run's numbers strictly in turn, so each request takes effect once, and in order.
class RequestQueue {
 public:
  RequestQueue(Replica& replica, Answers& answers) : replica_(replica), answers_(answers) {}

  void submit(const Request& request, uint64_t serial);
  // The leave is sent last, once every other request has been answered.
  void submit_leave() { wants_to_leave_ = true; }
  // Numbers as many requests as there is room for, but only those whose serial is below `before`.
  void number_more(uint64_t before, bool may_leave);

  void on_applied(const Entry& entry, const Outcome& outcome);
  // The ledger has skipped past this run's requests up to that number, so their verdicts may never
  // be seen.
  void on_passed(uint64_t last_request);
  // Refuses the requests that have no number yet, so that a leave need not wait for them.
  void refuse_unnumbered(const Reason& why);
  // Refuses the chat and posts that have no number yet, except the first `shown` lines, which other
  // members have already seen.
  void refuse_for_want_of_room(size_t shown);
  // Refuses the requests after that number, since the log will take no more from this run.
  void refuse_after(uint64_t last_request, const Reason& why);
  // Refuses every waiting request, and records in `rejoin` which numbers were given up.
  void give_up_for_next_meeting(Rejoin& rejoin);
  // Answers every request. Unless this peer has applied its own departure, those that it has
  // offered may still take effect.
  void close(const Reason& why, bool saw_departure);

  // Writes the requests that should be offered to the leader now into `buffer`, and returns them.
  ByteView poll(std::span<uint8_t> buffer, Alarm& alarm);
  // Returns the next datagram of that offer, or an empty view at its end.
  ByteView rest_of_offer(std::span<uint8_t> buffer);
  // Makes all numbered requests go out again just ahead of a new order, so that the order usually
  // does not overtake them.
  void on_order() { order_follows_ = !numbered_.empty(); }
  void on_deferral(Duration wait);
  OfferTimer& timer() { return timer_; }

  size_t size() const { return unnumbered_.size() + numbered_.size(); }
  // The serial of the oldest request that has no answer, or UINT64_MAX.
  uint64_t oldest() const;
  // The serials of the oldest and the newest request that no order may pass, or UINT64_MAX and 0.
  uint64_t oldest_but_text() const;
  uint64_t newest_but_text() const;
  // The serial of the first chat or post without a number that came after `serial`, or UINT64_MAX.
  uint64_t first_text_after(uint64_t serial) const;
  // The serial of the oldest ballot that has no answer, or UINT64_MAX.
  uint64_t oldest_ballot() const;
  bool has_text() const;
  bool leave_waits() const { return !numbered_.empty() && !numbered_.back().id; }
  // The numbered request that will give this member its place in the queue of hands.
  Submit::Hand raised_hand() const;
  // The text of the unanswered line that has `ahead` other lines before it, if its serial is below
  // `before`.
  std::optional<std::pair<std::string_view, RequestToken>> waiting_line(size_t ahead,
                                                                        uint64_t before) const;
  // Since when requests have waited without any of them being answered, or kNever.
  Time chat_waits_since() const { return oldest() == UINT64_MAX ? kNever : chat_moved_at_; }
  // The same, but counting only numbered requests and the leave.
  Time unanswered_since() const { return numbered_.empty() ? kNever : timer_.unanswered_since(); }

 private:
  struct Unnumbered {
    Request request;
    uint64_t serial = 0;
    Time made_at;
  };

  struct Numbered {
    std::optional<RequestId> id;  // none for the leave
    uint64_t serial = UINT64_MAX;
    Time made_at;
    EntryKind kind{};
    uint64_t number = 0;
    Bytes body;
  };

  bool has_room_for_number() const;
  bool can_judge(const Unnumbered& waiting) const;
  void number(Unnumbered& waiting);
  bool may_pipeline() const;
  void enqueue(Numbered request, Entry entry);
  void void_if_retry(Numbered& request) const;
  void drop_retries_of(RequestToken token);
  // Returns the number of the last request that fitted.
  uint64_t pack(uint64_t after, Writer& out) const;

  Replica& replica_;
  Answers& answers_;
  OfferTimer timer_{replica_};
  std::list<Unnumbered> unnumbered_;
  std::list<Numbered> numbered_;
  bool wants_to_leave_ = false;
  bool order_follows_ = false;
  uint64_t last_number_ = 0;
  uint64_t last_offered_ = 0;
  uint64_t offered_through_ = 0;  // the last number that the present offer has sent
  uint64_t offer_ends_at_ = 0;
  uint64_t offered_alone_ =
      0;  // the only request of the last offer, if the leader is short of room
  Time answered_at_ = kLongAgo;
  Time chat_moved_at_ = kLongAgo;
  Time repeat_all_at_ = kLongAgo;
  Time deferred_until_ = kLongAgo;
};

}  // namespace lanternhall::control
