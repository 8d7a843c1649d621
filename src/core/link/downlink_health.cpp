#include "core/link/downlink_health.h"

#include "core/flow/evidence.h"

namespace lanternhall::link {
namespace {

constexpr Duration kUnplayableQueue = 350ms;
constexpr Duration kUselessQueue = 1s;
constexpr Duration kQueueShownWithin = 450ms;
// Lateness must last this long, so that the backlog of a stall does not count.
constexpr Duration kLateFor = 700ms;
// Beyond this, repair no longer brings all audio in time.
constexpr float kHeavyLoss = 0.5F;
constexpr float kSharesInHeavyLoss = kHeavyLoss / 2;  // since a few datagrams tell it only roughly
constexpr Duration kRepairDelay = 150ms;
constexpr float kUnrepairableLoss = 0.6F;
constexpr float kUselessLoss = 0.7F;
constexpr Duration kLossShownWithin = 2s;
constexpr Duration kLossyFor = 2s;
constexpr int kMostVotes = 8;

// One contact alone cannot show at which end the trouble is.
struct Poll {
  int asked = 0;
  int agreed = 0;

  void count(bool agrees) {
    ++asked;
    agreed += agrees ? 1 : 0;
  }
  bool carried() const { return agreed >= 2 && 3 * agreed >= 2 * asked; }
};

}  // namespace

void DownlinkHealth::review(Time now, const Directory& directory, float loss) {
  Poll late;
  Poll useless;
  Poll gappy;
  Poll lossy;
  for (const Contact& contact : directory.contacts()) {
    const Duration silence = now - contact.last_heard;
    if (contact.path != Path::kDirect || contact.housemate || silence > kLossShownWithin) continue;
    const Link* link = directory.current(contact.id);
    if (link == nullptr) continue;
    gappy.count(link->inflow.gap_share() >= kSharesInHeavyLoss);
    lossy.count(link->inflow.after_gap());
    if (silence > kQueueShownWithin) continue;
    // Delay that shows both ways would be the same for anyone else.
    const bool one_way = link->outflow.queue() < flow::kUnbearableQueue;
    late.count(one_way && link->inflow.queue(now) >= kUnplayableQueue);
    useless.count(one_way && link->inflow.queue(now) >= kUselessQueue);
  }
  late_since_ = late.carried() ? std::min(late_since_, now) : kNever;
  useless_since_ = useless.carried() ? std::min(useless_since_, now) : kNever;
  // Any one poll may come out wrong by chance, so most of the recent ones must agree.
  lossy_votes_ = std::clamp(lossy_votes_ + (lossy.carried() ? 1 : -1), -kMostVotes, kMostVotes);
  lossy_since_ = loss >= kUselessLoss && lossy_votes_ > 0 ? std::min(lossy_since_, now) : kNever;
  deaf_ = useless_since_ <= now - kLateFor || lossy_since_ <= now - kLossyFor;
  const float own_loss = gappy.carried() || lossy_votes_ > 0 ? loss : 0;
  late_ = late_since_ <= now - kLateFor || own_loss >= kUnrepairableLoss;
  repair_delay_ = own_loss >= kHeavyLoss ? kRepairDelay : Duration{};
}

}  // namespace lanternhall::link
