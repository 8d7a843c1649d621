#include "core/tree/arrival.h"

#include <utility>

namespace lanternhall::tree {
namespace {

constexpr Duration kAskEvery = 150ms;
constexpr int kTurnsOfGuidance = 4;
constexpr Duration kUshersAnswerWithin = 250ms;
constexpr Duration kRootAnswersWithin = 1s;

// The time that one proposed parent has to feed this peer, and that the root has to answer. A page
// is slower to connect.
Duration turn(const Transport& transport) {
  return transport.self().profile.page ? 2500ms : 1000ms;
}

}  // namespace

void Arrival::on(MemberId from, const Referral& referral) {
  if (referral.adopter == kNobody || referral.adopter == failed_) return;
  const Time now = around_.now();
  guide_ = from;
  guided_since_ = std::min(guided_since_, now);
  answered_at_ = now;
  if (std::exchange(adopter_, referral.adopter) == referral.adopter) return;
  adopter_fails_at_ = now + turn(around_.transport);
  next_ask_ = now + 2 * kAskEvery;
  around_.run_soon();
}

void Arrival::on_failed(MemberId candidate) {
  if (candidate != adopter_) return;
  failed_ = std::exchange(adopter_, kNobody);
  adopter_fails_at_ = kNever;
  next_ask_ = around_.now();
}

bool Arrival::is_guided() const {
  const Time now = around_.now();
  return now - answered_at_ < turn(around_.transport) &&
         now - guided_since_ < kTurnsOfGuidance * turn(around_.transport);
}

bool Arrival::has_ushers() const {
  return around_.transport.self().profile.page && around_.transport.is_crowded() &&
         guide_ == kNobody;
}

bool Arrival::waits_for_ushers(bool hopes) {
  const Time now = around_.now();
  if (hopes || hoped_at_ == kNever) hoped_at_ = now;
  // The rendezvous lists other ushers by now, and the way to the root may lead through a full one.
  if (now - hoped_at_ >= kUshersAnswerWithin) around_.transport.seek_members();
  if (now - hoped_at_ >= kUshersAnswerWithin && now >= next_ask_ &&
      around_.call.likely_host != kNobody) {
    around_.send(around_.call.likely_host, ReferralAsk{});
    next_ask_ = now + 2 * kAskEvery;
  }
  return now - hoped_at_ < kRootAnswersWithin;
}

MemberId Arrival::tick() {
  const Time now = around_.now();
  const bool is_met = around_.path_to(adopter_) == Path::kDirect;
  // The root may have proposed a parent that this peer cannot reach, since it may not have known
  // this peer's kind of NAT.
  const Contact* contact = around_.transport.find(adopter_);
  if (!is_met && contact != nullptr &&
      !can_meet(contact->profile, around_.transport.self().profile))
    on_failed(adopter_);
  if (is_met && !around_.call.is_present()) adopter_fails_at_ = now + turn(around_.transport);
  if (now >= adopter_fails_at_) on_failed(adopter_);
  if (now >= next_ask_) {
    around_.send(guide_, ReferralAsk{failed_});
    next_ask_ = now + (adopter_ != kNobody ? 2 : 1) * kAskEvery;
  }
  around_.transport.need_direct(adopter_);
  around_.alarm.no_later_than(now + kHeartbeatInterval);
  return is_met ? adopter_ : kNobody;
}

}  // namespace lanternhall::tree
