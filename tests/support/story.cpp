#include "support/story.h"

#include <algorithm>
#include <cstdlib>
#include <map>

#include "sim/engine/model_carrier.h"
#include "sim/transcript/names.h"

namespace lanternhall::story {
namespace {

using sim::kNoNode;
using sim::NodeId;

constexpr Duration kOnTime = 400ms;
constexpr Duration kDrained = 700ms;
constexpr Duration kPoll = 10ms;

CouncilPolicy council_of(const Setting& setting) {
  const char* wanted = std::getenv("LANTERNHALL_COUNCIL");
  const bool seats_members = wanted && wanted == word_for(CouncilPolicy::kMembers);
  return seats_members ? CouncilPolicy::kMembers : setting.council;
}

scenario::Scenario scenario_of(const Setting& setting) {
  std::vector<scenario::Region> regions;
  for (const std::string& name : setting.turn ? setting.turn_regions : Names{})
    regions.push_back({name});
  return {.name = "story",
          .seed = setting.seed,
          .warm_up_s = 0,
          .duration_s = to_seconds(1h),
          .rtt_same_region_ms = {setting.rtt_same_region_ms, setting.rtt_same_region_ms},
          .rtt_cross_region_ms = {setting.rtt_cross_region_ms, setting.rtt_cross_region_ms},
          .fsync_ms = {setting.fsync_ms, setting.fsync_ms},
          // Stories of members' seats on slow disks are about those members' disks.
          .server_fsync_ms = council_of(setting) == CouncilPolicy::kMembers
                                 ? std::optional(scenario::Range{5, 5})
                                 : std::nullopt,
          .told = {.region = setting.told_region},
          .council = council_of(setting),
          .servers = setting.servers,
          .turn = setting.turn,
          .turn_regions = static_cast<uint32_t>(regions.size()),
          .regions = regions,
          .groups = {{.size = {1. * setting.cameras, 1. * setting.cameras},
                      .speakers = setting.floors,
                      .audio_kbps = setting.audio_kbps,
                      .video_kbps = setting.video_kbps,
                      .fps = setting.fps,
                      .packet_bytes = setting.packet_bytes,
                      .keyframe_ratio = setting.keyframe_ratio,
                      .cameras = {1. * setting.cameras, 1. * setting.cameras},
                      .newcomers_have_cameras = false,
                      .layers_kbps = setting.layers_kbps,
                      .pages = setting.has_pages ? 1. : 0.,
                      .max_children = kMaxMembers,
                      .first_invite = setting.first_invite}}};
}

std::string_view live_trace() {
  const char* wanted = std::getenv("LANTERNHALL_TRACE");
  return wanted ? wanted : "";
}

}  // namespace

Story::Story(const Setting& setting)
    : scenario_(scenario_of(setting)),
      plan_(scenario_, {}),
      call_(plan_, results_, wiretap_),
      transcript_(call_, {}, live_trace() == "packets", [this](std::string_view line) {
        if (live_trace().empty()) {
          told_.append(line) += '\n';
        } else {
          fmt::print(stderr, "{}\n", line);
        }
      }) {
  call_.set_tap(this);
  if (setting.founder_owns) call_.let_founder_own();
  if (setting.finalised || std::getenv("LANTERNHALL_FINALISED")) finalise_servers();
}

Story::~Story() {
  leaves_.finish(now());
  call_.finish();
  for (size_t kind = 0; kind < results_.violations.size(); ++kind) {
    for (const check::Example& example : results_.violations[kind].examples) {
      ADD_FAILURE() << check::kViolationNames[kind] << " at " << to_seconds(Duration{example.at_us})
                    << " s: " << example.reason;
    }
  }
  for (const std::string& fault : call_.faults()) ADD_FAILURE() << fault;
  for (const Trigger& trigger : triggers_) {
    ADD_FAILURE() << "never happened: " << trigger.who << " " << sim::name_of(trigger.cue.kind);
  }
  if (testing::Test::HasFailure()) std::cout << told_ << "ends: " << tree() << '\n';
}

NodeId Story::node(const std::string& name) const {
  const NodeId found = call_.cast().named(name);
  if (found == kNoNode) throw std::invalid_argument(fmt::format("nobody is named {:?}", name));
  return found;
}

std::string Story::name(NodeId node) const {
  return node < call_.cast().size() ? std::string(call_.cast().name(node)) : "";
}

scenario::Cast& Story::cast() {
  call_.director().run(now());
  return call_.director().cast();
}

void Story::arrive(const std::string& name, const Person& person) {
  std::vector<scenario::Region>& regions = scenario_.regions;
  const size_t region =
      std::ranges::find(regions, person.region, &scenario::Region::name) - regions.begin();
  if (region == regions.size()) regions.push_back({person.region});
  // Housemates are those who draw one kind of link.
  const bool moves_in = person.link.household.low > 1 && !scenario_.links.empty() &&
                        scenario_.links.back().name == person.link.name;
  if (!moves_in) scenario_.links.push_back(person.link);
  if (person.nat != NatKind::kNone) scenario_.links.back().nat = person.nat;
  scenario_.links.back().nat_ports = person.ports;
  diaries_.emplace_back();
  const NodeId newcomer = cast().add(
      {.name = name,
       .region = region,
       .link = scenario_.links.size() - 1,
       .claimed_kbps = person.claimed_kbps.value_or(static_cast<uint32_t>(person.link.up_kbps)),
       .max_children = person.max_children,
       .drift_ppm = person.drift_ppm,
       .date_ahead = person.date_ahead,
       .household = static_cast<uint32_t>(person.link.household.low),
       .client = person.client,
       .relay_only = person.relay_only,
       .is_service = person.is_service});
  cast().start(newcomer);
}

size_t Story::connections(const std::string& of) const {
  return call_.machine(node(of)).page()->connections();
}

void Story::join(const std::string& name, const Person& person) {
  arrive(name, person);
  EXPECT_TRUE(run_until([&] { return state(name) == PeerState::kConnected; }))
      << name << " did not join";
}

void Story::join_all(const Names& names, const Person& person) {
  for (const std::string& name : names) join(name, person);
}

void Story::place(const std::string& child, const std::string& parent) {
  // Even if it is there already, since only a move keeps it from following advice to go elsewhere.
  await(move(child, parent));
  run_for(kDrained);
  EXPECT_EQ(this->parent(child), parent) << "could not place " << child;
}

void Story::give_floor(const std::string& name, uint32_t floor) {
  cast();
  call_.director().floors().give(floor, node(name));
}

Ticket Story::submit(const std::string& who, const Request& request) {
  return {who, cast().submit(node(who), request)};
}

Ticket Story::move(const std::string& who, const std::string& to) {
  return order(who, RequestKind::kMove, to);
}

Ticket Story::transfer_host(const std::string& who, const std::string& to) {
  return order(who, RequestKind::kTransferHost, to);
}

Ticket Story::chat(const std::string& who, const std::string& text) {
  return submit(who, {.text = text});
}

Ticket Story::order(const std::string& who, RequestKind kind, const std::string& target) {
  return submit(who, {.kind = kind, .target = target});
}

void Story::tell(const std::string& name, const std::function<void(Peer&, Time)>& input) {
  call_.machine(node(name)).feed(input);
}

void Story::leave(const std::string& name) {
  if (is_active(name)) leaves_.on_told(now(), leavers_[node(name)] = peer(name).id());
  cast().leave(node(name));
}

void Story::kill(const std::string& name, DiskFate disk) {
  leaves_.on_ended(now(), leavers_[node(name)]);
  cast().kill(node(name), disk);
}

void Story::close_tab(const std::string& name) {
  tell(name, [](Peer& peer, Time now) { peer.announce_closing(now); });
  call_.observer().leaving(now(), node(name));
  run_for(60ms);
  kill(name);
}

void Story::restart(const std::string& name) { cast().start(node(name)); }
void Story::pause(const std::string& name, Duration length) { cast().pause(node(name), length); }
void Story::wake(const std::string& name) { cast().resume(node(name)); }

void Story::stop_for(const std::string& name, Duration length, Duration full_after) {
  pause(name);
  const Time began = now();
  for (; now() < began + full_after; run_for(scenario::kLidCloses / 2)) {
    call_.set_paused(node(name), true);  // before its lid would close
  }
  run_for(began + length - now());
  wake(name);
}

void Story::partition(const Names& names, Duration length, bool one_way, bool keeps_servers) {
  ++last_trouble_;
  scenario::Cast& all = cast();
  for (const std::string& name : names) {
    all.partition(node(name), last_trouble_, one_way, length, keeps_servers);
    troubles_.emplace_back(node(name), last_trouble_);
  }
}

void Story::impair(const Names& names, const Impairment& impairment, Duration length) {
  const scenario::TroubleId trouble = scenario::derive(scenario_.seed, {++last_trouble_});
  for (const std::string& name : names) {
    cast().impair(node(name), trouble, impairment, length);
    troubles_.emplace_back(node(name), trouble);
  }
}

void Story::roam(const std::string& name, Duration silence) {
  cast().roam(node(name), ++last_trouble_, silence);
}

void Story::set_disk_full(const std::string& name, bool full) {
  call_.machine(node(name)).disk().set_full(full);
}

void Story::hang_disk(const std::string& name, Duration length) {
  call_.machine(node(name)).disk().hang_until(now() + length);
}

void Story::heal() {
  transcript_.on_note(now(), "everything heals");
  for (Rule& rule : rules_) rule.end();
  scenario::Cast& all = cast();
  for (const auto& [troubled, trouble] : std::exchange(troubles_, {})) {
    all.end_trouble(troubled, trouble);
  }
}

void Story::count_as_cut_off(const std::string& name, bool cut_off) {
  check::Access access = cast()[node(name)].access;
  access.offline = access.offline || cut_off;
  call_.observer().set_access(now(), node(name), access);
}

void Story::when(const std::string& who, Cue cue, std::function<void()> action) {
  triggers_.push_back({who, cue, std::move(action)});
}

bool Story::run_until(const std::function<bool()>& done, Duration within) {
  const Time limit = now() + within;
  do {
    while (!due_.empty()) {
      const std::function<void()> action = std::move(due_.front());
      due_.pop_front();
      action();
    }
    if (done()) return true;
  } while (call_.step(limit));
  return false;
}

void Story::run_for(Duration length) {
  std::ignore = run_until([] { return false; }, length);
}

Answer Story::await(const Ticket& ticket, Duration within) {
  std::ignore = run_until([&] { return answer(ticket) != Answer::kNone; }, within);
  return answer(ticket);
}

bool Story::is_settled() const {
  const scenario::Cast& all = call_.cast();
  const NodeId top = call_.observer().host();
  if (top == kNoNode) return false;
  for (NodeId member = 0; member < all.size(); ++member) {
    if (!all[member].is_active()) continue;
    if (state(name(member)) != PeerState::kConnected || !call_.is_under(member, top) ||
        all[member].last_applied != all[top].last_applied) {
      return false;
    }
  }
  return all[top].is_active();
}

bool Story::settle(Duration within) {
  const Time limit = now() + within;
  while (!is_settled() && now() < limit) run_for(kPoll);
  return is_settled();
}

std::string Story::parent(const std::string& of) const {
  return name(call_.observer().parent_of(node(of)));
}

Names Story::voters() const {
  Names found;
  for (NodeId member = 0; member < call_.cast().size(); ++member) {
    if (call_.observer().is_voter(member)) found.push_back(name(member));
  }
  return found;
}

const Peer& Story::peer(const std::string& name) const {
  const Peer* running = call_.machine(node(name)).peer();
  if (!running) throw std::invalid_argument(name + " is not running");
  return *running;
}

Answer Story::answer(const Ticket& ticket) const {
  for (const Event& event : diary(ticket.who).events) {
    const auto* acked = std::get_if<Acked>(&event);
    const auto* refused = std::get_if<Refused>(&event);
    if (acked && acked->request == ticket.id) return Answer::kAcked;
    if (refused && refused->request == ticket.id)
      return refused->may_have_applied ? Answer::kUnknown : Answer::kRefused;
  }
  return Answer::kNone;
}

Names Story::chats(const std::string& of) const {
  Names texts;
  uint64_t newest = 0;
  for (const Applied& applied : diary(of).all<Applied>()) {
    if (applied.index <= newest) continue;
    newest = applied.index;
    if (applied.kind == EventKind::kChat) texts.push_back(applied.text);
  }
  return texts;
}

std::vector<Step> Story::steps(const std::string& who, Cue cue) const {
  std::vector<Step> found;
  std::ranges::copy_if(steps_, std::back_inserter(found), [&](const Step& step) {
    return step.time >= marked_ && (who.empty() || step.who == who) && cue.matches(step);
  });
  return found;
}

Duration Story::gap(const std::string& of, uint8_t floor) const {
  return diary(of).longest_gap(floor, marked_, now());
}

size_t Story::missed(const std::string& of) const {
  std::vector<check::Stamp> due;
  std::ranges::copy_if(captured_, std::back_inserter(due),
                       [&, listener = node(of)](const check::Stamp& stamp) {
                         return stamp.speaker != listener && stamp.captured >= marked_ &&
                                stamp.captured < now() - kOnTime;
                       });
  return diary(of).missed(due);
}

void Story::on_request(Time now, NodeId node, const Request& request) {
  transcript_.on_request(now, node, request);
}

void Story::on_capture(Time /*now*/, const check::Stamp& stamp) { captured_.push_back(stamp); }

void Story::on_trace(Time now, NodeId node, const Trace& step) {
  transcript_.on_trace(now, node, step);
  leaves_.on_trace(now, step);
  const Step& taken =
      steps_.emplace_back(Step{now, name(node), step.kind, name(call_.node_of(step.other)),
                               step.generation, step.term, step.detail});
  std::erase_if(triggers_, [&](const Trigger& trigger) {
    const bool fires =
        (trigger.who.empty() || trigger.who == taken.who) && trigger.cue.matches(taken);
    if (fires) due_.push_back(trigger.action);
    return fires;
  });
}

void Story::on_event(Time now, NodeId node, const Event& event) {
  transcript_.on_event(now, node, event);
  diaries_[node].events.push_back(event);
  const auto* changed = std::get_if<StateChanged>(&event);
  if (changed && (changed->state == PeerState::kLeft || changed->state == PeerState::kKicked))
    leaves_.on_ended(now, leavers_[node]);
}

void Story::on_deliver(Time now, NodeId node, const MediaPacket& packet) {
  transcript_.on_deliver(now, node, packet);
  if (const auto stamp = check::read_synthetic(packet.payload)) {
    diaries_[node].arrivals.push_back({now, *stamp});
  }
}

void Story::on_send(Time now, scenario::Passage& passage, ByteView datagram, Cargo cargo) {
  const Bytes plain = wiretap_.take_plaintext(datagram);
  const std::string sender = name(passage.route.sender);
  const std::string receiver = name(passage.route.receiver);
  for (Rule& rule : rules_) {
    if (auto action = rule.apply(sender, receiver, plain, passage)) {
      due_.push_back(std::move(action));
    }
  }
  transcript_.on_send(now, passage, datagram, cargo);
}

}  // namespace lanternhall::story
