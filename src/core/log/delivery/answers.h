#pragma once

#include "core/log/delivery/applied_requests.h"
#include "core/log/replica/replica.h"

namespace lanternhall::control {

// Tells the application the fate of its requests. A request may be the retry of one that an earlier
// run made. If that one took effect, the retry is acknowledged with its index, whatever else would
// have become of it.
class Answers {
 public:
  explicit Answers(Replica& replica)
      : replica_(replica), applied_(replica.context.config.applied_requests) {}

  // Must be called first for every request. Returns its serial number among this run's requests.
  uint64_t open(const Request& request);
  uint64_t last_serial() const { return opened_; }
  // If an earlier run's request with the same token has taken effect, acknowledges this one and
  // returns true.
  bool answer_if_retry(RequestId id);
  void refuse(RequestId id, const Reason& why, bool may_have_applied = false);
  // Answers a request whose own entry has just been applied.
  void give_verdict(RequestId id, const Entry& entry, const Outcome& outcome);

  // Must be called for every entry, before give_verdict().
  void on_applied(const Entry& entry, const Outcome& outcome);
  // A request to make the servers the council is waiting. It is answered only once the keeper has
  // the seat.
  bool awaits_keeper() const { return !awaiting_keeper_.empty(); }
  void give_up_on_keeper(const Reason& why);

  // Holds all requests back. That is needed while a crash could lose the record of their tokens.
  void hold(bool holds) { is_held_ = holds; }
  bool is_held() const { return is_held_; }
  // Some open request may be a retry.
  bool has_retries() const { return !tokens_.empty(); }
  const AppliedRequests& applied() const { return applied_; }

 private:
  void acknowledge(RequestId id, uint64_t index);
  bool is_under_way(const Entry& entry, const Outcome& outcome) const;
  void follow_council();

  Replica& replica_;
  AppliedRequests applied_;
  uint64_t opened_ = 0;
  bool is_held_ = false;
  std::map<RequestId, RequestToken> tokens_;  // of the open requests that may be retries
  std::vector<RequestId> awaiting_keeper_;
  // Requests of any run to make the servers the council, which are applied but not yet carried out.
  // Until they are, a retry of one is treated as a new request.
  std::vector<AppliedRequests::Effect> effects_under_way_;
};

// The servers are the council, and no host has been able to acknowledge anything for seconds.
bool is_in_outage(const Replica& replica);

}  // namespace lanternhall::control
