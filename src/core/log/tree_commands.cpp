#include "core/log/tree_commands.h"

#include <utility>

namespace lanternhall::control {

void TreeCommands::follow_root(MemberId root, Duration silence_limit) {
  keeper_election_.turns().set_silence_limit(silence_limit);
  if (root == replica_.tree.root()) return;
  if (!role_.leader() && replica_.tree.root() == replica_.leader.id())
    leadership_.on_host_lost_root(root, silence_limit);
  if (root != replica_.id()) transfers_.on_other_root();
  replica_.tree.on_new_root(root);
  alarm_.no_later_than(replica_.now());
}

void TreeCommands::note_term(Term term) {
  joiner_.note_term(term);
  alarm_.no_later_than(replica_.now());
}

std::vector<size_t> TreeCommands::label_domains(std::span<const Contact* const> members) const {
  return role_.leader() ? role_.leader()->voter_changes().domains().label(members)
                        : std::vector<size_t>{};
}

MemberId TreeCommands::best_successor(const Preference& preference) const {
  return role_.leader() ? role_.leader()->voter_changes().best_successor(preference) : kNobody;
}

bool TreeCommands::outclassed_by(MemberId member) const {
  return role_.leader() && role_.leader()->voter_changes().outclassed_by(member);
}

bool TreeCommands::must_hand_over() const {
  return role_.leader() && role_.leader()->must_hand_over();
}

bool TreeCommands::root_declines_to_host() const {
  const Progress* root =
      role_.leader() ? role_.leader()->replication().find(replica_.tree.root()) : nullptr;
  return root && root->answered_through >= replica_.tree.root_since() &&
         (root->fitness != Fitness::kFit ||
          (root->is_tab && role_.leader()->voter_changes().needs_native_host())) &&
         !root->owes_transfer;
}

void TreeCommands::prepare_transfer(MemberId to) {
  if (role_.leader()) role_.leader()->prepare_transfer(to);
  settle_();
}

bool TreeCommands::transfer_prepared() const {
  return role_.leader() && role_.leader()->transfer_prepared();
}

void TreeCommands::review_preparation() {
  const bool prepared = transfer_prepared();
  if (std::exchange(was_prepared_, prepared) != prepared) replica_.revision.raise();
}

void TreeCommands::record_crown(const TransferTicket& ticket, MemberId successor) {
  if (!replica_.host.is_self() || role_.leader()->handing_over()) return;
  role_.leader()->record_transfer(TransferRecord::crowning(ticket, successor));
  view_.publish();
  alarm_.no_later_than(replica_.now());
}

void TreeCommands::record_transfer(const TransferTicket& ticket) {
  if (replica_.host.is_self()) {
    role_.leader()->record_transfer(transfers_.record_of(ticket));
  } else {
    transfers_.owe(ticket);
  }
  view_.publish();
  alarm_.no_later_than(replica_.now());
}

std::optional<Position> TreeCommands::call_off_transfer(const TransferTicket& ticket) {
  if (!replica_.host.is_self() || role_.leader()->handing_over()) return std::nullopt;
  role_.leader()->record_transfer(TransferRecord::calling_off(ticket));
  view_.publish();
  alarm_.no_later_than(replica_.now());
  return replica_.store.last();
}

void TreeCommands::write_owed_transfer() {
  if (!role_.leader() || !role_.leader()->replication().established()) return;
  if (const std::optional<Entry> record = transfers_.take_owed())
    role_.leader()->record_transfer(*record);
}

}  // namespace lanternhall::control
