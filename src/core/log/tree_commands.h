#pragma once

#include "core/log/leadership.h"

namespace lanternhall::control {

// Carries out the tree's commands, which keep the host's role at the same member as the root.
// HostRole describes them. `settle` polls all of the log's parts.
class TreeCommands final : public HostRole {
 public:
  TreeCommands(Replica& replica, const Role& role, TransferRecord& transfers, Joiner& joiner,
               KeeperElection& keeper_election, ViewPublisher& view, Exit& exit,
               Leadership& leadership, Alarm& alarm, std::function<void()> settle)
      : replica_(replica),
        role_(role),
        transfers_(transfers),
        joiner_(joiner),
        keeper_election_(keeper_election),
        view_(view),
        exit_(exit),
        leadership_(leadership),
        alarm_(alarm),
        settle_(std::move(settle)) {}

  void follow_root(MemberId root, Duration silence_limit) override;
  void stay_apart(bool stays) override { replica_.tree.set_host_stays(stays); }
  void expect_root(MemberId backup) override { replica_.tree.expect_root(backup); }
  void note_term(Term term) override;
  void gate_kicks(KickGate may_kick) override { leadership_.gate_kicks(std::move(may_kick)); }
  void dismiss_for(Duration time) override { exit_.dismiss_for(time); }
  MemberId best_successor(const Preference& preference) const override;
  bool outclassed_by(MemberId member) const override;
  bool must_hand_over() const override;
  bool root_declines_to_host() const override;
  std::vector<size_t> label_domains(std::span<const Contact* const> members) const override;
  void prepare_transfer(MemberId to) override;
  bool transfer_prepared() const override;
  void record_crown(const TransferTicket& ticket, MemberId successor) override;
  void record_transfer(const TransferTicket& ticket) override;
  std::optional<Position> call_off_transfer(const TransferTicket& ticket) override;

  void write_owed_transfer();
  // Raises the revision if transfer_prepared() has changed, so that the tree looks at it again.
  void review_preparation();

 private:
  Replica& replica_;
  const Role& role_;
  TransferRecord& transfers_;
  Joiner& joiner_;
  KeeperElection& keeper_election_;
  ViewPublisher& view_;
  Exit& exit_;
  Leadership& leadership_;
  Alarm& alarm_;
  std::function<void()> settle_;
  bool was_prepared_ = false;
};

}  // namespace lanternhall::control
