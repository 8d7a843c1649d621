#pragma once

#include <string>
#include <vector>

#include "core/keeper/client/client.h"

namespace lanternhall::control {

// What keeps a peer from getting a host through the keeper.
enum class Obstacle : uint8_t {
  kNone,
  kHostObjects,
  kShutOut,
  kDoor,
  kKeeperIsSilent,
  kKeeperIsNewer,
  kKeeperIsOlder,
  kKeeperForgot,
  kOtherKeeper,
  kUnreadable,
  kFull,
  kNeedsToken,
  kForked,
  kUsurped,   // a fork in whose other branch someone takes part whom this one has kicked
  kLostKick,  // a fork whose other branch lacks a kick that the call's owner knows of
  kBanned,
  kVotersAbsent,
  kReopeningWaits,
};

// An obstacle, with the members that it waits for.
struct Holdup {
  Obstacle obstacle = Obstacle::kNone;
  std::vector<std::string> absent;
  std::vector<std::string> being_kicked;  // those of them who cannot answer, since their kicks wait
};

// Why no quorum of the call's own keeper answers.
Obstacle why_unanswered(const keeper::View& view);
// In words for a user. Empty for Obstacle::kNone.
std::string explain(const Holdup& holdup);

}  // namespace lanternhall::control
