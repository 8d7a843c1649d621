#include "core/log/delivery/answers.h"

#include <utility>

namespace lanternhall::control {

bool is_in_outage(const Replica& replica) {
  return replica.store.is_kept() && replica.host.age() > kHostIsGoneAfter;
}

uint64_t Answers::open(const Request& request) {
  if (request.may_be_retry && replica_.context.config.may_retry && request.token != 0 &&
      request.kind != RequestKind::kReopen)
    tokens_[request.id] = request.token;
  return ++opened_;
}

void Answers::acknowledge(RequestId id, uint64_t index) {
  tokens_.erase(id);
  replica_.context.driver.notify(Acked{id, index != 0 ? std::optional(index) : std::nullopt});
}

bool Answers::answer_if_retry(RequestId id) {
  const auto token = tokens_.find(id);
  const auto* effect = token == tokens_.end() ? nullptr : applied_.find(token->second);
  if (effect) acknowledge(id, effect->index);
  return effect != nullptr;
}

void Answers::refuse(RequestId id, const Reason& why, bool may_have_applied) {
  if (answer_if_retry(id)) return;
  // The request's first try may be in a part of the log that this run has not read.
  may_have_applied |= tokens_.erase(id) > 0 && !replica_.caught_up();
  replica_.context.driver.notify(refusal_of(id, why, may_have_applied));
}

bool Answers::is_under_way(const Entry& entry, const Outcome& outcome) const {
  return entry.kind == EntryKind::kSetCouncil && outcome.verdict == Verdict::kAccepted &&
         entry.seating.policy == CouncilPolicy::kServers && !replica_.ledger().seating().is_kept();
}

void Answers::give_verdict(RequestId id, const Entry& entry, const Outcome& outcome) {
  if (is_under_way(entry, outcome)) return awaiting_keeper_.push_back(id);
  if (outcome.verdict != Verdict::kAccepted) return refuse(id, explain(outcome.verdict));
  acknowledge(id, outcome.event ? outcome.event->index : 0);
}

void Answers::on_applied(const Entry& entry, const Outcome& outcome) {
  if (entry.token != 0 && entry.author.member == replica_.id() &&
      outcome.verdict == Verdict::kAccepted) {
    const AppliedRequests::Effect effect{entry.token, outcome.event ? outcome.event->index : 0,
                                         entry.author == replica_.run()};
    is_under_way(entry, outcome) ? effects_under_way_.push_back(effect) : applied_.note(effect);
  }
  if (entry.kind == EntryKind::kCouncil || entry.kind == EntryKind::kSetCouncil) follow_council();
}

void Answers::follow_council() {
  const Seating& seating = replica_.ledger().seating();
  const bool is_undone = seating.policy != CouncilPolicy::kServers;
  if (!is_undone && !seating.is_kept()) return;
  for (const AppliedRequests::Effect& effect : std::exchange(effects_under_way_, {})) {
    if (!is_undone) applied_.note(effect);
  }
  for (const RequestId id : std::exchange(awaiting_keeper_, {})) {
    is_undone ? refuse(id, "a later order changed the council before the servers took over")
              : acknowledge(id, 0);
  }
}

void Answers::give_up_on_keeper(const Reason& why) {
  for (const RequestId id : std::exchange(awaiting_keeper_, {})) refuse(id, why, true);
}

}  // namespace lanternhall::control
