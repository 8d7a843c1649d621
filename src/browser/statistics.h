#pragma once

#include <bitset>

#include "browser/servers.h"
#include "core/boundary/events.h"

namespace lanternhall::browser {

// Tells a server that has asked for it how this page's join went, and how long each gap in its
// meeting lasted. Each report is one byte, which names no member and no call.
class Statistics {
 public:
  void on_welcome(size_t server, const gateway::Welcome& welcome) {
    has_asked_[server] = welcome.wants_statistics;
  }
  void on_refused();
  // After each input. It sends what waits, if such a server is connected.
  void review(Time now, PeerState state, Servers& servers);

 private:
  enum class Stage : uint8_t { kJoining, kFailedSoFar, kJoined, kRefused };

  void note(gateway::Statistic::Kind kind);

  std::bitset<gateway::kMostServers> has_asked_;
  Stage stage_ = Stage::kJoining;
  Time gap_began_ = kNever;
  std::vector<gateway::Statistic> unsent_;
};

}  // namespace lanternhall::browser
