#include "core/log/fetcher.h"

#include <utility>

namespace lanternhall::control {
namespace {

constexpr Duration kInterval = 100ms;
constexpr Duration kFastestRetry = 40ms;
constexpr Duration kSlowestRetry = 1s;
constexpr int kTriesOfASource = 4;
constexpr int kMostDatagramsInAnAnswer = 8;
// More than admission plans for, since members also catch up and ask again.
constexpr double kShareOfUplink = 0.25;
constexpr double kLeastUplinkKbps = 500;

}  // namespace

void Fetcher::set_source(MemberId source) {
  if (std::exchange(source_, source) == source) return;
  unanswered_ = 0;
  // Members are told together, and should not ask together.
  due_ = replica_.now() + scaled(kInterval, replica_.context.random.unit());
}

// A deputy that has lost the leader falls silent, so that its members turn to the leader.
void Fetcher::on_fetch(const Contact& from, const Fetch& fetch) {
  const Store& store = replica_.store;
  const bool leading = replica_.leader == replica_.id();
  const bool up_to_date =
      leading || (fetching() && source_ == replica_.leader && unanswered_ <= kTriesOfASource);
  if (!up_to_date || fetch.term != store.term() || !replica_.ledger.present({from.id, from.boot})) {
    return;
  }
  // No more than is applied, so that a kick has taken effect before anything after it goes out.
  const Position through = std::min(replica_.ledger.applied(), replica_.shared_commit());
  Position after = std::min(fetch.after, through);
  for (int left = kMostDatagramsInAnAnswer; left > 0; --left) {
    std::array<uint8_t, kEntriesBudget> buffer;
    Writer entries(buffer);
    const LogEnd previous{store.term_at(after), after};
    after = store.pack(after, through, entries);
    const bool affordable = afford(entries.size(), fetch.fallback);
    replica_.send(from.id, Fetched{fetch.term, fetch.stamp, previous,
                                   affordable ? entries.written() : ByteView{}});
    if (after == through || !affordable) break;
  }
}

// The deputies' own fetches come first, since all the others wait on those.
bool Fetcher::afford(size_t bytes, bool fallback) {
  if (fallback && answers_.ready_at() > replica_.now() - kInterval / 2) return false;
  const double kbps =
      std::max<double>(replica_.transport.self().profile.uplink_kbps, kLeastUplinkKbps);
  const Duration cost = scaled(1ms, static_cast<double>(bytes) * 8 / (kbps * kShareOfUplink));
  return answers_.take(replica_.now(), cost, kInterval);
}

void Fetcher::on_answer(MemberId from, Duration stamp) {
  replica_.sample_round_trip(from, stamp);
  if (from != source_) return;
  unanswered_ = 0;
  // The rest of the answer may be just behind.
  due_ = std::max(asked_at_ + kInterval, replica_.now() + kFastestRetry / 2);
}

void Fetcher::poll(Alarm& alarm) {
  const Time now = replica_.now();
  if (replica_.leader == kNobody || now >= replica_.suspect_at) source_ = kNobody;
  if (!fetching()) return;
  if (now >= due_) {
    Fetch fetch{replica_.store.term(), replica_.stamp(), replica_.commit};
    replica_.send(source_, fetch);
    Duration wait = replica_.timeout(source_);
    if (++unanswered_ > kTriesOfASource) {
      fetch.fallback = true;
      if (source_ != replica_.leader) replica_.send(replica_.leader, fetch);
      wait = std::max(kInterval, replica_.timeout(replica_.leader));
    }
    asked_at_ = now;
    due_ = now + std::clamp(wait, kFastestRetry, kSlowestRetry);
  }
  alarm.no_later_than(due_);
}

}  // namespace lanternhall::control
