#include "core/link/udp/puncher.h"

#include <array>

namespace lanternhall::link {
namespace {

// Hop limits that take a datagram past a home's router, and then past a carrier's NAT too.
constexpr std::array<uint8_t, 2> kOpeningHops{2, 4};

// Linux forgets an unanswered flow after 30 s. Each end calls once in a cycle, half a cycle after
// the other, and keeps its mapping open for long enough to last until the other's call.
constexpr Duration kCycle = 66s;
constexpr Duration kCallFor = 1500ms;
constexpr Duration kKeepFor = 20s;

}  // namespace

void Puncher::on_introduced() {
  calls_ |= tries_ == 0;
  invited_ = true;
}

void Puncher::on_tried() {
  if (tries_ <= kOpeningHops.size() && !taking_turns()) ++tries_;
}

void Puncher::on_met() {
  first_turn_ = kNever;
  invited_ = true;
}

// The opener sent first, so its mapping is the one with the right port.
void Puncher::on_refused(Time now) {
  if (taking_turns()) return;
  first_turn_ = now - kCallFor + (calls_ ? kCycle / 2 : Duration{});
  if (!calls_ && tries_ > 1) keeping_hops_ = kOpeningHops[tries_ - 2];
}

std::optional<uint8_t> Puncher::hops(Time now) const {
  if (!taking_turns()) {
    return invited_ || tries_ >= kOpeningHops.size() ? kAllTheWay : kOpeningHops[tries_];
  }
  if (now < first_turn_) return std::nullopt;
  const Duration phase = (now - first_turn_) % kCycle;
  if (phase >= kKeepFor) return std::nullopt;
  return phase < kCallFor ? kAllTheWay : keeping_hops_;
}

Time Puncher::next_turn(Time now) const {
  return now < first_turn_ ? first_turn_ : now + kCycle - (now - first_turn_) % kCycle;
}

}  // namespace lanternhall::link
