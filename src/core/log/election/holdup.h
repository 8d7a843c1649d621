#pragma once

#include <string>
#include <vector>

#include "core/boundary/reason.h"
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
  kUsurped,   // the log has forked, and someone whom this branch kicked is in the other
  kLostKick,  // the log has forked, and the other branch lacks a kick that the owner knows of
  kBanned,
  kVotersAbsent,
  kReopeningWaits,
};

// An obstacle, with the members that it waits for.
struct Holdup {
  Obstacle obstacle = Obstacle::kNone;
  std::vector<std::string> absent;
  // Those absent members who cannot answer because their kicks wait.
  std::vector<std::string> being_kicked;
};

// Why no quorum of the call's own keeper answers.
Obstacle why_unanswered(const keeper::View& view);
// Describes the holdup to a user. Returns an empty reason for Obstacle::kNone.
Reason explain(const Holdup& holdup);

}  // namespace lanternhall::control
