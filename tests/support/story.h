#pragma once

#include <gmock/gmock.h>

#include <deque>
#include <string>

#include "sim/simulated_call.h"
#include "sim/transcript/transcript.h"
#include "support/diary.h"
#include "support/interference.h"
#include "support/leave_watch.h"

// A small call of production peers on virtual time, played by hand under the checker. Any violation
// fails the test, and a failed test prints the call's transcript. LANTERNHALL_TRACE=steps or
// LANTERNHALL_TRACE=packets prints it as it happens.
namespace lanternhall::story {

using scenario::Client;
using scenario::DiskFate;
using scenario::Impairment;
using scenario::LinkKind;
using scenario::NatKind;
using scenario::NatPorts;
using Names = std::vector<std::string>;

inline constexpr Duration kForever = 24h;

// Links that neither lose nor stall. Copy one and change it for anything else.
inline const LinkKind kFibre{.name = "fibre", .up_kbps = 1e5, .down_kbps = 3e5, .delay_ms = 2};
inline const LinkKind kCable{.name = "cable", .up_kbps = 15e3, .down_kbps = 1e5, .delay_ms = 5};
inline const LinkKind kPhone{.name = "phone", .up_kbps = 3e3, .down_kbps = 15e3, .delay_ms = 20};

struct Setting {
  uint64_t seed = 1;
  uint32_t floors = 1;
  double audio_kbps = 32;
  double video_kbps = 300;
  double fps = 30;
  double keyframe_ratio = 5;
  uint32_t packet_bytes = 1100;
  std::vector<double> layers_kbps;  // in place of that
  uint32_t cameras = 0;             // the first so many to arrive have one on all the time
  double rtt_same_region_ms = 10;   // of the backbone; each end's link adds its delay
  double rtt_cross_region_ms = 40;
  double fsync_ms = 5;
  bool told_region = true;
  CouncilPolicy council = kDefaultCouncilPolicy;
  uint32_t servers = 3;
  bool has_pages = false;
  bool turn = false;
  Names turn_regions{"home"};  // that then have a server
  bool first_invite = false;  // newcomers have the link that was published, whoever is kicked since
  bool founder_owns = true;   // otherwise the call's owner never comes, so anyone can be kicked
  // The servers are finalised at this release, so the call gets the latest rules once it has begun.
  // Otherwise it keeps those of 0.6.0, until finalise_servers().
  bool finalised = false;
};

// For a story about members' seats, or one that needs events acknowledged with every server down.
inline Setting seated_members(Setting setting = {}) {
  setting.council = CouncilPolicy::kMembers;
  return setting;
}

// For a story in which the founder is kicked.
inline Setting with_an_absent_owner(Setting setting = {}) {
  setting.founder_owns = false;
  return setting;
}

struct Person {
  std::string region = "home";
  LinkKind link = kCable;
  NatKind nat = NatKind::kNone;
  NatPorts ports = NatPorts::kScarce;  // so that a symmetric NAT keeps out a cone
  uint32_t max_children = 8;
  std::optional<uint32_t> claimed_kbps;  // the truth, if left out
  double drift_ppm = 0;
  Duration date_ahead{};
  Client client = Client::kProgram;  // any other needs Setting::has_pages
  bool relay_only = false;
  bool is_service = false;
};

struct Ticket {
  std::string who;
  RequestId id = 0;
};

enum class Answer : uint8_t { kNone, kAcked, kRefused, kUnknown };

class Story final : private sim::Tap {
 public:
  explicit Story(const Setting& setting = {});
  ~Story() override;

  // ---- Members. The first one creates the call, hosts it, moderates it and speaks.
  // Starts the peer and runs until it is connected.
  void join(const std::string& name, const Person& person = {});
  void join_all(const Names& names, const Person& person = {});
  // Only starts it.
  void arrive(const std::string& name, const Person& person = {});
  // Changes each later run's configuration, as to give it a grant.
  void outfit(std::function<void(PeerConfig&)> change) { call_.set_outfitter(std::move(change)); }
  // Moves the child there if it is elsewhere, and runs until the old slot has drained.
  void place(const std::string& child, const std::string& parent);
  void give_floor(const std::string& name, uint32_t floor = 0);

  // ---- Requests. An empty `to` means the best other member.
  Ticket submit(const std::string& who, const Request& request);
  Ticket move(const std::string& who, const std::string& to = {});
  Ticket transfer_host(const std::string& who, const std::string& to = {});
  Ticket chat(const std::string& who, const std::string& text);
  Ticket order(const std::string& who, RequestKind kind, const std::string& target);
  void leave(const std::string& name);
  // Any other input, as in `[](Peer& peer, Time now) { peer.prepare_to_sleep(now); }`.
  void tell(const std::string& name, const std::function<void(Peer&, Time)>& input);

  // ---- Faults. Only close_tab() lets time pass.
  void kill(const std::string& name, DiskFate disk = DiskFate::kIntact);
  // It says goodbye, and is killed 60 ms later, as a closing tab is.
  void close_tab(const std::string& name);
  void restart(const std::string& name);
  void pause(const std::string& name, Duration length = kForever);
  void wake(const std::string& name);
  void partition(const Names& names, Duration length = kForever, bool one_way = false,
                 bool keeps_servers = false);
  void impair(const Names& names, const Impairment& impairment, Duration length = kForever);
  void roam(const std::string& name, Duration silence);
  void set_disk_full(const std::string& name, bool full);
  void hang_disk(const std::string& name, Duration length = kForever);
  void set_rendezvous_up(bool up) { call_.set_rendezvous_up(up); }
  void set_server_up(size_t server, bool up, DiskFate disk = DiskFate::kIntact) {
    call_.set_server_up(server, up, disk);
  }
  void pause_servers(Duration length) { call_.pause_servers(length); }
  void finalise_servers() { call_.servers().finalise(); }
  // From each server's next start.
  void set_keeper_limits(const keeper::Limits& limits) { call_.servers().set_limits(limits); }
  keeper::ServerConfig& keeper_config(size_t server = 0) {
    return call_.servers().keeper_config(server);
  }
  void stop_busiest_turn() { cast().stop_turn(kForever); }
  // Ends every partition, impairment and rule.
  void heal();

  // As in `lose(tree::Grant{}).from("bo").to("cy").times(2)`. The checker is not told of rules, so
  // use partition() to cut a peer off for longer than a recovery may take.
  Rule& lose(Kind kind) { return rules_.emplace_back(Rule::Effect::kLose, kind, 0us); }
  Rule& delay(Kind kind, Duration by) {
    return rules_.emplace_back(Rule::Effect::kDelay, kind, by);
  }
  Rule& repeat(Kind kind, Duration after = 1ms) {
    return rules_.emplace_back(Rule::Effect::kRepeat, kind, after);
  }
  Rule& watch(Kind kind) { return rules_.emplace_back(Rule::Effect::kWatch, kind, 0us); }
  // Tells the checker whether rules leave this peer too little of the call to be held to hearing
  // it. The network does not change.
  void count_as_cut_off(const std::string& name, bool cut_off);
  // Acts once, as soon as the input that took this peer (or anyone, for "") to the step is over.
  // The test fails if the step never comes.
  void when(const std::string& who, Cue cue, std::function<void()> action);

  // ---- Time.
  Time now() const { return call_.now(); }
  void run_for(Duration length);
  // Runs while that peer is stopped as by a signal: its socket keeps what comes until it is full.
  void stop_for(const std::string& name, Duration length, Duration full_after);
  // False if `within` passed first.
  [[nodiscard]] bool run_until(const std::function<bool()>& done, Duration within = 10s);
  // Runs until the request is answered, or `within` has passed.
  Answer await(const Ticket& ticket, Duration within = 10s);
  // Runs until every running member is connected under one host, and has applied all that it has.
  [[nodiscard]] bool settle(Duration within = 10s);

  // ---- The call as it stands. An empty name means nobody.
  std::string host() const { return name(call_.observer().host()); }
  std::string parent(const std::string& of) const;
  Names voters() const;
  // Running, awake and not leaving.
  bool is_active(const std::string& name) const { return call_.cast()[node(name)].is_active(); }
  bool is_up(const std::string& name) const { return call_.cast()[node(name)].is_up(); }
  PeerState state(const std::string& of) const { return peer(of).state(); }
  PeerStats stats(const std::string& of) const { return peer(of).stats(); }
  Generation generation(const std::string& of) const { return stats(of).generation; }
  const Peer& peer(const std::string& name) const;
  // That a page holds or is making.
  size_t connections(const std::string& of) const;
  Answer answer(const Ticket& ticket) const;
  // As in "host ada*(bo*(di) cy*)", with a star on each voter.
  std::string tree() const { return transcript_.tree(); }

  // ---- What has happened.
  const Diary& diary(const std::string& of) const { return diaries_[node(of)]; }
  // The chat messages that it applied, each index once.
  Names chats(const std::string& of) const;
  // The rest look back only as far as the last mark().
  void mark() { marked_ = now(); }
  std::vector<Step> steps(const std::string& who, Cue cue) const;
  size_t count(const std::string& who, Cue cue) const { return steps(who, cue).size(); }
  // The media gap of a member that has not held the floor meanwhile.
  Duration gap(const std::string& of, uint8_t floor = 0) const;
  // Others' audio packets and video frames, captured over 400 ms ago, that it has not got.
  size_t missed(const std::string& of) const;

 private:
  struct Trigger {
    std::string who;
    Cue cue;
    std::function<void()> action;
  };

  void on_note(Time now, std::string_view line) override { transcript_.on_note(now, line); }
  void on_request(Time now, sim::NodeId node, const Request& request) override;
  void on_capture(Time now, const check::Stamp& stamp) override;
  void on_trace(Time now, sim::NodeId node, const Trace& step) override;
  void on_event(Time now, sim::NodeId node, const Event& event) override;
  void on_deliver(Time now, sim::NodeId node, const MediaPacket& packet) override;
  void on_send(Time now, scenario::Passage& passage, ByteView datagram, Cargo cargo) override;

  sim::NodeId node(const std::string& name) const;
  std::string name(sim::NodeId node) const;
  // The cast, brought up to the present.
  scenario::Cast& cast();
  bool is_settled() const;

  scenario::Scenario scenario_;
  scenario::CallPlan plan_;
  check::Results results_;
  Wiretap wiretap_;
  sim::SimulatedCall call_;
  std::string told_;
  sim::Transcript transcript_;

  std::deque<Rule> rules_;
  std::vector<Trigger> triggers_;
  std::deque<std::function<void()>> due_;
  std::vector<std::pair<sim::NodeId, scenario::TroubleId>> troubles_;
  scenario::TroubleId last_trouble_ = 0;

  Time marked_;
  std::deque<Diary> diaries_;
  std::vector<Step> steps_;
  std::vector<check::Stamp> captured_;
  LeaveWatch leaves_;
  std::map<sim::NodeId, MemberId> leavers_;
};

}  // namespace lanternhall::story
