#include "check/rules/freshness.h"

#include <algorithm>

namespace lanternhall::check {
namespace {

constexpr Duration kStale = 1s;
// What the network allows is looked at once a tick, and holds until the next.
constexpr Duration kUntilNextLook = 150ms;

}  // namespace

void Freshness::note_if_root(NodeId node, const Stamp& stamp) {
  if (stamp.kind != MediaKind::kAudio || !call_.members[node].reign) return;
  std::vector<Time>& times = rooted_at_[stamp.floor];
  if (times.size() <= stamp.number) times.resize(stamp.number + 1, kNever);
  times[stamp.number] = call_.now;
}

void Freshness::on_delivered(NodeId node, const Stamp& stamp) {
  if (stamp.kind != MediaKind::kAudio) return;
  note_if_root(node, stamp);
  const std::vector<Time>& times = rooted_at_[stamp.floor];
  Time sent = stamp.number < times.size() ? times[stamp.number] : kNever;
  if (sent == kNever && call_.members[stamp.speaker].reign) sent = stamp.captured;
  const bool is_stale =
      sent != kNever && std::max(sent - stamp.captured, call_.now - sent) > kStale;
  const bool is_stale_in_all = call_.now - stamp.captured > kStale + kOnTime;
  nodes_[node].stale_at = is_stale || is_stale_in_all ? call_.now : kLongAgo;
}

bool Freshness::has_stale_feed(NodeId node) const {
  return call_.now - nodes_[node].stale_at <= kStale;
}

bool Freshness::is_timely(const Stamp& stamp) const {
  return stamp.kind == MediaKind::kAudio && call_.now - stamp.captured <= kOnTime;
}

bool Freshness::is_media(NodeId node, const Stamp& stamp) const {
  return is_timely(stamp) || stamp.captured <= nodes_[node].too_far_until[stamp.floor];
}

// In the shallowest tree that `max_children` allows, with the quickest members as its parents.
Duration Freshness::time_in_relays(NodeId speaker) const {
  std::vector<Duration> times;
  for (const Member& member : call_.members) {
    const Access& access = member.access;
    if (member.live()) times.push_back(2 * access.delay + access.waits.up + access.waits.down);
  }
  if (times.size() <= 2) return {};
  const size_t width = std::max<size_t>(call_.truth.max_children, 1);
  const NodeId root = call_.root();
  size_t row =
      root == kNoNode ? width : std::clamp<size_t>(call_.members[root].max_children, 1, width);
  int levels = 1;
  for (size_t placed = 1 + row; placed < times.size(); placed += row *= width) ++levels;
  if (call_.members[speaker].reign) --levels;
  const auto slowest_parent = times.begin() + static_cast<ptrdiff_t>((times.size() - 2) / width);
  std::ranges::nth_element(times, slowest_parent);
  return levels * *slowest_parent;
}

bool Freshness::can_be_on_time(const Access& speaker, const Access& listener,
                               Duration in_relays) const {
  const Duration trip =
      speaker.waits.up + speaker.delay + in_relays + listener.delay + listener.waits.down;
  return trip <= kOnTime && listener.down_kbps >= call_.audio_feed_kbps() &&
         speaker.up_kbps >= call_.audio_feed_kbps() / call_.truth.floors;
}

void Freshness::tick() {
  for (uint32_t floor = 0; floor < call_.truth.floors; ++floor) {
    if (call_.holders[floor] == kNoNode) continue;
    const Duration in_relays = time_in_relays(call_.holders[floor]);
    const Access& speaker = call_.members[call_.holders[floor]].access;
    for (NodeId node = 0; node < call_.nodes(); ++node) {
      if (can_be_on_time(speaker, call_.members[node].access, in_relays)) continue;
      nodes_[node].too_far_until[floor] = call_.now + kUntilNextLook;
    }
  }
}

}  // namespace lanternhall::check
