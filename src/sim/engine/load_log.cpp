#include "sim/engine/load_log.h"

#include <fmt/format.h>

#include <set>

namespace lanternhall::sim {
namespace {

using check::NodeId;
using scenario::Direction;

// The 6 s that a rule waits, and what led up to them.
constexpr size_t kSecondsKept = 8;
// A pacer keeps a link from filling, and drops the rest itself.
constexpr double kFullShare = 0.75;
constexpr double kHeldUpShare = 0.2;
constexpr int kLastingSeconds = 2;
constexpr Duration kLongDelay = 200ms;

}  // namespace

// Of the seconds in which one direction of a link was full.
struct LoadLog::Tally {
  int seconds = 0;
  double held_up = 0;  // summed shares
  double used = 0;
  uint32_t kbps = 0;
  std::set<std::string_view> causes;
};

void LoadLog::sample(Time now, NodeId nodes) {
  if (seconds_.size() > kSecondsKept) seconds_.pop_front();
  std::vector<Sample>& samples = seconds_.emplace_back();
  for (NodeId node = 0; node < nodes; ++node) {
    const scenario::AccessLink& link = network_.link(node);
    check::Access access = network_.access(node);
    access.waits = link.waits(now);
    samples.push_back({{link.load(Direction::kUp), link.load(Direction::kDown)},
                       access,
                       !link.kind().trace_up && access.up_kbps + 1 < link.kind().up_kbps,
                       observer_.relays_for_others(node)});
  }
}

LoadLog::Tally LoadLog::tally(NodeId node, Direction direction) const {
  const bool up = direction == Direction::kUp;
  Tally tally;
  for (size_t second = 1; second < seconds_.size(); ++second) {
    if (node >= seconds_[second - 1].size()) continue;
    const Sample& sample = seconds_[second][node];
    const scenario::Load& from = seconds_[second - 1][node].loads[static_cast<size_t>(direction)];
    const scenario::Load& to = sample.loads[static_cast<size_t>(direction)];
    if (to.datagrams <= from.datagrams || to.bytes < from.bytes || to.held_up < from.held_up) {
      continue;  // idle, or it has roamed to another link
    }
    const check::Access& access = sample.access;
    const uint32_t kbps = std::max(up ? access.up_kbps : access.down_kbps, 1U);
    const double used = static_cast<double>(to.bytes - from.bytes) * 8 / to_ms(kInterval) / kbps;
    const double held_up = static_cast<double>(to.held_up - from.held_up) /
                           static_cast<double>(to.datagrams - from.datagrams);
    if (used < kFullShare && held_up < kHeldUpShare) continue;
    ++tally.seconds;
    tally.used += used;
    tally.held_up += held_up;
    tally.kbps = kbps;
    if (up && sample.capped) tally.causes.insert("capped");
    if (up && access.burst_kb > 0) tally.causes.insert("bucket");
    if (sample.relays) tally.causes.insert("relays for others");
    if (access.household != 0) tally.causes.insert("housemates");
    if ((up ? access.waits.up : access.waits.down) > 0ms) tally.causes.insert("bulk or trace");
  }
  return tally;
}

std::string LoadLog::troubles() const {
  bool relays = false;
  Duration delay{};
  for (const std::vector<Sample>& samples : seconds_) {
    for (const Sample& sample : samples) {
      relays |= sample.relays;
      delay = std::max(delay, sample.access.delay);
    }
  }
  std::string words = relays ? "; some paths are relayed" : "";
  if (delay >= kLongDelay) words += fmt::format("; delays of up to {:.0f} ms", to_ms(delay));
  return words;
}

Strain LoadLog::strain() const {
  Tally worst;
  std::string link;
  const size_t nodes = seconds_.empty() ? 0 : seconds_.back().size();
  for (NodeId node = 0; node < nodes; ++node) {
    for (const Direction direction : {Direction::kUp, Direction::kDown}) {
      Tally one = tally(node, direction);
      if (one.seconds + one.held_up <= worst.seconds + worst.held_up) continue;
      worst = std::move(one);
      link = fmt::format("{}'s {}link", observer_.name_of(node),
                         direction == Direction::kUp ? "up" : "down");
    }
  }
  if (worst.seconds < kLastingSeconds) return {false, "no link was full" + troubles()};
  std::string causes;
  for (const std::string_view cause : worst.causes) causes += fmt::format(", {}", cause);
  return {true,
          fmt::format("{} ({} kbit/s{}) was full for {} s: offered {:.0f}%, held up {:.0f}%{}",
                      link, worst.kbps, causes, worst.seconds, 100 * worst.used / worst.seconds,
                      100 * worst.held_up / worst.seconds, troubles())};
}

}  // namespace lanternhall::sim
