#include "core/log/reopen_requests.h"

#include <utility>

#include "core/log/replica/access_list.h"

namespace lanternhall::control {

void ReopenRequests::submit(const Request& request) {
  const bool is_forced = request.target == kForce;
  const auto refuse = [&](const Reason& why) {
    replica_.context.driver.notify(refusal_of(request.id, why));
  };
  if (!is_forced && !request.target.empty())
    return refuse("`reopen` falls on everyone, and takes nothing but `force`");
  // Without a log, only the keeper's can show who moderates.
  if (replica_.store.last() > 0 && !moderates(replica_.id(), replica_.whole_ledger()))
    return refuse(explain(Verdict::kNotModerator));
  // A forced reopening may be asked for while an ordinary one waits, but no more than that.
  if (waiting_.size() > (is_forced ? 1 : 0))
    return refuse(plainly("the call is being reopened already"));
  if (replica_.host.age() < kIdlePatience)
    return refuse("the call has a host, and needs no reopening");
  if (role_.leader()) role_.step_down();
  waiting_.push_back(request.id);
  keeper_election_.reopen_if_lost(is_forced);
}

void ReopenRequests::poll() {
  Driver& driver = replica_.context.driver;
  const std::string failure = keeper_election_.reopening().take_failure();
  if (waiting_.empty() ||
      (!replica_.host.is_self() && (role_.leader() || keeper_election_.is_reopening())))
    return;
  const std::vector<RequestId> requests = std::exchange(waiting_, {});
  if (!replica_.host.is_self()) {
    const std::string why =
        failure.empty() ? "another member hosts it, or is reopening it" : failure;
    for (const RequestId request : requests)
      driver.notify(Refused{request, "the call was not seen to reopen: " + why});
    return;
  }
  driver.warn(
      "the call was reopened with every event up to index " +
      std::to_string(index_before_history_) +
      " that those present or the rendezvous hold. It may lack later ones that were acknowledged, "
      "and members who hold those are told so");
  for (const RequestId request : requests) driver.notify(Acked{.request = request});
}

void ReopenRequests::close(const Reason& why) {
  for (const RequestId request : waiting_)
    replica_.context.driver.notify(refusal_of(request, why, true));
}

}  // namespace lanternhall::control
