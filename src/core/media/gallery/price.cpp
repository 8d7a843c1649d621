#include "core/media/gallery/price.h"

#include <cmath>

#include "core/boundary/gallery.h"
#include "core/media/uplink/room.h"

namespace lanternhall::media {
namespace {

constexpr uint32_t kShallowDepth = 3;
constexpr uint32_t kNoTree = UINT32_MAX;
constexpr double kDearestKbps = 100'000;
constexpr double kPrecision = 1.05;
// No plan places everyone ideally, and a relay's death must leave room for its children.
constexpr double kSpare = 1.15;
constexpr uint32_t kModestTiles = 5;
// The call's rate follows a view only in steps.
constexpr double kMargin = 1.05;
// A frame waits a little on each busy uplink, and must come well before its deadline.
constexpr Duration kWaitOnAHop = 10ms;
constexpr Duration kLongestJourney = 330ms;

// The depth of the tree that has the strongest members nearest the root.
uint32_t least_depth(const Profile& root, std::span<const Profile> strongest_first,
                     const auto& places) {
  size_t placed = 0;
  uint32_t depth = 0;
  for (size_t free = places(root); placed < strongest_first.size(); ++depth) {
    if (free == 0) return kNoTree;
    const size_t end = std::min(placed + free, strongest_first.size());
    for (free = 0; placed < end; ++placed) free += places(strongest_first[placed]);
  }
  return depth;
}

// The speaker's upload is one hop more.
uint32_t playable_depth(std::span<const Contact> others) {
  Duration total{};
  int count = 0;
  for (const Contact& other : others) {
    if (other.path != Path::kDirect) continue;
    total += other.round_trip / 2 + kWaitOnAHop;
    ++count;
  }
  if (count == 0) return kShallowDepth;
  return std::max(static_cast<uint32_t>(kLongestJourney * count / total), kShallowDepth + 1) - 1;
}

// With talkers and screens at one level, and the other tiles at their lowest.
uint32_t layered_view_kbps(std::span<const Source> sources, uint32_t tiles, Level stage) {
  uint32_t kbps = 0;
  for (const Source& source : sources) {
    if (source.is(Source::kStill) || (!source.is_on_stage() && tiles == 0)) continue;
    tiles -= source.is_screen() || tiles == 0 ? 0 : 1;
    const Level level = source.is_on_stage() ? stage : kLowest;
    if (source.is(Source::kLayered))
      kbps += source.kbps(fit(lanes_at(level), kBest, source.offered));
  }
  return kbps;
}

}  // namespace

uint32_t best_view_kbps(std::span<const Source> sources, uint32_t tiles, uint32_t within_kbps) {
  const auto price = [&](Level stage) {
    return static_cast<uint32_t>(layered_view_kbps(sources, tiles, stage) * kMargin);
  };
  for (const Level stage : {kBest, Level{kBest - 1}, kFair}) {
    if (price(stage) <= within_kbps) return price(stage);
  }
  return price(kSmallest);
}

std::optional<uint32_t> modest_view_kbps(std::span<const Source> sources, size_t members) {
  uint32_t kbps =
      layered_view_kbps(sources, members < kFewestInADeepTree ? kModestTiles : 1, kSmallest);
  if (kbps == 0) return std::nullopt;
  for (const Source& source : sources) {
    const bool on_stage = source.is_screen() || source.is(Source::kTalking);
    if (on_stage && !source.is(Source::kLayered)) kbps += source.kbps(source.offered);
  }
  return kbps;
}

uint32_t least_view_kbps(std::span<const Source> sources) {
  uint32_t screens = 0;
  uint32_t camera = 0;
  for (const Source& source : sources) {
    const uint32_t kbps = source.kbps(fit(lanes_at(kLowest), kBest, source.offered));
    if (source.is_screen()) screens += kbps;
    if (!source.is_screen() && (camera == 0 || source.is(Source::kTalking))) {
      camera = std::max(camera, kbps);
    }
  }
  return screens + camera;
}

uint32_t affordable_kbps(const Contact& root, std::span<const Contact> others, uint32_t least_kbps,
                         bool layered) {
  std::vector<Profile> members;
  for (const Contact& other : others) {
    if (other.path != Path::kNone) members.push_back(other.profile);
  }
  std::ranges::sort(members, std::greater(), [](const Profile& member) {
    return std::pair(member.max_children > 0 ? member.uplink_kbps : 0, member.max_children);
  });
  const auto depth_at = [&](double kbps) {
    return least_depth(root.profile, members, [&](const Profile& member) {
      const uint32_t price = static_cast<uint32_t>(kbps) + 1;
      return layered ? std::min<uint32_t>(kbps_for_feeds(member.uplink_kbps) / price,
                                          member.max_children)
                     : room_for(member.uplink_kbps, price, member.max_children).most;
    });
  };
  double low = std::max(least_kbps, 1U);
  const uint32_t depth = std::max(depth_at(low), layered ? playable_depth(others) : kShallowDepth);
  for (double high = kDearestKbps; depth != kNoTree && high > low * kPrecision;) {
    const double middle = std::sqrt(low * high);
    // Where video is layered, an orphan can always be placed with less.
    (depth_at(layered ? middle : middle * kSpare) <= depth ? low : high) = middle;
  }
  return static_cast<uint32_t>(low);
}

}  // namespace lanternhall::media
