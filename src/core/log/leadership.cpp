#include "core/log/leadership.h"

#include <utility>

namespace lanternhall::control {

void Leadership::start() {
  role_.become(Role::Following{});
  LogStore& store = replica_.store;

  const PeerConfig& config = replica_.context.config;
  if (!config.creates_call || store.last() > 0) return;
  store.set_vote(store.term() + 1, replica_.id());
  // This entry binds the folder to the call, so that a later run creates it if this one cannot.
  Entry first{.kind = EntryKind::kCouncil,
              .seating = {.council = with({}, kKeepersSeat), .policy = config.council}};
  if (config.deed != DeedId::kNone) {
    first.rules = rules_of(Release{});  // earlier rules' snapshots have no room for it
    first.deed = {config.owner.value_or(replica_.transport.self().key), replica_.id()};
    first.call = record_of(config);
  }
  store.append(store.term(), encode(first));
  store.hurry();
}

bool Leadership::handle(const Contact& from, const Append& append) {
  if (!well_formed(append.entries, append.previous.term, append.term)) return false;
  // A host of another term compares the two logs only when it admits this run, so its entries must
  // wait until then.
  if (const auto end = keeper_election_.forks().unchecked_end();
      end && append.incarnation == 0 && end->tag != tag_of(append.term, from.boot)) {
    return knocks_.handle(from, Directions{append.term, from.id});
  }
  role_.adopt_term(append.term);
  if (append.term < replica_.store.term()) {
    follower_.rebuff(from.id);
    return true;
  }
  if (role_.leader()) return false;
  election_.on_leader_heard();
  follower_.on_append({from.id, from.boot}, append);
  const Duration age = append.majority_age + from.round_trip + from.lateness;
  if (append.begun) replica_.freshness.on_host_word(append.commit, replica_.now() - age);
  if (follower_.take_divergence()) {
    if (!keeper_election_.forks().appeal(Verdict::kForked)) exit_.stop(Verdict::kForked);
  } else if (append.take_over && append.previous == replica_.store.end() &&
             replica_.attendance.fitness() < Fitness::kLeaving) {
    replica_.store.is_kept() ? keeper_election_.stand_now() : election_.stand(append.term + 1);
  }
  return true;
}

bool Leadership::handle(const Contact& from, const AppendReply& reply) {
  role_.adopt_term(reply.term);
  event_push_.note_commit(from.id, reply.commit);
  if (role_.leader() && reply.term == role_.leader()->term()) role_.leader()->on_reply(from, reply);
  return true;
}

bool Leadership::handle(const Contact& from, const Suspicion& suspicion) {
  if (role_.leader()) return true;
  // A suspicion without a term only asks for support at the keeper. One with a term may come from a
  // later council than the one in this log.
  suspicion.term == 0 ? keeper_election_.turns().on_suspicion(from, suspicion)
                      : election_.on_suspicion(from, suspicion);
  return true;
}

bool Leadership::handle(const Contact& from, const Ballot& ballot) {
  role_.adopt_term(ballot.term);
  election_.on_ballot(from, ballot);
  return true;
}

bool Leadership::handle(const Contact& from, const Vote& vote) {
  role_.adopt_term(vote.term);
  election_.on_vote(from, vote);
  return true;
}

bool Leadership::handle(const Contact& from, const Distances& distances) {
  if (role_.leader()) role_.leader()->voter_changes().domains().on_distances(from.id, distances);
  return true;
}

void Leadership::on_host_lost_root(MemberId root, Duration silence_limit) {
  replica_.store.is_kept() ? keeper_election_.turns().on_host_lost_root(root, silence_limit)
                           : election_.on_host_lost_root(silence_limit);
}

bool Leadership::objects_to(const RunId& candidate, uint32_t supporters) {
  if (guests_.table().shuns(replica_.id()) || is_being_kicked()) return false;
  if (role_.leader()) return role_.leader()->objects_to(candidate, supporters);
  return replica_.store.is_kept() || keeper_election_.is_about_to_win();
}

// Members that hold an unsaved kick of this peer may be ignoring it, and then only another host can
// store that kick.
bool Leadership::is_being_kicked() const {
  return outbox_.waiting_orders().kicks(replica_.id()) && !outbox_.unsaved_orders().all().empty();
}

// If a member whom the others ignore became the host, it would drop them all, and their kick of it
// would be lost. So it stands only once the keeper has been answering for long enough to elect any
// of them.
bool Leadership::leaves_hosting_to_others() {
  if (!guests_.table().shuns(replica_.id())) {
    may_stand_at_.reset();
    return false;
  }
  if (!may_stand_at_) {
    if (role_.leader()) role_.step_down();
    replica_.keeper.close();  // with any ballot
  }
  keeper::Client& client = replica_.keeper.open();
  client.stay_connected(true);
  if (!may_stand_at_ || !client.in_touch()) may_stand_at_ = replica_.now() + kHostIsGoneAfter;
  if (replica_.now() >= *may_stand_at_) return false;
  alarm_.no_later_than(*may_stand_at_);
  return true;
}

void Leadership::poll_elections() {
  if (role_.is_stopped()) return;
  if (leaves_hosting_to_others()) return keeper_election_.give_up_reading();
  if (role_.leader()) return;
  boundary_.review();
  if (std::optional<Mandate> mandate =
          election_.poll(alarm_, keeper_election_.members().lets_folders_vote())) {
    keeper_election_.on_elected_by_members();
    return lead(*mandate);
  }
  keeper_election_.members().want_vote_for(election_.wants_keeper_for());
  if (fetcher_.stuck() && replica_.attendance.has_attended())
    keeper_election_.catch_up(fetcher_.has_asked_everyone());
  if (replica_.freshness.is_in_doubt() && replica_.freshness.is_behind_keeper() &&
      !replica_.leader.is_heard())
    keeper_election_.catch_up();
  const KeeperElection::Outcome outcome = keeper_election_.poll(alarm_);
  if (const auto* vote = std::get_if<KeepersVote>(&outcome))
    election_.on_keepers_vote(vote->term, vote->as_of);
  if (const auto* mandate = std::get_if<Mandate>(&outcome)) lead(*mandate);
  if (const auto* verdict = std::get_if<Verdict>(&outcome)) exit_.stop(*verdict);
}

void Leadership::lead(Mandate mandate) {
  mandate.boundary =
      boundary_.decide(mandate.is_meeting, outbox_.unsaved_orders().holds_any_that_lasts());
  if (guests_.table().reception == Reception::kWaiting)
    guests_.on_welcomed();  // the door has been opened
  reporter_.report_history();
  reopen_requests_.mark_end_of_history();
  role_.become(Role::Leading{std::make_unique<Leader>(replica_, mandate, may_kick_)});
}

void Leadership::follow_keeper() {
  if (replica_.context.config.creates_call)
    tell_creator_of(role_.leader()->replication().keeper().view());
  const bool is_kept = replica_.store.is_kept();
  const keeper::Client& client = role_.leader()->replication().keeper();
  if (client.view().status == keeper::AccessStatus::kRemoved)
    return exit_.stop(Verdict::kCallRemoved);
  if (client.view().status == keeper::AccessStatus::kSuspended)
    return exit_.stop(Verdict::kCallSuspended);
  // A meeting that is under way among members goes on without the servers.
  if (client.refusal() == keeper::Refusal::kNeedsToken &&
      role_.leader()->replication().members().empty())
    return exit_.stop(Verdict::kNeedsToken);
  const Term newest =
      std::max(role_.leader()->term(), role_.leader()->replication().keeper().view().newest.term);
  switch (role_.leader()->replication().keeper_seat().wish()) {
    case KeeperSeat::Wish::kNone:
      return;
    case KeeperSeat::Wish::kStepDown:
      return role_.step_down();
    case KeeperSeat::Wish::kStandAgain:
      // The members may already have replaced this host, and a needless ballot would unseat their
      // new one.
      if (!is_kept && !role_.leader()->is_confirmed_by_council()) return;
      role_.step_down();
      if (!is_kept) return election_.stand(newest + 1);
      return keeper_election_.stand_now();
  }
}

void Leadership::tell_creator_of(const keeper::View& view) {
  Driver& driver = replica_.context.driver;
  if (view.chat_days > 0 && !std::exchange(told_of_expiry_, true)) {
    driver.warn(plainly("this server erases each line of chat after " +
                        std::to_string(view.chat_days) + (view.chat_days == 1 ? " day" : " days")));
  }
  if (view.other_keeper && view.servers == 1 && !std::exchange(told_of_lone_servers_, true)) {
    driver.warn(
        "these rendezvous servers are separate keepers, so only one of them stores this call's "
        "events, which wait while it is down. To survive that, their operator must give all three "
        "the same --key-file and --servers");
  }
}

void Leadership::poll_leader() {
  if (exit_.is_signing_off()) role_.leader()->hand_over_now();
  if (role_.leader()->poll(alarm_) && !replica_.transport.budget().deaf) return;
  role_.step_down();
  alarm_.no_later_than(replica_.now());
}

}  // namespace lanternhall::control
