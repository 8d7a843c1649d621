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

  // Every request comes here first. Returns its place among all of this run's requests.
  uint64_t open(const Request& request);
  // False unless an earlier run's request with the same token has taken effect.
  bool answer_if_retry(RequestId id);
  void refuse(RequestId id, std::string_view why, bool may_have_applied = false);
  // The request's own entry has been applied.
  void give_verdict(RequestId id, const Entry& entry, const Outcome& outcome);

  // For every entry, before any verdict on it is given.
  void on_applied(const Entry& entry, const Outcome& outcome);
  // A request for the council of servers is answered only once they have the seat.
  bool awaits_keeper() const { return !awaiting_keeper_.empty(); }
  void give_up_on_keeper(std::string_view why);

  // While its token could be forgotten in a crash, no request may go out.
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
  // Such changes of council, by any run. Until they are done, a retry is a request like the first.
  std::vector<AppliedRequests::Effect> effects_under_way_;
};

bool has_applied_own_join(const Replica& replica);
// Until then the ledger tells of people who may be long gone.
bool has_caught_up(const Replica& replica);
// The servers are the council, and no host has been able to acknowledge anything for seconds.
bool is_in_outage(const Replica& replica);

}  // namespace lanternhall::control
