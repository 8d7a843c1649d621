#include "check/rules/uplink_rules.h"

#include <utility>

namespace lanternhall::check {
namespace {

constexpr Duration kLongestExcess = 3s;
// Nothing tells a peer that its uplink has fallen, until a datagram is held up, or it sends more
// than fits into this long.
constexpr Duration kShowsOver = 1s;
// A full uplink sends each picture in fits and starts.
constexpr Duration kStillSent = 1s;
// Its encoder may halve it, and a relay may keep 60% of that.
constexpr double kLeastOfALayer = 0.3;

}  // namespace

void UplinkRules::on_forwarded(NodeId node, NodeId child, const Sighting& packet) {
  if (packet.kind != MediaKind::kVideo || packet.floor == kNoFloor || call_.shares_lan(node, child))
    return;
  for (Picture& picture : nodes_[node].pictures) {
    if (picture.child != child || picture.floor != packet.floor) continue;
    picture.sent_at = call_.now;
    return;
  }
  nodes_[node].pictures.push_back({child, packet.floor, call_.now});
}

void UplinkRules::on_relayed(NodeId node, NodeId receiver, const Sighting& packet) {
  if (!call_.shares_lan(node, receiver)) nodes_[node].relayed.push_back({call_.now, packet.bytes});
}

void UplinkRules::on_offered(NodeId node, uint64_t total_bytes, uint64_t held_up) {
  NodeState& state = nodes_[node];
  std::deque<Offered>& offered = state.since_fall;
  const uint32_t up_kbps = call_.members[node].access.up_kbps;
  const bool fell = up_kbps < std::exchange(state.up_kbps, up_kbps);
  const bool shows = std::exchange(state.held_up, held_up) != held_up;
  if (offered.empty() && (!fell || state.over_since != kNever)) return;
  offered.push_back({call_.now, total_bytes, !offered.empty() && (shows || offered.back().showed)});
  while (call_.now - offered.front().at > kShowsOver) offered.pop_front();
  // After a roam the total is another link's, and the difference wraps.
  const auto bits = static_cast<double>(total_bytes - offered.front().total_bytes) * 8;
  if (offered.front().showed || bits > up_kbps * to_ms(kShowsOver)) offered.clear();
}

double UplinkRules::relayed_kbps(NodeId node) const {
  double bytes = 0;
  for (const Relayed& packet : nodes_[node].relayed) bytes += packet.bytes;
  return bytes * 8 / to_ms(kStillSent);
}

bool UplinkRules::has_anyone_to_watch(NodeId child) const {
  return std::ranges::any_of(call_.holders,
                             [&](NodeId holder) { return holder != child && holder != kNoNode; });
}

double UplinkRules::own_kbps(NodeId node, Time sent_since) const {
  const auto is_sent = [&](const Picture& picture) {
    return picture.sent_at >= sent_since && slots_.holds_slot(node, picture.child);
  };
  const std::vector<Picture>& all = nodes_[node].pictures;
  auto pictures = std::ranges::count_if(all, is_sent);
  // A slot for video is booked for one picture at least, even if its child gets none, unless the
  // only picture is the child's own.
  if (pictures > 0) {
    for (const NodeId child : slots_.video_children(node, sent_since)) {
      const auto gets = [&](const Picture& picture) {
        return picture.child == child && is_sent(picture);
      };
      if (call_.shares_lan(node, child) || !has_anyone_to_watch(child)) continue;
      if (std::ranges::none_of(all, gets)) ++pictures;
    }
  }
  return relayed_kbps(node) + slots_.booked_beyond_lan(node) * call_.audio_feed_kbps() +
         pictures * call_.truth.video_kbps * (call_.truth.layered ? kLeastOfALayer : 1);
}

double UplinkRules::shared_kbps(NodeId node, Time sent_since) const {
  double kbps = own_kbps(node, sent_since);
  if (call_.members[node].access.household == 0) return kbps;
  for (NodeId other = 0; other < call_.nodes(); ++other) {
    if (other != node && call_.shares_lan(node, other) && call_.members[other].awake()) {
      kbps += own_kbps(other, sent_since);
    }
  }
  return kbps;
}

void UplinkRules::tick() {
  const Time now = call_.now;
  const double elapsed_s = to_seconds(now - std::exchange(weighed_at_, now));
  for (NodeId node = 0; node < call_.nodes(); ++node) {
    const Member& member = call_.members[node];
    NodeState& state = nodes_[node];
    std::erase_if(state.pictures,
                  [&](const Picture& picture) { return now - picture.sent_at > kStillSent; });
    while (!state.relayed.empty() && now - state.relayed.front().at >= kStillSent)
      state.relayed.pop_front();
    if (!member.local) continue;
    const double excess_kbps = shared_kbps(node, now - kStillSent) - member.access.up_kbps;
    const double bucket_kb = member.access.burst_kb;
    state.spent_kb = std::clamp(state.spent_kb + excess_kbps / 8 * elapsed_s, 0.0, bucket_kb);
    // Somebody has to take the first child, whatever its uplink.
    const bool over = member.awake() && (slots_.booked(node) > 1 || !state.relayed.empty()) &&
                      excess_kbps > 0 && state.spent_kb >= bucket_kb;
    state.over_since = over ? std::min(state.over_since, now) : kNever;
    if (!state.since_fall.empty()) state.over_since = std::max(state.over_since, now - kShowsOver);
    state.counted &= over;
    if (!over || now - state.over_since <= kLongestExcess || state.counted) continue;
    const double kbps = shared_kbps(node, state.over_since + kLongestExcess);
    if (kbps <= member.access.up_kbps) continue;
    state.counted = true;
    call_.violated(
        Violation::kOverbooked, node,
        "has for 3 s kept {} children and relayed {:.0f} kbit/s: {:.0f} in all, of a true {}",
        slots_.booked(node), relayed_kbps(node), kbps, member.access.up_kbps);
  }
}

}  // namespace lanternhall::check
