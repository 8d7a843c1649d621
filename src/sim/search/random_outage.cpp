#include "sim/search/random_outage.h"

#include <algorithm>
#include <set>

namespace lanternhall::sim {
namespace {

using enum RequestKind;
using Nodes = Committee::Nodes;

constexpr NodeId kChair = Committee::kChair;

// The chair and one guest hear each other throughout, while the rest come and go.
class Outage {
 public:
  Outage(SimulatedCall& call, Committee& people, Random& random)
      : call_(call), people_(people), random_(random), standing_(people.orders()) {}

  StandingOrders play() {
    restless_ = guests();
    std::erase(restless_, one_of(restless_));
    call_.set_rendezvous_up(false);
    if (random_.chance(0.3) && programs() == people_.members()) people_.reload(programs());
    for (const Time ends = call_.now() + random_.between(10s, 70s); call_.now() < ends;) {
      people_.run_for(random_.between({}, 9s));
      restless_.empty() || random_.chance(0.5) ? give_an_order() : disturb(one_of(restless_));
    }
    const bool is_examined = can_do_without_servers() && random_.chance(0.7);
    const bool chair_goes = is_examined && random_.chance(0.3);
    if (is_examined) examine(chair_goes);
    if (random_.chance(0.3) && kicked_.empty() && unbanned_.empty() && !has_kicked_before())
      people_.add_stranger(call_.plan().draw_member(cast().size()));
    call_.set_rendezvous_up(true);
    for (const NodeId node : restless_) cast().resume(node);
    // The mutes of its last run hold for some seconds more, so the others may be silent.
    if (chair_goes) {
      cast().start(kChair);
      people_.run_until([this] { return cast()[kChair].has_connected; }, 20s);
      call_.director().floors().give(0, kChair);
    }
    // A run that has restarted meanwhile is not the one that is kicked, and may be listed again.
    if (!unbanned_.empty()) people_.run_for(40s);
    for (const NodeId node : unbanned_) cast().leave(node);
    kicked_.merge(unbanned_);
    for (const NodeId node : kicked_) std::erase(standing_, cast().name(node));
    std::ranges::sort(standing_);
    std::erase_if(standing_,
                  [&](const std::string& name) { return chair_goes && ordered_.contains(name); });
    return {standing_, !chair_goes};
  }

 private:
  scenario::Cast& cast() { return people_.cast(); }
  NodeId one_of(const Nodes& nodes) { return nodes[random_.below(nodes.size())]; }
  Nodes guests() const {
    Nodes nodes = people_.members();
    std::erase(nodes, kChair);
    return nodes;
  }
  bool has_kicked_before() {
    for (NodeId node = 0; node < cast().size(); ++node) {
      if (cast()[node].kicked) return true;
    }
    return false;
  }
  // A page needs a server to open a connection.
  Nodes programs() {
    Nodes nodes = people_.members();
    std::erase_if(nodes, [this](NodeId node) {
      return cast()[node].plan.client != scenario::Client::kProgram;
    });
    return nodes;
  }
  // Voters spread nothing that is unsaved.
  bool can_do_without_servers() {
    return call_.observer().is_kept_by_servers() && programs() == people_.members();
  }

  void give_an_order() {
    const NodeId guest = one_of(guests());
    if (unbanned_.contains(guest)) return;
    if (kicked_.contains(guest)) return lift_kick(guest);
    const std::string name(cast().name(guest));
    const std::array kinds{kMute, kMute, kUnmute, kMuteMicrophone, kKick, kChat, kRaiseHand};
    const RequestKind kind = kinds[random_.below(kinds.size())];
    if (kind == kKick && std::erase(restless_, guest) == 0) return;
    if (kind == kKick) {
      kicked_.insert(guest);
      cast().resume(guest);
    }
    for (uint64_t more = kind == kMute && random_.chance(0.1) ? 12 : 0; more > 0; --more)
      people_.ask(kChair, more % 2 == 0 ? kMute : kUnmute, guest);
    kind == kChat        ? people_.chat(guest)
    : kind == kRaiseHand ? people_.ask(guest, kind)
                         : people_.ask(kChair, kind, guest);
    if (kind != kMute && kind != kUnmute) return;
    ordered_.insert(name);
    std::erase(standing_, name);
    if (kind == kMute) standing_.push_back(name);
  }

  void lift_kick(NodeId guest) {
    if (!call_.observer().is_kept_by_servers()) return;
    people_.ask(kChair, kUnban, guest);
    unbanned_.insert(kicked_.extract(guest));
  }

  void disturb(NodeId guest) {
    const uint64_t kind = random_.below(5);
    if (!cast()[guest].is_up()) return cast().start(guest);
    // Nobody can tell one who goes with the servers from one who still reaches them.
    has_one_vanished_ |= call_.now() < began_ + 5s;
    if (kind == 0) return cast().leave(guest);
    if (kind == 1) return cast().pause(guest, random_.between(1s, 40s));
    cast().kill(guest);
    if (kind == 2) return;
    people_.run_for(random_.between({}, 3s));
    cast().start(guest);
  }

  void examine(bool chair_goes) {
    for (const NodeId node : restless_) cast().resume(node);
    people_.run_for(8s);
    if (chair_goes) random_.chance(0.5) ? cast().kill(kChair) : cast().leave(kChair);
    people_.run_for(4s);
    if (chair_goes && random_.chance(0.5)) cast().start(kChair);
    people_.run_for(12s);
    Nodes present = people_.members();
    std::erase_if(present, [this](NodeId node) { return !cast()[node].is_active(); });
    // Or the turns of several who are muted would add up to one long silence.
    const NodeId talker = call_.director().floors().holder(0);
    for (const NodeId speaker : present) {
      examine_turn(speaker, present);
      call_.director().floors().give(0, talker);
      people_.run_for(1s);
    }
  }

  // A stored mute stays until its unmute is stored too.
  bool is_muted(NodeId node) {
    const std::string name(cast().name(node));
    return std::ranges::count(stored_, name) > 0 || std::ranges::count(standing_, name) > 0;
  }
  uint64_t packets_at(NodeId node) const {
    return call_.machine(node).peer()->stats().counters.packets_delivered;
  }

  // One who has restarted must allow for whoever is missing having muted it.
  bool can_rule_out_orders(NodeId speaker, const Nodes& present) {
    return cast()[speaker].has_connected ||
           (!has_one_vanished_ && kicked_.empty() && present == people_.members());
  }

  void examine_turn(NodeId speaker, const Nodes& present) {
    const bool may_chat = speaker == kChair || std::ranges::count(standing_, "a limit") == 0;
    if (may_chat) people_.chat(speaker);
    call_.director().floors().give(0, speaker);
    people_.run_for(1500ms);
    std::map<NodeId, uint64_t> before;
    for (const NodeId node : present) before[node] = packets_at(node);
    people_.run_for(1s);
    const bool has_floor = call_.director().floors().holder(0) == speaker;
    for (const NodeId node : present) {
      if (node == speaker || (kicked_.contains(node) && kicked_.contains(speaker))) continue;
      const bool hears = has_floor && packets_at(node) > before[node];
      const bool reads = may_chat && people_.has_seen_last_line(node);
      if (kicked_.contains(node) || kicked_.contains(speaker)) {
        people_.expect(!hears && !reads, "a waiting kick is not obeyed", node);
        continue;
      }
      people_.expect(reads || !may_chat, "is not shown an unsaved line", node);
      if (is_muted(speaker)) {
        people_.expect(!hears, "a waiting mute is not obeyed", node);
      } else if (has_floor && can_rule_out_orders(speaker, present)) {
        people_.expect(hears, "does not hear another in an outage", node);
      }
    }
  }

  SimulatedCall& call_;
  Committee& people_;
  Random& random_;
  Time began_ = call_.now();
  std::vector<std::string> standing_;
  std::vector<std::string> stored_ = standing_;
  std::set<std::string> ordered_;  // muted or unmuted in this outage
  Nodes restless_;
  std::set<NodeId> kicked_;  // or about to be
  std::set<NodeId> unbanned_;
  bool has_one_vanished_ = false;
};

}  // namespace

StandingOrders play_outage(SimulatedCall& call, Committee& people, Random& random) {
  return Outage(call, people, random).play();
}

}  // namespace lanternhall::sim
