#include "core/tree/arrival.h"

#include <utility>

namespace lanternhall::tree {
namespace {

constexpr Duration kAskEvery = 150ms;
constexpr int kTurnsOfGuidance = 4;

// The time that one proposed parent has to feed this peer, and that the root has to answer. A page
// is slower to connect.
Duration turn(const Transport& transport) {
  return transport.self().profile.page ? 2500ms : 1000ms;
}

}  // namespace

void Arrival::on(MemberId from, const Referral& referral) {
  if (referral.seat == kNobody || referral.seat == failed_) return;
  const Time now = around_.now();
  guide_ = from;
  guided_since_ = std::min(guided_since_, now);
  answered_at_ = now;
  if (std::exchange(seat_, referral.seat) == referral.seat) return;
  seat_fails_at_ = now + turn(around_.transport);
  next_ask_ = now + 2 * kAskEvery;
  around_.run_soon();
}

void Arrival::on_failed(MemberId candidate) {
  if (candidate != seat_) return;
  failed_ = std::exchange(seat_, kNobody);
  seat_fails_at_ = kNever;
  next_ask_ = around_.now();
}

bool Arrival::is_guided() const {
  const Time now = around_.now();
  return now - answered_at_ < turn(around_.transport) &&
         now - guided_since_ < kTurnsOfGuidance * turn(around_.transport);
}

MemberId Arrival::tick() {
  const Time now = around_.now();
  const bool is_met = around_.path_to(seat_) == Path::kDirect;
  // The root may have proposed a parent that this peer cannot reach, since it may not have known
  // this peer's kind of NAT.
  const Contact* contact = around_.transport.find(seat_);
  if (!is_met && contact != nullptr &&
      !can_meet(contact->profile, around_.transport.self().profile))
    on_failed(seat_);
  if (is_met && !around_.call.is_present()) seat_fails_at_ = now + turn(around_.transport);
  if (now >= seat_fails_at_) on_failed(seat_);
  if (now >= next_ask_) {
    around_.send(guide_, SeatAsk{failed_});
    next_ask_ = now + (seat_ != kNobody ? 2 : 1) * kAskEvery;
  }
  around_.transport.need_direct(seat_);
  around_.alarm.no_later_than(now + kHeartbeatInterval);
  return is_met ? seat_ : kNobody;
}

}  // namespace lanternhall::tree
