#pragma once

#include <list>

#include "core/log/replica.h"

namespace lanternhall::control {

inline constexpr size_t kMostWaitingRequests = 2048;

// This peer's requests. Each is numbered, and offered to whoever leads until it is seen applied.
class Outbox {
 public:
  explicit Outbox(Replica& replica) : replica_(replica) {}

  void submit(const Request& request);
  // Goes last, once every request has its answer.
  void submit_leave();
  void on_applied(const Entry& entry, const Outcome& outcome);
  // Refuses the requests that are sure never to take effect. Unless this peer has applied its own
  // departure, those are only the ones that it never sent.
  void close(std::string_view why, bool saw_departure);

  // What to offer the leader now, written to `buffer`. Empty if nothing.
  ByteView poll(std::span<uint8_t> buffer, Alarm& alarm);
  // The leader may not hear this peer, so every other offer should take a detour.
  bool wants_another_way() const;

 private:
  struct Waiting {
    std::optional<RequestId> id;  // none for the leave
    uint64_t number = 0;
    Bytes body;
  };

  void enqueue(std::optional<RequestId> id, Entry entry);
  Secret fresh_secret() const;
  void refuse(RequestId id, std::string_view why);

  Replica& replica_;
  std::list<Waiting> waiting_;
  uint64_t last_number_ = 0;
  uint64_t last_offered_ = 0;
  uint64_t held_back_ = 0;  // the request that is being offered alone
  uint64_t offers_ = 0;
  std::pair<Term, MemberId> offered_to_;
  Time unanswered_since_ = kLongAgo;
  Time log_moved_at_ = kLongAgo;
  Time repeat_at_ = kLongAgo;
};

}  // namespace lanternhall::control
