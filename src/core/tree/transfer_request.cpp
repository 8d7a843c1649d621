#include "core/tree/transfer_request.h"

#include <utility>

namespace lanternhall::tree {
namespace {

// If an ask has no answer by then, there may be no direct way to the host or none back, so it goes
// through the tree.
constexpr Duration kDetourAfter = 2s;

const char* explain(TransferFailure failure) {
  switch (failure) {
    case TransferFailure::kNotModerator:
      return "not the host or a moderator";
    case TransferFailure::kBusy:
      return "another transfer is under way";
    case TransferFailure::kNoSuccessor:
      return "the host cannot reach a successor";
    case TransferFailure::kTakesNoChildren:
      return "that member takes no children, so it cannot host";
    case TransferFailure::kRootCannotHost:
      return "the member who feeds the call is leaving, about to sleep or unable to store events";
    case TransferFailure::kDeparting:
      return "that member is leaving, or about to sleep";
    case TransferFailure::kOvertaken:
      return "the transfer was overtaken by another change of host";
    case TransferFailure::kTimedOut:
      break;
  }
  return "the successor did not get ready in time";
}

}  // namespace

void TransferRequest::submit(const Request& request) {
  if (pending_) return around_.answer(request.id, explain(TransferFailure::kBusy));
  name_wait_.hold(request);
  tick();
}

void TransferRequest::begin(RequestId request, MemberId to) {
  const CallView& call = around_.call;
  if (call.host == kNobody || call.incarnation == 0) {
    return answer(request, "this peer has not joined yet");
  }
  pending_ =
      Pending{request, {call.term, ++asked_, to}, around_.now(), around_.now() + kDetourAfter};
}

void TransferRequest::on_ask(control::RunId from, TransferAsk ask) {
  if (ask.detour) {
    auto& way = ask.detour->way;
    if (way.full() || way.contains(around_.self())) return;
    way.push_back(around_.self());
    if (!around_.call.hosting) {
      const MemberId parent = around_.context.place.parent;
      return around_.send(parent != kNobody ? parent : around_.call.host, ask);
    }
    from = ask.detour->asker;
  }
  std::optional<TransferRefusal> refusal = local_.consider(from, ask);
  if (!refusal) return;
  refusal->detour = ask.detour;
  if (refusal->detour) return pass_down(*refusal);
  around_.send(from.member, *refusal);
}

void TransferRequest::pass_down(const TransferRefusal& refusal) {
  if (!refusal.detour) return;
  const auto& [asker, way] = *refusal.detour;
  const MemberId* own = std::ranges::find(way, around_.self());
  if (own != way.end()) around_.send(own == way.begin() ? asker.member : *(own - 1), refusal);
}

// A host's first refusal is kept, since a busy log would stay ahead of each later one.
void TransferRequest::on(MemberId from, const TransferRefusal& refusal) {
  if (const auto& detour = refusal.detour) {
    if (detour->asker != own_run() || detour->way.empty()) return pass_down(refusal);
    from = detour->way[detour->way.size() - 1];
  }
  if (!pending_ || from != around_.call.host || refusal.number != pending_->ask.number) return;
  if (std::exchange(pending_->refused_by, from) != from ||
      refusal.as_of < pending_->refusal.as_of) {
    pending_->refusal = refusal;
  }
  around_.run_soon();
}

void TransferRequest::tick() {
  if (const auto named = name_wait_.take()) begin(named->id, named->member);
  if (!pending_) return;
  const CallView& call = around_.call;
  const TransferAsk ask = pending_->ask;
  if (call.transfer_done == ask.number) {
    answer(pending_->id, nullptr);
  } else if (pending_->refused_by != kNobody && call.applied_position >= pending_->refusal.as_of) {
    answer(pending_->id, explain(pending_->refusal.why));
  } else if (around_.now() >= pending_->resend_at) {
    const MemberId host = call.host;
    pending_->resend_at = around_.now() + around_.answer_time(host);
    if (host != around_.self()) return send_ask(ask);
    const auto refusal = local_.consider(own_run(), ask);
    if (refusal) on(host, *refusal);
  }
}

void TransferRequest::send_ask(TransferAsk ask) {
  const MemberId host = around_.call.host;
  const MemberId parent = around_.context.place.parent;
  around_.send(host, ask);
  if (!pending_ || around_.now() < pending_->detour_at || parent == kNobody || parent == host)
    return;
  ask.detour = Detour{.asker = own_run()};
  around_.send(parent, ask);
}

void TransferRequest::shut_down() {
  name_wait_.refuse(kNoLongerInCall);
  if (pending_ && around_.call.transfer_done == pending_->ask.number) {
    answer(pending_->id, nullptr);
  } else if (const auto pending = std::exchange(pending_, std::nullopt)) {
    around_.context.driver.notify(Refused{pending->id, kNoLongerInCall, true});
  }
}

void TransferRequest::answer(RequestId request, const char* failure) {
  pending_.reset();
  around_.answer(request, failure);
}

}  // namespace lanternhall::tree
