#pragma once

#include <list>

#include "core/log/delivery/applied_requests.h"
#include "core/log/replica/replica.h"

namespace lanternhall::control {

inline constexpr size_t kMostWaitingRequests = 2048;
inline constexpr std::string_view kNoRoomForChat =
    "the rendezvous has no room for more of this call's chat";

// This peer's requests. Each is numbered, and offered to whoever leads until it is seen applied.
// Only a few datagrams of chat are numbered at a time, so that an order passes the rest. Nothing
// passes an order. Whatever needs no moderator, such as a post or a hand, waits with the chat.
class RequestQueue {
 public:
  explicit RequestQueue(Replica& replica)
      : replica_(replica), applied_(replica.context.config.applied_requests) {}

  void submit(const Request& request);
  // Goes last, once every request has its answer.
  void submit_leave();
  // Refuses the requests that have no number yet, so that a leave need not wait for them.
  // In place of submit(). A retry gets the fate of its first try instead.
  void turn_down(const Request& request, std::string_view why);
  void refuse_queued(std::string_view why);
  // Refuses the text that has no number yet, but for the first lines, which others were `shown`.
  void refuse_for_want_of_room(size_t shown);
  // Refuses all that waits, but for chat that was written `since` then, and notes the numbers that
  // it has given up. What stays gets new ones, so that no late copy of the rest can take effect.
  void give_up_for_next_meeting(Time since, Rejoin& rejoin);
  void on_applied(const Entry& entry, const Outcome& outcome);
  // The log has ended this run's requests at that number.
  void refuse_after(uint64_t last_request, std::string_view why);
  // The ledger is past this run's requests up to that number, though it may not have seen them.
  void on_passed(uint64_t last_request);
  // Answers every request. Unless this peer has applied its own departure, those that it has sent
  // may still take effect.
  void close(std::string_view why, bool saw_departure);

  // What to offer the leader now, written to `buffer`. Empty if nothing.
  ByteView poll(std::span<uint8_t> buffer, Alarm& alarm);
  // An offer goes on for as many datagrams as it takes to include the next orders, and the lines
  // that are due. Empty at its end.
  ByteView rest_of_offer(std::span<uint8_t> buffer);
  // Or the leave does, which is as pressing.
  bool order_waits() const {
    return last_order() != 0 || (!waiting_.empty() && waiting_.back().leaves);
  }
  // The numbered request that will give this member its place in the queue of hands.
  Submit::Hand raised_hand() const;
  uint64_t last_number() const { return last_number_; }
  const AppliedRequests& applied() const { return applied_; }
  // For each target, the last mute or unmute and the last kick or unban.
  std::vector<Unsaved::Order> waiting_orders() const;
  // Only those that have a number, by which their targets know them again in the log.
  std::vector<Unsaved::MicrophoneMute> waiting_microphone_mutes() const;
  void on_microphone_mutes_spread(uint64_t through) { spread_through_ = through; }
  // This peer has applied all that a neighbour has, and so knows whom its lines could reach.
  void on_level_with_neighbour();
  // The text of the unanswered line that has so many others ahead of it, if it may be shown.
  std::optional<std::pair<std::string_view, RequestToken>> waiting_line(size_t ahead) const;
  bool order_would_pass_chat() const {
    return !chats_.empty() && orders_.empty() && !by_name_ && hold_ == Hold::kNone;
  }
  // Which further lines are not offered to a host.
  enum class Hold : uint8_t { kNone, kAllButWhatAKickWaitsFor, kAll };
  void hold_chat(Hold hold);
  // Since when chat has waited without a line being answered, or kNever.
  Time chat_waits_since() const { return chat_waits() ? chat_moved_at_ : kNever; }
  // The same for any request that has a number.
  Time unanswered_since() const { return waiting_.empty() ? kNever : unanswered_since_; }
  void on_deferral(Duration wait);
  void repeat_at(Time time) { repeat_at_ = time; }
  // The leader may not hear this peer, so every other offer should take a detour.
  bool wants_another_way() const;

 private:
  struct Waiting {
    std::optional<RequestId> id;  // none for the leave, or an enquiry that was given up
    uint64_t number = 0;
    Bytes body;
    bool order = false;
    Time made_at;
    bool leaves = false;
    std::optional<bool> raises_hand;  // or lowers it
  };

  struct Unnumbered {
    Request request;
    Targets targets;  // of an order, as this peer knew the call when it was given
    // The ledger will have all that was committed when it was given, by the time it is numbered.
    bool is_informed = false;
    Time made_at;
    uint64_t serial = 0;  // orders the two queues
  };

  bool chat_waits() const;
  // Of the first datagram's worth of them.
  uint64_t last_order() const;
  // Gives the number of the last that fitted.
  uint64_t pack(uint64_t after, Writer& out) const;
  void number_more();
  bool has_applied_own_join() const;
  bool has_caught_up() const;
  bool is_in_outage() const;
  bool has_room_for_window() const;
  bool may_number(const std::list<Unnumbered>& queue) const;
  void number(const Unnumbered& next);
  bool aim(Entry& order, const Unnumbered& given);
  bool aim_at_visitor(Entry& order, const Unnumbered& given);
  void await_verdict_on(const Request& order);
  void give_up_enquiry(const Request& order);
  bool asks_again(RequestId id, Verdict verdict);
  void enqueue(std::optional<RequestId> id, Entry entry, Time made_at = {});
  void note_effect(const AppliedRequests::Effect& effect);
  bool answer_if_retry(RequestId id);
  void acknowledge(RequestId id, uint64_t index);
  void void_if_retry(Waiting& request) const;
  Secret fresh_secret() const;
  void keep_token(const Request& request);
  void refuse(RequestId id, std::string_view why, bool may_have_applied = false);
  void refuse(RequestId id, const Entry& entry, std::string_view why,
              bool may_have_applied = false);
  void answer_changes_of_council();

  Replica& replica_;
  AppliedRequests applied_;
  std::map<RequestId, RequestToken> tokens_;  // of the open requests that may be retries
  std::list<Waiting> waiting_;                // numbered
  std::list<Unnumbered> orders_;
  std::list<Unnumbered> chats_;
  std::optional<Request> by_name_;          // a numbered order whose target this peer has not seen
  std::vector<RequestId> awaiting_keeper_;  // applied, and done once it is the whole council
  // Of such changes, by any run. Until then a retry is a request like the first.
  std::vector<AppliedRequests::Effect> effects_under_way_;
  bool leave_waits_ = false;
  Hold hold_ = Hold::kNone;
  bool kicks_someone_unseen_ = false;
  uint64_t submitted_ = 0;
  uint64_t last_number_ = 0;
  uint64_t last_offered_ = 0;
  uint64_t spread_through_ = 0;
  uint64_t offered_through_ = 0;  // by the present offer
  uint64_t offer_ends_at_ = 0;
  uint64_t held_back_ = 0;  // the request that is being offered alone
  uint64_t offers_ = 0;
  std::pair<Term, MemberId> offered_to_;
  Time unanswered_since_ = kLongAgo;
  Time answered_at_ = kLongAgo;
  Time chat_moved_at_ = kLongAgo;
  Time log_moved_at_ = kLongAgo;
  Time repeat_at_ = kLongAgo;
  Time repeat_all_at_ = kLongAgo;
  Time deferred_until_ = kLongAgo;
};

}  // namespace lanternhall::control
