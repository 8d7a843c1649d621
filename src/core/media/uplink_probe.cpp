#include "core/media/uplink_probe.h"

#include <tuple>
#include <utility>

namespace lanternhall::media {
namespace {

constexpr Duration kShortestPause = 1s;
constexpr Duration kLongestPause = 16s;
constexpr Duration kRelapseWithin = 30s;
constexpr Duration kRecentlyHeard = 2s;

}  // namespace

// Who is least likely to be the train's narrowest link. Parents spread the work over the call.
MemberId UplinkProbe::timekeeper(MemberId parent) const {
  const std::span<const Contact> contacts = transport_.contacts();
  const auto best = std::ranges::max_element(contacts, {}, [&](const Contact& contact) {
    return std::tuple(context_.now - contact.last_heard < kRecentlyHeard, contact.path,
                      contact.id == parent, contact.profile.uplink_kbps);
  });
  return best == contacts.end() ? kNobody : best->id;
}

void UplinkProbe::send_if_due(MemberId parent) {
  if (context_.now < next_ || !uplink_.may_be_faster()) return;
  awaited_ = trains_.send(timekeeper(parent), uplink_.kbps());
  if (!awaited_) return;
  if (uplink_.measured()) pause_ = std::min(2 * pause_, kLongestPause);
  next_ = context_.now + context_.random.jittered(uplink_.measured() ? pause_ : kShortestPause);
}

// The first check comes soon, since a lone hop's queue may have been at its far end.
void UplinkProbe::on_uplink_lowered() {
  const bool relapse = context_.now - std::exchange(lowered_, context_.now) < kRelapseWithin;
  pause_ = first_pause_ = relapse ? std::min(2 * first_pause_, kLongestPause) : kShortestPause;
  awaited_.reset();
  next_ = context_.now + context_.random.jittered(pause_);
}

void UplinkProbe::on_result(const TrainResult& result) {
  if (result.id != awaited_) return;
  awaited_.reset();
  const uint32_t before = uplink_.kbps();
  uplink_.on_probe_result(result.kbps);
  if (uplink_.kbps() > before + before / 2) next_ = context_.now;  // a longer train may find more
}

}  // namespace lanternhall::media
