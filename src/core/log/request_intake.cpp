#include "core/log/request_intake.h"

#include "core/log/delivery/drafting.h"

namespace lanternhall::control {

// Why the request is refused at once, or empty.
Reason RequestIntake::objection_to(const Request& request) const {
  if (role_.is_stopped() || replica_.attendance.is_leaving())
    return {Cause::kNotInCall, "this peer is no longer in the call"};
  if (replica_.context.config.relay_only) return explain(Verdict::kOnlyRelays);
  if (request.kind == RequestKind::kReopen) return {};
  // A peer that is cut off cannot tell which meeting the request is meant for. One that has just
  // woken has had no chance to hear anybody, so its request waits, and is refused if its meeting
  // turns out to have ended.
  if (replica_.isolation.is_isolated() && replica_.attendance.has_attended() &&
      replica_.now() - kHostIsGoneAfter >= replica_.isolation.woke_at())
    return plainly(
        "you have been out of touch with the meeting for 30 seconds, so try again once you are "
        "back");
  // A member that lacks a deleted line can get past it only by reading from the keeper.
  if (request.kind == RequestKind::kDeleteChat &&
      replica_.council_policy() != CouncilPolicy::kServers)
    return "chat can be deleted only after joining a call with `--council servers`";
  return outbox_.objection_to(request);
}

bool RequestIntake::submit(Request request) {
  const auto refuse = [&](const Reason& why) {
    outbox_.answers().refuse(request.id, why);
    return false;
  };
  // Lowering one's own hand needs no moderator.
  if (request.kind == RequestKind::kLowerHand && request.target == replica_.context.config.name)
    request.target.clear();
  // A malformed request can be refused outright, since no earlier run's try of it can have taken
  // effect either.
  if (const std::string fault = fault_in(request);
      !fault.empty() && request.kind != RequestKind::kReopen)
    return refuse(plainly(fault));
  const uint64_t serial = outbox_.answers().open(request);
  if (outbox_.answers().answer_if_retry(request.id)) return false;
  if (const Reason why = objection_to(request); !why.empty()) return refuse(why);
  request.kind == RequestKind::kReopen ? reopen_requests_.submit(request)
                                       : outbox_.submit(request, serial);
  return true;
}

void RequestIntake::on_visitor(const RunId& run, std::string_view name) {
  if (role_.is_stopped() || !replica_.caught_up()) return;
  const Errand errand{.from = run, .body = Visit{name}};
  if (!role_.leader() && replica_.leader.is_heard()) {
    replica_.post.send_urgently(replica_.leader.id(), errand);
  } else {
    handle(replica_.transport.self(), errand);
    alarm_.no_later_than(replica_.now());
  }
}

bool RequestIntake::handle(const Contact& from, const Visit& visit) {
  role_.leader()->on_visit({from.id, from.boot}, visit);
  return true;
}

bool RequestIntake::handle(const Contact& from, const Submit& submit) {
  farewells_.on_submit(from, submit);
  if (!role_.leader()) return true;
  event_push_.note_commit(from.id, submit.commit);
  // If the sender still offers a request that has been applied, it has missed the news of that.
  const Device* author = replica_.ledger().present({from.id, from.boot});
  const std::optional<Entry> oldest = decode(Reader(submit.requests).blob());
  if (author && oldest &&
      (is_order(oldest->kind) ? !replica_.ledger().awaits(*oldest)
                              : oldest->number <= author->last_request))
    event_push_.remind(from.id);
  return outbox_.must_wait({from.id, from.boot}, submit) || role_.leader()->on_submit(from, submit);
}

bool RequestIntake::handle(const Contact& from, const Deferral& deferral) {
  if (from.id == replica_.leader.id()) outbox_.requests().on_deferral(deferral.wait);
  return true;
}

bool RequestIntake::handle(const Contact& /*from*/, const Errand& errand) {
  if (role_.leader()) {
    const Contact author{.id = errand.from.member, .boot = errand.from.boot, .key = errand.key};
    return std::visit([&](const auto& body) { return handle(author, body); }, errand.body);
  }
  replica_.pass_on(errand);
  return true;
}

bool RequestIntake::handle(const Contact& from, const SignedOrders& orders) {
  return outbox_.unsaved_orders().on_orders(from.id, orders);
}

bool RequestIntake::handle(const Contact& from, const OrdersHeld& held) {
  outbox_.unsaved_orders().on_held(from.id, held);
  return true;
}

bool RequestIntake::handle(const Contact& from, const SignedLine& line) {
  return !replica_.attendance.is_current() || outbox_.unsaved_lines().on_line(from.id, line);
}

bool RequestIntake::handle(const Contact& from, const LinesHeld& held) {
  outbox_.unsaved_lines().on_held(from.id, held);
  return true;
}

}  // namespace lanternhall::control
