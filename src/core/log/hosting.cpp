// The part of ControlLog that takes, keeps and gives up the host's role.

#include "core/log/control_log.h"

namespace lanternhall {

using namespace control;

void ControlLog::lead(Mandate mandate) {
  mandate.boundary = boundary_.decide(mandate.is_meeting);
  if (guests().reception == Reception::kWaiting) guests_.on_welcomed();  // the door has been opened
  reporter_.report_history();
  index_before_history_ = replica_.ledger().last_index();
  role_.become(Role::Leading{std::make_unique<Leader>(replica_, mandate, may_kick_)});
}

std::string ControlLog::awaited() const {
  if (keeper_election_.is_catching_up())
    return "this peer is still reading the events that it missed, and joins when it has them";
  if (fetcher_.hopeless()) {
    return "nobody in the call still has the events that this state folder has missed, so it waits "
           "for a member who has. To join without them, leave, delete state.db* from it, keep the "
           "identity, and wait 30 s";
  }
  // The keeper learns that a visitor was admitted only when its join is stored, so its refusal
  // until then is not reported.
  if (guests().reception == Reception::kAdmitted && keeper_election_.is_kept_at_door()) return {};
  const Holdup found = holdup();
  if (found.obstacle == Obstacle::kKeeperIsSilent && replica_.attendance.is_vouched_for() &&
      !may_send()) {
    return "the rendezvous, which stores this call's events, does not answer. This peer only "
           "listens meanwhile: it has restarted, and cannot rule out that it was muted";
  }
  return explain(found);
}

std::string ControlLog::why_no_host() const {
  if (leader() && leader()->replication().lacks_disks()) {
    return "events wait, because too many of the members who store them have a full or hung disk";
  }
  if (std::string why = awaited(); !why.empty()) return why;
  if (!leader() && replica_.leader.is_heard()) {
    if (replica_.store.is_kept()) {
      return "the host is heard, but the rendezvous does not store its events, or they do not get "
             "here";
    }
    return "the host is heard, but it cannot acknowledge events or they do not get here";
  }
  if (replica_.has_seat(replica_.id())) return "a majority of the call's voters cannot be reached";
  return "the call has no host that this peer can reach";
}

void ControlLog::follow_root(MemberId root, Duration silence_limit) {
  keeper_election_.turns().set_silence_limit(silence_limit);
  if (root == replica_.tree.root()) return;
  if (!leader() && replica_.tree.root() == replica_.leader.id()) {
    replica_.store.is_kept() ? keeper_election_.turns().on_host_lost_root(root, silence_limit)
                             : election_.on_host_lost_root(silence_limit);
  }
  if (root != replica_.id()) transfers_.on_other_root();
  replica_.tree.on_new_root(root);
  alarm_.no_later_than(replica_.now());
}

std::vector<size_t> ControlLog::label_domains(std::span<const Contact* const> members) const {
  return leader() ? leader()->voter_changes().domains().label(members) : std::vector<size_t>{};
}

bool ControlLog::handle(const Contact& from, const Distances& distances) {
  if (leader()) leader()->voter_changes().domains().on_distances(from.id, distances);
  return true;
}

bool ControlLog::handle(const Contact& from, const Suspicion& suspicion) {
  if (leader()) return true;
  // A suspicion without a term only asks for support at the keeper. One with a term may come from a
  // later council than the one in this log.
  suspicion.term == 0 ? keeper_election_.turns().on_suspicion(from, suspicion)
                      : election_.on_suspicion(from, suspicion);
  return true;
}

bool ControlLog::handle(const Contact& from, const Ballot& ballot) {
  adopt_term(ballot.term);
  election_.on_ballot(from, ballot);
  return true;
}

bool ControlLog::handle(const Contact& from, const Vote& vote) {
  adopt_term(vote.term);
  election_.on_vote(from, vote);
  return true;
}

MemberId ControlLog::best_successor(const Preference& preference) const {
  return leader() ? leader()->voter_changes().best_successor(preference) : kNobody;
}

bool ControlLog::outclassed_by(MemberId member) const {
  return leader() && leader()->voter_changes().outclassed_by(member);
}

bool ControlLog::must_hand_over() const { return leader() && leader()->must_hand_over(); }

void ControlLog::prepare_transfer(MemberId to) {
  if (leader()) leader()->prepare_transfer(to);
  settle();
}

bool ControlLog::transfer_prepared() const { return leader() && leader()->transfer_prepared(); }

void ControlLog::record_crown(const TransferTicket& ticket, MemberId successor) {
  if (!hosting() || leader()->handing_over()) return;
  leader()->record_transfer(TransferRecord::crowning(ticket, successor));
  publish();
  alarm_.no_later_than(replica_.now());
}

void ControlLog::record_transfer(const TransferTicket& ticket) {
  if (hosting()) {
    leader()->record_transfer(transfers_.record_of(ticket));
  } else {
    transfers_.owe(ticket);
  }
  publish();
  alarm_.no_later_than(replica_.now());
}

std::optional<Position> ControlLog::call_off_transfer(const TransferTicket& ticket) {
  if (!hosting() || leader()->handing_over()) return std::nullopt;
  leader()->record_transfer(TransferRecord::calling_off(ticket));
  publish();
  alarm_.no_later_than(replica_.now());
  return replica_.store.last();
}

void ControlLog::write_owed_transfer() {
  if (!leader() || !leader()->replication().established()) return;
  if (const std::optional<Entry> record = transfers_.take_owed())
    leader()->record_transfer(*record);
}

bool ControlLog::root_declines_to_host() const {
  const Progress* root = leader() ? leader()->replication().find(replica_.tree.root()) : nullptr;
  return root && root->answered_through >= replica_.tree.root_since() &&
         (root->fitness != Fitness::kFit ||
          (root->is_tab && leader()->voter_changes().needs_native_host())) &&
         !root->owes_transfer;
}

void ControlLog::adopt_term(Term term) {
  if (term <= replica_.store.term()) return;
  if (leader()) step_down();
  replica_.store.set_vote(term, kNobody);
  replica_.leader.forget();
}

void ControlLog::step_down() {
  leader()->on_stepping_down();
  role_.become(Role::Following{});
}

}  // namespace lanternhall
