#include "core/log/replica/post.h"

namespace lanternhall::control {
namespace {

constexpr Contact kStranger;
constexpr Duration kTimerSlack = 10ms;
constexpr Duration kOverloadLasts = 5s;
// On an uplink this slow, copies and repeats can take half of the rate, and then cause the loss
// that they are meant to cover.
constexpr uint32_t kThinUplinkKbps = 800;
constexpr uint32_t kLeastUplinkKbps = 100;
constexpr float kLossForTwoCopies = 0.02F;
constexpr float kLossForThreeCopies = 0.15F;

}  // namespace

const Contact& Post::contact_or_stranger(MemberId member) const {
  const Contact* contact = transport_.find(member);
  return contact ? *contact : kStranger;
}

int Post::copies_for(MemberId member) const {
  const Contact& contact = contact_or_stranger(member);
  if (uplink_is_thin() || contact.congested) return 1;
  const float loss = contact.loss;
  return loss >= kLossForThreeCopies ? 3 : loss >= kLossForTwoCopies ? 2 : 1;
}

Duration Post::round_trip(MemberId member) const { return contact_or_stranger(member).round_trip; }

Duration Post::timeout(MemberId member) const {
  const Contact& contact = contact_or_stranger(member);
  return contact.round_trip + 2 * contact.round_trip_spread + kTimerSlack;
}

// The uplink counts as overloaded for a while, since congestion shows only now and then while the
// controller keeps it down.
void Post::review_uplink() {
  const Budget& budget = transport_.budget();
  if (budget.congested || budget.crowded) {
    overloaded_until_ = context_.now + kOverloadLasts;
  }
}

bool Post::uplink_is_thin() const {
  const uint32_t kbps = transport_.budget().kbps;
  return overloaded() || (kbps > 0 && kbps < kThinUplinkKbps);
}

bool Post::uplink_is_choked(MemberId towards) const {
  return transport_.budget().kbps < kThinUplinkKbps &&
         (overloaded() || contact_or_stranger(towards).queued_there);
}

double Post::uplink_bytes_per_second() const {
  return std::max(transport_.budget().kbps, kLeastUplinkKbps) * 1000. / 8;
}

}  // namespace lanternhall::control
