// The part of ControlLog that acts on what the keeper says, and reopens a call that the keeper has
// lost.

#include "core/log/control_log.h"
#include "core/log/replica/access_list.h"

namespace lanternhall {

using namespace control;

void ControlLog::on_keeper_datagram(const Address& from, ByteView datagram) {
  if (stopped()) return;
  replica_.keeper.on_datagram(from, datagram);
  settle();
}

void ControlLog::on_keeper_reconnected(const Address& server) {
  if (stopped() || !replica_.keeper.client()) return;
  replica_.keeper.client()->on_reconnected(server);
  settle();
}

void ControlLog::follow_keeper() {
  if (replica_.context.config.creates_call)
    tell_creator_of(leader()->replication().keeper().view());
  const bool is_kept = replica_.store.is_kept();
  const keeper::Client& client = leader()->replication().keeper();
  if (client.view().status == keeper::AccessStatus::kRemoved) return stop(Verdict::kCallRemoved);
  if (client.view().status == keeper::AccessStatus::kSuspended)
    return stop(Verdict::kCallSuspended);
  // A meeting that is under way among members goes on without the servers.
  if (client.refusal() == keeper::Refusal::kNeedsToken && leader()->replication().members().empty())
    return stop(Verdict::kNeedsToken);
  const Term newest =
      std::max(leader()->term(), leader()->replication().keeper().view().newest.term);
  switch (leader()->replication().keeper_seat().wish()) {
    case KeeperSeat::Wish::kNone:
      return;
    case KeeperSeat::Wish::kStepDown:
      return step_down();
    case KeeperSeat::Wish::kStandAgain:
      // The members may already have replaced this host, and a needless ballot would unseat their
      // new one.
      if (!is_kept && !leader()->is_confirmed_by_council()) return;
      step_down();
      if (!is_kept) return election_.stand(newest + 1);
      return keeper_election_.stand_now();
  }
}

void ControlLog::tell_creator_of(const keeper::View& view) {
  Driver& driver = replica_.context.driver;
  if (view.chat_days > 0 && !std::exchange(told_of_expiry_, true)) {
    driver.warn("this server erases each line of chat after " + std::to_string(view.chat_days) +
                (view.chat_days == 1 ? " day" : " days"));
  }
  if (view.other_keeper && view.servers == 1 && !std::exchange(told_of_lone_servers_, true)) {
    driver.warn(
        "these rendezvous servers are separate keepers, so only one of them stores this call's "
        "events, which wait while it is down. To survive that, their operator must give all three "
        "the same --key-file and --servers");
  }
}

Holdup ControlLog::holdup() const {
  if (!leader()) return keeper_election_.holdup();
  const keeper::Client& client = leader()->replication().keeper();
  if (!replica_.store.seating().counts_keeper() || client.in_touch()) return {};
  return {why_unanswered(client.view())};
}

bool ControlLog::needs_reopening() const {
  const keeper::Client* client = replica_.keeper.client();
  if (!leader() && client && client->view().may_take_back) return true;
  if (keeper_election_.is_catching_up() || fetcher_.hopeless()) return false;
  switch (holdup().obstacle) {
    case Obstacle::kKeeperForgot:
    case Obstacle::kOtherKeeper:
    case Obstacle::kUsurped:
    case Obstacle::kLostKick:
    case Obstacle::kReopeningWaits:
      return true;
    // The last meeting's voters could not hand their seats to a keeper that has lost the call.
    case Obstacle::kVotersAbsent:
      return client && !replica_.store.imported() &&
             (may_be_reopened(client->view()) || hears_only_others(client->view()));
    default:
      return false;
  }
}

std::vector<std::string> ControlLog::reopening_waits_for() const {
  Holdup found = holdup();
  if (found.obstacle != Obstacle::kReopeningWaits) return {};
  return std::move(found.absent);
}

void ControlLog::reopen(const Request& request) {
  const bool is_forced = request.target == kForce;
  const auto refuse = [&](std::string_view why) {
    replica_.context.driver.notify(Refused{request.id, std::string(why)});
  };
  if (!is_forced && !request.target.empty())
    return refuse("`reopen` falls on everyone, and takes nothing but `force`");
  // Without a log, only the keeper's can show who moderates.
  if (replica_.store.last() > 0 && !moderates(replica_.id(), replica_.whole_ledger()))
    return refuse(explain(Verdict::kNotModerator));
  // A forced reopening may be asked for while an ordinary one waits, but no more than that.
  if (reopen_requests_.size() > (is_forced ? 1 : 0))
    return refuse("the call is being reopened already");
  if (replica_.host.age() < kIdlePatience)
    return refuse("the call has a host, and needs no reopening");
  if (leader()) step_down();
  reopen_requests_.push_back(request.id);
  keeper_election_.reopen_if_lost(is_forced);
}

bool ControlLog::handle(const Contact& from, const Canvass& canvass) {
  Holdings holdings = fetch_server_.answer(from.id, canvass);
  holdings.stamp = canvass.stamp;
  holdings.is_meeting = keeper_election_.knows_no_other_host();
  replica_.post.send(from.id, holdings);
  return true;
}

Gathering* ControlLog::gathering() {
  return leader() ? leader()->replication().gathering() : keeper_election_.reopening().gathering();
}

bool ControlLog::handle(const Contact& from, const Holdings& holdings) {
  if (Gathering* gathering = this->gathering()) gathering->on_holdings(from.id, holdings);
  return true;
}

bool ControlLog::handle(const Contact& from, const Salvage& salvage) {
  Gathering* gathering = this->gathering();
  if (!gathering || !gathering->answers().contains(from.id)) return true;
  if (!well_formed(salvage.entries, 0, gathering->answers().at(from.id).end.term)) return false;
  gathering->on_salvage(from.id, salvage);
  return true;
}

void ControlLog::answer_reopening() {
  Driver& driver = replica_.context.driver;
  const std::string failure = keeper_election_.reopening().take_failure();
  if (reopen_requests_.empty() || (!hosting() && (leader() || keeper_election_.is_reopening())))
    return;
  const std::vector<RequestId> requests = std::exchange(reopen_requests_, {});
  if (!hosting()) {
    const std::string why =
        failure.empty() ? "another member hosts it, or is reopening it" : failure;
    for (const RequestId request : requests)
      driver.notify(Refused{request, "the call was not seen to reopen: " + why});
    return;
  }
  driver.warn(
      "the call was reopened with every event up to index " +
      std::to_string(index_before_history_) +
      " that those present or the rendezvous hold. It may lack later ones that were acknowledged, "
      "and members who hold those are told so");
  for (const RequestId request : requests) driver.notify(Acked{.request = request});
}

}  // namespace lanternhall
