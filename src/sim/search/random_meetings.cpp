#include "sim/search/random_meetings.h"

#include <fmt/format.h>

#include <algorithm>

#include "sim/search/random_outage.h"

namespace lanternhall::sim {
namespace {

using enum RequestKind;

constexpr int kEpisodesInACall = 3;

class Episodes : private Committee {
 public:
  Episodes(SimulatedCall& call, uint64_t seed) : Committee(call), call_(call), random_(seed) {}

  std::optional<std::string> play(check::Results& results) {
    constexpr std::array kEpisodes{std::pair("end", &Episodes::end_for_all),
                                   std::pair("leave", &Episodes::leave_together),
                                   std::pair("vanish", &Episodes::vanish_together),
                                   std::pair("find_nobody", &Episodes::find_nobody),
                                   std::pair("long_cut", &Episodes::write_in_a_long_cut),
                                   std::pair("oversleep", &Episodes::sleep_through_the_end),
                                   std::pair("shut_lids", &Episodes::shut_all_lids),
                                   std::pair("offline", &Episodes::meet_offline),
                                   std::pair("power_cut", &Episodes::cut_the_power),
                                   std::pair("outage", &Episodes::sit_through_an_outage),
                                   std::pair("outage", &Episodes::sit_through_an_outage),
                                   std::pair("take_back", &Episodes::take_something_back)};
    run_for(6s);
    for (int round = 0; round < kEpisodesInACall && !flaw(); ++round) {
      do_business();
      const auto& [name, episode] = kEpisodes[random_.below(kEpisodes.size())];
      ++results.paths[fmt::format("meetings.{}", name)];
      before_ = meetings();
      standing_ = orders();
      (this->*episode)();
    }
    return flaw();
  }

 private:
  NodeId stranger(bool is_invited = true) {
    return add_stranger(call_.plan().draw_member(cast().size()), is_invited);
  }
  NodeId one_of(const Nodes& nodes) { return nodes[random_.below(nodes.size())]; }
  Nodes guests() const {
    Nodes nodes = members();
    std::erase(nodes, kChair);
    return nodes;
  }
  void pass(Duration least, Duration most) { run_for(random_.between(least, most)); }
  void perhaps_restart_servers() {
    if (!random_.chance(0.4)) return;
    call_.set_rendezvous_up(false);
    call_.set_rendezvous_up(true);
  }
  void see_off(const Nodes& nodes) {
    for (const NodeId node : nodes) {
      cast().leave(node);
      await_exit(node);
    }
  }
  void must(const Ticket& order) {
    expect(await(order) == Answer::kAcked, "an order is refused", order.first);
  }

  void do_business() {
    run_for(4s);
    std::vector<Ticket> requests{chat(one_of(members()))};
    const auto perhaps = [&](double chance, RequestKind kind, auto target) {
      if (random_.chance(chance)) requests.push_back(ask(kChair, kind, target));
    };
    perhaps(0.2, kPromote, one_of(guests()));
    perhaps(0.6, kMute, one_of(guests()));
    perhaps(0.3, kWhoMayChat, "moderators");
    perhaps(0.15, kDeleteChat, "");
    perhaps(0.1, kReplaceInvite, "");
    requests.push_back(ask(one_of(members()), kRaiseHand));
    requests.push_back(ask(one_of(members()), kRecording, "on"));
    requests.push_back(chat(kChair));
    for (const Ticket& request : requests) await(request);
    run_for(3s);
  }

  enum class Orders : uint8_t { kEnd, kStand };
  void expect_next_meeting(Orders fate) {
    gather();
    expect(meetings() > before_, "a meeting outlasts its end");
    expect(meetings() <= before_ + 1, "a live meeting is split");
    if (fate == Orders::kEnd) expect(orders().empty(), "an order outlives its meeting");
    if (fate == Orders::kStand) expect(orders() == standing_, "an order is lost");
  }
  void expect_same_meeting(const std::vector<std::string>& standing, bool may_split = false) {
    gather();
    expect(may_split || meetings() == before_, "a live meeting is split");
    expect(orders() == standing, "an order is lost");
  }

  void end_for_all() {
    const Nodes present = members();
    const NodeId absent = random_.chance(0.7) ? one_of(guests()) : kNoNode;
    const bool sleeps = absent != kNoNode && random_.chance(0.5);
    if (absent != kNoNode) sleeps ? cast().pause(absent, 1h) : cast().kill(absent);
    pass({}, 2s);
    const Ticket end = ask(kChair, kEnd);
    chat(one_of(guests()));
    must(end);
    pass({}, random_.chance(0.5) ? 3s : 45s);
    stranger();
    pass({}, 5s);
    if (sleeps) cast().resume(absent);
    for (const NodeId node : present) await_exit(node);
    expect_next_meeting(Orders::kEnd);
  }

  void leave_together() {
    const Duration apart = random_.chance(0.5) ? 1ms : 200ms;
    for (const NodeId node : members()) {
      chat(node);
      cast().leave(node);
      pass({}, apart);
    }
    see_off(members());
    stranger();
    expect_next_meeting(Orders::kEnd);
  }

  void vanish_together() {
    for (const NodeId node : members()) cast().kill(node);
    pass({}, 35s);
    perhaps_restart_servers();
    const bool is_for_hours = random_.chance(0.15);
    run_for(is_for_hours ? 6h + 10s : 35s);
    perhaps_restart_servers();
    stranger();
    pass({}, 3s);
    expect_next_meeting(is_for_hours ? Orders::kEnd : Orders::kStand);
  }

  // A stranger comes just after all have gone unseen. The checker sees to it that he reads nothing.
  void find_nobody() {
    const bool is_in_outage = random_.chance(0.5);
    if (is_in_outage) call_.set_rendezvous_up(false);
    for (const NodeId node : members()) cast().kill(node);
    pass({}, 5s);
    if (is_in_outage) call_.set_rendezvous_up(true);
    stranger();
    pass(8s, 12s);
    stranger();
    expect_same_meeting(standing_, true);
  }

  // A guest is cut off, and the others leave. Nothing that she writes may reach the next meeting.
  void write_in_a_long_cut() {
    const NodeId guest = one_of(guests());
    const Duration length = random_.between(55s, 65s);
    const Time ends = call_.now() + length;
    cut_off({guest}, length);
    const Ticket early = chat(guest);
    run_for(35s);
    const Ticket late = chat(guest);
    expect(switched_off_at(guest) > call_.now() - 10s, "a device stays on", guest);
    Nodes others = members();
    std::erase(others, guest);
    see_off(others);
    stranger();
    run_for(std::max(ends - call_.now(), {}));
    expect_next_meeting(Orders::kStand);
    for (const Ticket& line : {early, late})
      expect(answer(line) == Answer::kRefused, "a request outlives its meeting", guest);
  }

  void sleep_through_the_end() {
    cut_off({kChair}, 4s);
    const std::array stale{ask(kChair, kDeleteChat), ask(kChair, kEnd), chat(kChair)};
    run_for(3s);
    cast().pause(kChair, 1h);
    run_for(40s);
    see_off(guests());
    if (random_.chance(0.7)) stranger();
    pass({}, 5s);
    const Time woke_at = call_.now();
    cast().resume(kChair);
    expect_next_meeting(Orders::kStand);
    expect(switched_off_at(kChair) >= woke_at, "a device stays on");
    for (const Ticket& request : stale)
      expect(answer(request) == Answer::kRefused, "a request outlives its meeting");
  }

  void shut_all_lids() {
    const Nodes sleepers = members();
    const Time began = call_.now();
    if (random_.chance(0.3)) {
      call_.set_rendezvous_up(false);
      reload({one_of(sleepers)});
    }
    const Duration spread = random_.chance(0.5) ? 100ms : 4s;
    for (const NodeId node : sleepers) {
      const Duration length = 40s + random_.between({}, spread);
      cast().pause(node, length);
      cut_off({node}, length + random_.between({}, spread));
    }
    call_.set_rendezvous_up(true);
    pass(36s, 48s);
    stranger();
    expect_next_meeting(Orders::kStand);
    for (const NodeId node : sleepers)
      expect(switched_off_at(node) > began, "a device stays on", node);
  }

  // An outsider who reaches the servers long before the members cannot tell them from the dead.
  void meet_offline() {
    const Duration length = random_.between(32s, 50s);
    const bool is_servers_outage = random_.chance(0.5);
    cut_off(members(), length);
    const Time ends = call_.now() + length;
    pass(is_servers_outage ? 1s : 31s, is_servers_outage ? 20s : length);
    const NodeId outsider = stranger();
    if (is_servers_outage) cut_off({outsider}, ends - call_.now() - random_.between({}, 3s));
    run_for(ends - call_.now());
    expect_same_meeting(standing_, !is_servers_outage);
  }

  void cut_the_power() {
    for (const NodeId node : members()) cast().kill(node);
    call_.set_rendezvous_up(false);
    pass({}, 15s);
    call_.set_rendezvous_up(true);
    expect_same_meeting(standing_);
  }

  void sit_through_an_outage() {
    const StandingOrders standing = play_outage(call_, *this, random_);
    if (standing.are_all) return expect_same_meeting(standing.names);
    gather();
    expect(std::ranges::includes(orders(), standing.names), "an order is lost");
    expect(meetings() == before_, "a live meeting is split");
  }

  // A moderator whom the chair has promoted unseen deletes a line or replaces the invite. The first
  // to come to the empty call then has only the keeper to go by, or a member who has slept.
  void take_something_back() {
    cut_off({kChair}, 1500ms);
    const NodeId deputy = stranger();
    run_until([&] { return cast()[deputy].was_member; }, 10s);
    must(ask(kChair, kPromote, deputy));
    Nodes others = members();
    std::erase(others, deputy);
    const NodeId absent = one_of(others);
    see_off({absent});
    must(chat(deputy));
    run_for(2s);
    const NodeId sleeper = random_.chance(0.5) ? one_of(others) : absent;
    cast().pause(sleeper, 1h);
    const bool deletes = call_.observer().is_kept_by_servers() && random_.chance(0.6);
    must(ask(deputy, deletes ? kDeleteChat : kReplaceInvite));
    run_for(sleeper == absent ? 2s : 40s);
    others = members();
    std::erase(others, sleeper);
    see_off(others);
    if (!deletes) {
      const NodeId outsider = stranger(false);
      run_for(4s);
      cast().kill(outsider);
    }
    if (deletes) cast().start(absent);
    pass({}, 1s);
    cast().resume(sleeper);
    run_for(2s);
    expect_next_meeting(sleeper == absent ? Orders::kEnd : Orders::kStand);
  }

  SimulatedCall& call_;
  Random random_;
  size_t before_ = 0;                  // meetings, as the episode began
  std::vector<std::string> standing_;  // orders, likewise
};

}  // namespace

std::string meetings_scenario(uint64_t seed, std::optional<CouncilPolicy> council,
                              Clients clients) {
  Random random(seed);
  const CouncilPolicy drawn =
      random.chance(0.3) ? CouncilPolicy::kMembers : CouncilPolicy::kServers;
  const int servers = random.chance(0.5) ? 1 : 3;
  return small_call_scenario(random.next() >> 1, council.value_or(drawn), servers, clients);
}

std::string small_call_scenario(uint64_t seed, CouncilPolicy council, int servers,
                                Clients clients) {
  return fmt::format(R"(name = "drawn"
council = "{}"
servers = {}
seed = {}
warm_up_s = 4
duration_s = 600
rtt_cross_region_ms = [20, 120]
regions = [{{name = "east", weight = 1}}, {{name = "west", weight = 1}}]
links = [{{name = "cable", weight = 7, up_kbps = 15000, down_kbps = 100000, delay_ms = 5}},
         {{name = "phone", weight = 3, up_kbps = 3000, down_kbps = 15000, delay_ms = 20}}]

[[calls]]
name = "drawn"
count = 1
size = [2, 5]
video_kbps = 0
chat_per_min = 0
orders_per_min = 0
pages = {}
)",
                     word_for(council), servers, seed, clients == Clients::kWithPages ? 0.6 : 0);
}

std::optional<std::string> play_meetings(SimulatedCall& call, uint64_t seed,
                                         check::Results& paths) {
  return Episodes(call, seed).play(paths);
}

}  // namespace lanternhall::sim
