// The part of ControlLog that follows the keeper's word, and reopens a call that it has lost.

#include "core/log/control_log.h"

namespace lanternhall {

using namespace control;

void ControlLog::on_keeper_datagram(const Address& from, ByteView datagram) {
  if (stopped()) return;
  replica_.keeper.on_datagram(from, datagram);
  settle();
}

void ControlLog::follow_keeper() {
  if (replica_.context.config.creates_call)
    tell_creator_of(leader()->replication().keeper().view());
  const bool is_kept = replica_.store.is_kept();
  const keeper::Client& client = leader()->replication().keeper();
  if (client.view().standing == keeper::Standing::kRemoved)
    return stop(Standing::kRefused, explain(Verdict::kCallRemoved), false);
  // A meeting that is under way among members goes on without the servers.
  if (client.refusal() == keeper::Refusal::kNeedsToken && leader()->replication().members().empty())
    return stop(Standing::kRefused, explain(Verdict::kNeedsToken), false);
  const Term newest =
      std::max(leader()->term(), leader()->replication().keeper().view().newest.term);
  switch (leader()->replication().keeper_seat().wish()) {
    case KeeperSeat::Wish::kNone:
      return;
    case KeeperSeat::Wish::kStepDown:
      return step_down();
    case KeeperSeat::Wish::kStandAgain:
      // Members may have replaced it, and a needless ballot would unseat their host.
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

bool ControlLog::needs_reopening() const {
  const std::string why = awaited();
  const keeper::Client* client = replica_.keeper.client();
  // The last meeting's voters could not hand their seats to such a keeper.
  if (client && why.ends_with(kMayReopenWithoutVoters) && !replica_.store.imported())
    return may_be_reopened(client->view()) || hears_only_others(client->view());
  return why == kKeeperForgot || why == kKeeperReplaced || why == kUsurped ||
         (!leader() && client && client->view().may_take_back);
}

bool ControlLog::has_room_for_chat() const {
  return leader() ? !leader()->replication().keeper().view().full : follower_.takes_chat();
}

void ControlLog::reopen(RequestId request) {
  const auto refuse = [&](std::string_view why) {
    replica_.context.driver.notify(Refused{request, std::string(why)});
  };
  if (replica_.store.last() == 0)
    return refuse("only a member who holds the call's events can reopen it");
  const Account* own = replica_.whole_ledger().account(replica_.id());
  if (!own || !own->member.appointed()) return refuse(explain(Verdict::kNotModerator));
  if (reopening_) return refuse("the call is being reopened already");
  if (replica_.host.age() < kIdlePatience)
    return refuse("the call has a host, and needs no reopening");
  if (leader()) step_down();
  reopening_ = request;
  keeper_election_.reopen_if_lost();
}

bool ControlLog::handle(const Contact& from, const Canvass& canvass) {
  keeper_election_.on_canvass(from.id, canvass);
  if (canvass.of != kNobody) return true;
  Holdings holdings = fetch_server_.answer(from.id, canvass);
  holdings.stamp = canvass.stamp;
  holdings.term = replica_.store.term();
  holdings.is_meeting = keeper_election_.knows_no_other_host();
  replica_.post.send(from.id, holdings);
  return true;
}

Gathering* ControlLog::gathering() {
  return leader() ? leader()->replication().gathering() : keeper_election_.gathering();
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
  const std::string failure = keeper_election_.take_reopening_failure();
  if (!reopening_ || (!hosting() && (leader() || keeper_election_.is_reopening()))) return;
  const RequestId request = *std::exchange(reopening_, std::nullopt);
  if (!hosting()) {
    return driver.notify(Refused{
        request, "the call was not seen to reopen: " +
                     (failure.empty() ? "another member hosts it, or is reopening it" : failure)});
  }
  driver.warn(
      "the call was reopened with every event up to index " +
      std::to_string(index_before_history_) +
      " that those present or the rendezvous hold. It may lack later ones that were acknowledged, "
      "and members who hold those are told so");
  driver.notify(Acked{.request = request});
}

// For a leader.
std::string ControlLog::awaited_of_keeper() const {
  if (!replica_.store.seating().counts_keeper()) return {};
  const KeeperSeat& seat = leader()->replication().keeper_seat();
  if (seat.client().in_touch()) return {};
  const keeper::View& view = seat.client().view();
  return std::string(view.other_keeper ? kKeeperReplaced : why_silent(view));
}

}  // namespace lanternhall
