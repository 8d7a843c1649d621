#pragma once

#include "core/log/election/keeper_election.h"
#include "core/log/host_role.h"
#include "core/log/view_publisher.h"

namespace lanternhall::control {

// Works out why this peer has no host, from what the other parts know. It changes nothing.
class Diagnosis final : public HostTrouble {
 public:
  Diagnosis(const Replica& replica, const Role& role, const KeeperElection& keeper_election,
            const Fetcher& fetcher, const GuestList& guests, const ViewPublisher& view)
      : replica_(replica),
        role_(role),
        keeper_election_(keeper_election),
        fetcher_(fetcher),
        guests_(guests),
        view_(view) {}

  Holdup holdup() const;
  Reason why_no_host() const override;
  Reason awaited() const override;
  bool needs_reopening() const override;
  std::vector<std::string> reopening_waits_for() const override;

 private:
  const Replica& replica_;
  const Role& role_;
  const KeeperElection& keeper_election_;
  const Fetcher& fetcher_;
  const GuestList& guests_;
  const ViewPublisher& view_;
};

}  // namespace lanternhall::control
