#include "core/media/uplink/room.h"

#include <cmath>

#include "core/link/transport.h"

namespace lanternhall::media {
namespace {

// Resends and parity at 20% loss, and what is left for a keyframe's burst.
constexpr double kHeavyRepair = 1.45;
constexpr double kLightRepair = 1.1;
// The uplink that is reserved for speaking, in feeds. It is less than one, since few members speak,
// and seldom under the heaviest loss.
constexpr double kSpeakingReserve = 0.75;

// A slow link must also stand partly idle, or each keyframe leaves a queue that outlasts a frame's
// time to spare. This clears one in a few tenths of a second.
constexpr double kBurstKbps = 800;
// A relay keeps less idle, since everyone below it goes without that much, and its pacer keeps
// audio ahead anyway.
constexpr double kRelaysBurstKbps = 200;
constexpr double kMostBurstShare = 0.3;
// An upload alone has one copy of one keyframe to clear, where a relay has one for each child.
constexpr double kLoneBurstShare = 0.1;
constexpr double kOwnTileKbps = 100;

constexpr double kLowestKbps = 100;
constexpr double kStepRatio = 1.06;
constexpr uint8_t kHighestStep = 127;
constexpr double kAssumedKbps = 1000;
constexpr Duration kSampleLength = 450ms;
constexpr size_t kFewestSamples = 3;
constexpr double kMargin = 1.12;
constexpr Duration kFallAfter = 20s;

uint8_t step_of(double kbps) {
  const double step = std::log(std::max(kbps, kLowestKbps) / kLowestKbps) / std::log(kStepRatio);
  return static_cast<uint8_t>(std::min<double>(std::round(step), kHighestStep));
}

}  // namespace

Room room_for(uint32_t uplink_kbps, uint32_t call_kbps, uint32_t max_children) {
  const auto children = [max_children](double count) {
    return static_cast<uint32_t>(std::clamp<double>(count, 0, max_children));
  };
  const double usable = uplink_kbps * kUsableUplinkShare;
  const double feeds = usable / call_kbps;
  const uint32_t most = children(feeds / kLightRepair);
  const double left = usable - most * static_cast<double>(call_kbps);
  const double audio_kbps = std::min<double>(kAudioFeedKbps, call_kbps * kLightRepair);
  return {.comfortable = children(feeds / kHeavyRepair - kSpeakingReserve),
          .most = most,
          .audio_only = children(std::max(most + left / audio_kbps, 1.))};
}

Room room_for(uint32_t uplink_kbps, uint32_t call_kbps, uint32_t modest_kbps, uint32_t max_children,
              std::span<const uint32_t> ceilings_kbps) {
  const auto room_at = [&](uint32_t price_kbps) {
    uint32_t unused_kbps = 0;
    for (const uint32_t kbps : ceilings_kbps)
      unused_kbps += price_kbps - std::min(price_kbps, kbps);
    return room_for(uplink_kbps + unused_kbps, price_kbps, max_children);
  };
  const Room full = room_at(call_kbps);
  if (modest_kbps >= call_kbps) return full;
  Room room = room_at(modest_kbps);
  room.comfortable = std::min(room.comfortable, full.most);
  return room;
}

double steady_kbps(double link_kbps, double share, LinkUse use) {
  const double most_kbps = use == LinkUse::kRelaying ? kRelaysBurstKbps : kBurstKbps;
  const double most_share = use == LinkUse::kOwnUpload ? kLoneBurstShare : kMostBurstShare;
  return link_kbps * share - std::min(most_kbps, link_kbps * most_share);
}

uint32_t kbps_for_feeds(uint32_t uplink_kbps) {
  const double kbps = steady_kbps(uplink_kbps * kUsableUplinkShare, kGrowShare, LinkUse::kRelaying);
  return static_cast<uint32_t>(std::max(kbps - kOwnTileKbps, 0.));
}

CallRate::CallRate() {
  adopt(step_of(kAssumedKbps));
  measured_ = false;
}

void CallRate::adopt(uint8_t step) {
  measured_ = true;
  if (step == step_ && kbps_ != 0) return;
  step_ = step;
  kbps_ = static_cast<uint32_t>(kLowestKbps * std::pow(kStepRatio, step));
  lower_since_ = kNever;
}

void CallRate::review(Time now, bool hosting) {
  const Duration length = now - counting_since_;
  if (length < kSampleLength) return;
  if (!hosting) sample_count_ = 0;
  const double kbps = carried_.sample(length) + layered_kbps_;
  // Silence says nothing about what the next speaker will need.
  if (hosting && kbps > 0 && length < 4 * kSampleLength) {
    add_sample(now, std::min<double>(kbps, affordable_kbps_));
  }
  counting_since_ = now;
}

void CallRate::add_sample(Time now, double kbps) {
  samples_[sample_count_++ % kSamples] = static_cast<float>(kbps);
  if (sample_count_ < (measured_ ? kSamples : kFewestSamples)) return;
  // The median passes over keyframes and the overlap of two speakers.
  std::array<float, kSamples> sorted = samples_;
  const size_t count = std::min(sample_count_, kSamples);
  std::nth_element(sorted.begin(), sorted.begin() + count / 2, sorted.begin() + count);
  const double typical = sorted[count / 2];

  // The first figure rests on few samples, so a full set may correct it either way.
  const bool first = !measured_ || (provisional_ && count == kSamples);
  provisional_ = count < kSamples;
  if (first || typical > kbps_ * kMargin) {
    adopt(step_of(typical));
  } else if (typical * kStepRatio > kbps_) {
    lower_since_ = kNever;
  } else if (lower_since_ == kNever) {
    lower_since_ = now;
    highest_while_lower_ = 0;
  } else if (now - lower_since_ >= kFallAfter / 2) {
    highest_while_lower_ = std::max(highest_while_lower_, typical);
    if (now - lower_since_ >= kFallAfter) adopt(step_of(highest_while_lower_));
  }
}

}  // namespace lanternhall::media
