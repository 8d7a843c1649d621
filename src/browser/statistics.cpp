#include "browser/statistics.h"

#include <utility>

namespace lanternhall::browser {
namespace {

using enum gateway::Statistic::Kind;

gateway::Statistic::Kind kind_of_gap(Duration length) {
  if (length > 30s) return kGapOver30s;
  if (length > 5s) return kGapOver5s;
  return length > 1s ? kGapOver1s : kShortGap;
}

}  // namespace

void Statistics::note(gateway::Statistic::Kind kind) {
  if (has_asked_.any() && unsent_.size() < gateway::Statistic::kMostAtOnce)
    unsent_.push_back({kind});
}

void Statistics::on_refused() {
  if (std::exchange(stage_, Stage::kRefused) < Stage::kJoined) note(kJoinRefused);
}

void Statistics::review(Time now, PeerState state, Servers& servers) {
  const bool is_cut_off = state == PeerState::kRecovering || state == PeerState::kDisconnected;
  if (stage_ < Stage::kJoined && state == PeerState::kConnected) {
    stage_ = Stage::kJoined;
    note(kJoined);
  } else if (stage_ == Stage::kJoining && is_cut_off) {
    stage_ = Stage::kFailedSoFar;
    note(kJoinFailed);
  } else if (stage_ == Stage::kJoined && is_cut_off) {
    gap_began_ = std::min(gap_began_, now);
  } else if (gap_began_ != kNever) {
    note(kind_of_gap(now - std::exchange(gap_began_, kNever)));
  }
  for (size_t server = 0; server < has_asked_.size() && !unsent_.empty(); ++server) {
    if (!has_asked_[server] || !servers.is_up(server)) continue;
    for (const gateway::Statistic& each : std::exchange(unsent_, {})) servers.send(server, each);
  }
}

}  // namespace lanternhall::browser
