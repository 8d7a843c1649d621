#include "core/tree/tree.h"

#include <utility>

namespace lanternhall::tree {
namespace {

// Whatever has no deadline of its own is looked at this often.
constexpr Duration kTickInterval = 100ms;
// A relay renews often, so that its parent can soon give a dead one's slot to the orphans.
constexpr Duration kRelayRenewal = 200ms;
constexpr Duration kLeafRenewal = 500ms;
constexpr uint32_t kMostBelowAnUnlinkedRelay = 12;
constexpr size_t kTalkersLinkedFirst = 2;
// A relay that has sent two heartbeats with no new beacon has lost its own feed.
constexpr Duration kBeaconsMissed = scaled(kHeartbeatInterval, 2.2);

}  // namespace

Tree::Tree(Context& context, Transport& transport, const CallView& call, HostRole& host_role,
           Media& media)
    : around_{context, transport, call, host_role, media},
      upstream_(around_),
      slots_(around_, upstream_, *this),
      grants_(around_, upstream_, slots_),
      survey_(around_, upstream_, slots_),
      referrals_(around_, upstream_, survey_),
      standby_(around_, upstream_, slots_, survey_),
      handoff_(around_, upstream_, standby_, easing_, *this),
      seeker_(around_, upstream_, handoff_, standby_, slots_, survey_),
      move_request_(around_, upstream_, survey_, seeker_),
      advisor_(around_, survey_),
      dismissal_(around_, survey_),
      departure_(around_, upstream_, slots_, survey_),
      role_(around_, upstream_, handoff_, seeker_, slots_, survey_, advisor_, departure_, *this),
      transfer_(around_, upstream_, survey_, role_, departure_, dismissal_),
      transfer_request_(around_, transfer_) {
  around_.host_role.gate_kicks([this](MemberId target) { return dismissal_.may_kick(target); });
  around_.run_soon();
}

void Tree::route(MemberId from, const auto& message) {
  if constexpr (requires { handoff_.on(from, message); }) handoff_.on(from, message);
  if constexpr (requires { standby_.on(from, message); }) standby_.on(from, message);
  if constexpr (requires { grants_.on(from, message); }) grants_.on(from, message);
  // The survey comes first, so that a role that gives up a transfer knows why.
  if constexpr (requires { survey_.on(from, message); }) survey_.on(from, message);
  if constexpr (requires { role_.on(from, message); }) role_.on(from, message);
  // These two messages may carry the generation of a standby's grant, which then becomes a slot or
  // ends.
  constexpr bool kMayClaim = std::is_same_v<decltype(message), const Rescue&> ||
                             std::is_same_v<decltype(message), const Booking&>;
  if constexpr (kMayClaim) grants_.honour(from, message.generation);
  if constexpr (requires { slots_.on(from, message); }) slots_.on(from, message);
  if constexpr (kMayClaim) grants_.end(from, message.generation);
  if constexpr (std::is_same_v<decltype(message), const Prepare&>) {
    if (slots_.holds(from, message.generation)) give_way_to_arrivals();
  }
  if constexpr (requires { seeker_.on(from, message); }) seeker_.on(from, message);
  if constexpr (requires { referrals_.on(from, message); }) referrals_.on(from, message);
  if constexpr (requires { dismissal_.on(from, message); }) dismissal_.on(from, message);
  if constexpr (requires { transfer_request_.on(from, message); }) {
    transfer_request_.on(from, message);
  }
}

// A child that has been granted a slot here takes precedence over a move of this peer's that nobody
// needs or has asked for.
void Tree::give_way_to_arrivals() {
  const TreeMap map = survey_.map();
  if (slots_.draws_in(map, standby_.member())) standby_.choose_again();
  const Attempt* move = handoff_.planned_attempt();
  if (move != nullptr && !move->plea.desperate && !move_request_.begun() &&
      slots_.draws_in(map, move->candidate)) {
    handoff_.abort(move->generation, AbortReason::kSuperseded);
  }
}

// A relay above the candidate may have become this peer's child meanwhile. The label that this peer
// holds back for its move is then the candidate's too, and keeps everyone else's move there from
// finishing. An urgent move is exempt, since it follows a plan that is newer than the map.
void Tree::end_move_into_own_subtree() {
  const Attempt* move = handoff_.planned_attempt();
  if (move == nullptr || move->plea.desperate || !move->is_commit_overdue()) return;
  const TreeMap map = survey_.map();
  const auto is_above_candidate = [&](MemberId child) {
    return map.within(map.index_of(move->candidate), map.index_of(child));
  };
  if (std::ranges::any_of(around_.context.place.children, is_above_candidate)) {
    handoff_.abort(move->generation, AbortReason::kSuperseded);
  }
}

// The asker has seen on its own map what is above this peer, but not a move that no map shows yet.
bool Tree::will_be_above(MemberId member) const {
  if (move_request_.would_be_crossed_by(member)) return true;
  const TreeMap map = survey_.map();
  const int parent = map.index_of(upstream_.parent());
  return map[map.index_of(around_.self())].parent != parent &&
         map.within(parent, map.index_of(member));
}

MemberId Tree::trade_for(MemberId member) const {
  if (!role_.reigning() || survey_.in_transfer()) return kNobody;
  const TreeMap map = survey_.map();
  return plan_trade(map, map.index_of(member));
}

void Tree::on_message(const Contact& from, Reader& body) {
  const std::optional<TreeMessage> message = decode_message(body);
  if (!message) return;
  const MemberId sender = from.id;
  upstream_.note_alive(from);
  std::visit([&](const auto& content) { route(sender, content); }, *message);
  if (const auto* renew = std::get_if<Renew>(&*message)) {
    survey_.on_child_has(sender, renew->map);
  } else if (const auto* pulse = std::get_if<Pulse>(&*message)) {
    take_pulse(sender, *pulse);
  } else if (upstream_.rival_known_at() != rival_known_at_) {
    rival_known_at_ = upstream_.rival_known_at();
    seeker_.on_rival_known();
    around_.run_soon();
  } else if (const auto* ask = std::get_if<TransferAsk>(&*message)) {
    transfer_request_.on_ask({sender, from.boot}, *ask);
  } else if (std::holds_alternative<Nudge>(*message) &&
             std::ranges::count(around_.context.place.children, sender) > 0) {
    around_.media.beat_feeds();
  }
}

void Tree::on_feed(const Contact& from, Reader& body) {
  const ByteView datagram = Reader(body).rest();
  const FeedHeader header = decode_feed_header(body);
  if (!body.ok()) return;
  upstream_.note_alive(from);
  const auto on_active_edge = [&] {
    return from.id == upstream_.parent() && header.generation == upstream_.generation();
  };
  if (easing_.active() && on_active_edge()) {
    easing_.hold(around_.now(), {header.generation, {datagram.begin(), datagram.end()}});
    release_eased();
  } else {
    take_feed(from, header, body, around_.now());
  }
  if (!on_active_edge() || header.position.label.epoch < upstream_.position().label.epoch) return;
  handoff_.on_claim_honoured();
  upstream_.note_heard(header);
  upstream_.note_lateness(from.lateness);
  seeker_.on_heard();
  around_.media.doubt_root(root_is_in_doubt());
}

// The root's beacons have stopped, and a standby or parent that is still heard shows that the fault
// is not this peer's. If the standby has newer beacons, the fault is not the root's either.
bool Tree::root_is_in_doubt() const {
  if (around_.context.place.root != upstream_.root() || upstream_.idle() || survey_.in_transfer() ||
      standby_.is_ahead() || around_.now() - upstream_.fed_at() > media::kPlayable) {
    return false;
  }
  if (upstream_.parent() == upstream_.root()) {
    return around_.now() >= upstream_.missed_at() &&
           (standby_.heard_alone_at() != kNever ||
            handoff_.attempt_at(survey_.backup()) != nullptr);
  }
  return upstream_.heard_at() - upstream_.fed_at() > kBeaconsMissed;
}

// Datagrams that were held back for easing are fenced as they come out, like anything else that the
// network has delayed.
void Tree::release_eased() {
  while (const auto held = easing_.take_due(around_.now())) {
    const Contact* parent = around_.transport.find(upstream_.parent());
    if (parent == nullptr || held->item.generation != upstream_.generation()) continue;
    Reader body(held->item.bytes);
    const FeedHeader header = decode_feed_header(body);
    take_feed(*parent, header, body, held->arrived);
  }
}

void Tree::take_feed(const Contact& from, const FeedHeader& header, Reader& body, Time arrived) {
  const Epoch& epoch = header.position.label.epoch;
  if (epoch > upstream_.epoch() && epoch.term > around_.call.term)
    around_.host_role.note_term(epoch.term);
  if (!handoff_.admit(from.id, header)) return;
  upstream_.note_age(header, from, around_.now() - arrived);
  publish_new_source();
  around_.media.on_feed(from, body, arrived);
  if (upstream_.idle() && upstream_.position().pulse != pulse_passed_on_) around_.run_soon();
  slots_.open_committed();
}

void Tree::take_pulse(MemberId from, const Pulse& pulse) {
  // The claim comes first, so that this very pulse can end the gap.
  if (standby_.is_at(from) && standby_.has_outlived_parent()) seeker_.tick(role_.seeks_parent());
  if (!handoff_.admit(from, pulse)) return keep_pulse(from, pulse);
  kept_pulse_.reset();
  upstream_.note_heard(pulse.header);
  upstream_.note_age(pulse.header, *around_.transport.find(from), {});
  publish_new_source();
  around_.media.on_standby_audio(pulse.audio);
  slots_.open_committed();
}

// Keeps the standby's last pulse, so that the gap ends at the silence limit and not only with the
// next pulse.
void Tree::keep_pulse(MemberId from, const Pulse& pulse) {
  const Time due = handoff_.swap_due(pulse);
  const Time now = around_.now();
  if (pulse.audio.empty() || now >= due || due - now > 2 * kBeaconInterval ||
      now < upstream_.missed_at()) {
    return;
  }
  kept_pulse_ = {from, pulse.header, {pulse.audio.begin(), pulse.audio.end()}, pulse.bridges, due};
  around_.alarm.no_later_than(due);
}

void Tree::release_kept_pulse() {
  if (!kept_pulse_ || !around_.has_come(kept_pulse_->due)) return;
  const KeptPulse kept = *std::exchange(kept_pulse_, std::nullopt);
  if (handoff_.attempt_at(kept.from) == nullptr || around_.transport.find(kept.from) == nullptr)
    return;
  take_pulse(kept.from, {.header = kept.header, .audio = kept.audio, .bridges = kept.bridges});
}

void Tree::on_restart(MemberId member) {
  handoff_.on_member_gone(member);
  slots_.on_member_gone(member);
  grants_.on_member_gone(member);
  role_.on_restart(member);
}

void Tree::follow_log() {
  // The first ask waits for the join, and a host without a root becomes one.
  around_.run_soon();
  if (parent_unannounced_) announce_parent();
}

void Tree::on_became_root() {
  parent_unannounced_ = false;
  transfer_.on_became_root();  // first, since the survey then forgets who was named successor
  survey_.on_became_root();
  advisor_.on_became_root();
  publish_place();
  slots_.open_committed();
  grants_.pulse(false);
}

// Any other root comes before the named backup, since it may have members, who hear only what is
// sent to it.
MemberId Tree::backup(MemberId root) const {
  for (const MemberId other :
       {upstream_.rival(), survey_.successor(), survey_.predecessor(), upstream_.elder()}) {
    if (other != kNobody && other != root) return other;
  }
  return upstream_.is_root() ? kNobody : survey_.backup();
}

void Tree::publish_place() {
  Place& place = around_.context.place;
  const std::tuple before(place.root, place.backup, place.may_originate);
  const bool fed = upstream_.fed();
  // A claim ends the standby's lease just when a speaker needs that path to the next root, so the
  // claimed member still counts as the standby.
  const auto attempts = handoff_.attempts();
  // An orphan asks anyone to whom it has a link, even a visitor whom the door keeps out.
  const auto rescue = std::ranges::find_if(attempts, [this](const Attempt& one) {
    return one.plea.approach == Approach::kRescue && around_.call.roster().find(one.candidate);
  });
  place.standby = rescue != attempts.end() ? rescue->candidate : standby_.member();
  place.source = fed ? upstream_.root() : kNobody;
  place.epoch = upstream_.epoch();
  place.depth = upstream_.position().label.hops;
  place.vacancies = slots_.vacancies();
  // A speaker whose feed has stopped need not wait for a newer root's packets to come down to it.
  place.root = fed ? upstream_.root() : upstream_.newest_root();
  place.backup = backup(place.root);
  place.is_root = upstream_.is_root();
  place.may_originate = upstream_.may_originate();
  place.is_successor = survey_.successor() == around_.self();
  place.in_transfer = survey_.in_transfer();
  if (before != std::tie(place.root, place.backup, place.may_originate)) {
    around_.media.on_root_changed();
  }
  if (fed && !place.is_root && upstream_.rival() != kNobody) {
    around_.alarm.no_later_than(upstream_.fed_until());
  }
  // The host's role need not wait until the old root has emptied its tree.
  const MemberId successor = role_.reigning_successor();
  around_.host_role.follow_root(successor != kNobody ? successor : upstream_.root(),
                                upstream_.silence_limit());
  around_.host_role.stay_apart(survey_.host_stays());
}

// Media checks these with each packet, so they cannot wait for the end of a tick.
void Tree::publish_new_source() {
  const Place& place = around_.context.place;
  if (place.epoch != upstream_.epoch() || place.may_originate != upstream_.may_originate()) {
    publish_place();
  }
}

void Tree::on_timer() {
  release_eased();
  if (around_.now() >= grants_.deadline()) grants_.pulse(role_.may_soon_take_over());
  if (around_.now() < around_.alarm.due()) return;
  around_.alarm.clear();
  upstream_.review_silence();
  const bool was_retiring = slots_.retiring();
  transfer_request_.tick();
  transfer_.tick();
  role_.tick();
  publish_new_source();
  // The parent lets an heir take over this peer's slot only once it knows.
  if (slots_.retiring() != was_retiring) renew_at_ = around_.now();
  announce_root();
  keep_edge();
  handoff_.tick();
  end_move_into_own_subtree();
  seeker_.tick(role_.seeks_parent());
  release_kept_pulse();
  move_request_.tick();
  slots_.tick();
  around_.media.expect_reach(arriving_reach());
  survey_.tick();
  if (role_.reigning() && survey_.predecessor() == kNobody) advisor_.tick();
  standby_.tick(handoff_.attempts().empty());
  publish_place();
  around_.media.doubt_root(root_is_in_doubt());
  keep_links();
  keep_pace();
}

// In an idle call each peer wakes once for each beacon, does all that is due, and passes it on.
void Tree::keep_pace() {
  const Time now = around_.now();
  const std::pair change(around_.call.last_position, survey_.version());
  if (std::exchange(last_change_, change) != change || !role_.reigning()) upstream_.stir();
  if (!upstream_.idle()) return around_.alarm.no_later_than(now + kTickInterval);
  around_.alarm.no_later_than(upstream_.may_originate() ? upstream_.next_beacon_at()
                                                        : now + kIdleInterval + kIdleGrace);
  const uint64_t pulse = upstream_.position().pulse;
  if (std::exchange(pulse_passed_on_, pulse) != pulse) around_.media.beat_feeds();
  nudge_parent();
}

// A few slow beats are often lost in a row before the parent has learnt of any loss.
void Tree::nudge_parent() {
  const Time now = around_.now();
  if (upstream_.parent() == kNobody || now >= upstream_.suspect_at()) return;
  if (now >= std::max(upstream_.missed_at(), next_nudge_)) {
    around_.send(upstream_.parent(), Nudge{});
    next_nudge_ = now + kBriskInterval;
  }
  around_.alarm.no_later_than(std::max(upstream_.missed_at(), next_nudge_));
}

// Whatever a repair needs is connected before it is needed.
void Tree::keep_links() {
  Place& place = around_.context.place;
  const std::vector<MemberId>& voters = around_.call.succession;
  if (around_.now() - line_read_at_ >= kReportInterval) {
    line_read_at_ = around_.now();
    const std::vector<MemberId> line = survey_.line(3);
    const auto next = std::ranges::find_if(
        line, [&](MemberId member) { return member != place.root && member != place.backup; });
    // Members of a large call know different others, and agree only on the host's successors.
    const bool is_agreed =
        next != line.end() && survey_.backup() != kNobody &&
        (!around_.transport.is_large_call() || std::ranges::count(voters, *next) > 0);
    place.next_in_turn = is_agreed ? *next : kNobody;
  }
  Transport& transport = around_.transport;
  transport.need_direct(place.parent);
  transport.need_direct(place.standby);
  const bool is_voter = std::ranges::count(voters, around_.self()) > 0;
  // Only these members keep links to all the hubs. Everyone else is only a hop or two below one of
  // them.
  const bool is_high = is_voter || place.is_hub(around_.self()) ||
                       (place.parent == place.root && place.root != kNobody) ||
                       slots_.descendants() > kMostBelowAnUnlinkedRelay;
  for (const MemberId hub : {place.root, place.backup, place.next_in_turn, around_.call.host}) {
    if (is_high || transport.must_link_to_hub(hub)) transport.need_direct(hub);
  }
  // A page lets others' dials wait their turn, but not those for which it asks itself.
  if (transport.self().profile.page && place.is_hub(around_.self())) {
    const std::vector<MemberId> talkers_first = around_.media.uploaders();
    for (const MemberId talker :
         std::span(talkers_first).first(std::min(talkers_first.size(), kTalkersLinkedFirst)))
      transport.need_direct(talker);
  }
  if (!is_voter) return;
  for (const MemberId voter : voters) transport.need_direct(voter);
}

// A child reports how deep its subtree is only once it is fed, and by then a move of this peer's
// may be over. So the map is used for children that are arriving.
Duration Tree::arriving_reach() const {
  const auto arriving = [](const Slot& slot) {
    return slot.plea.planned() && slot.state != Slot::State::kDraining && !slot.renewed;
  };
  if (std::ranges::none_of(slots_.slots(), arriving)) return {};
  const TreeMap map = survey_.map();
  Duration reach{};
  for (const Slot& slot : slots_.slots()) {
    const int child = map.index_of(slot.child);
    if (!arriving(slot) || child == TreeMap::kNone) continue;
    reach = std::max(reach, around_.round_trip(slot.child) / 2 + 1ms * map[child].reach);
  }
  return reach;
}

void Tree::keep_edge() {
  const MemberId parent = upstream_.parent();
  if (parent == kNobody || handoff_.claiming()) return;
  const bool standing_by = std::ranges::any_of(
      handoff_.attempts(), [](const Attempt& attempt) { return attempt.holds_slot(); });
  // A parent may give a leaf's slot away, so it is told at once when this peer stops being a leaf.
  const uint32_t below = slots_.descendants();
  if (around_.transport.find(parent) == nullptr) {
    handoff_.on_member_gone(parent);
  } else if (around_.now() >= renew_at_ || standing_by != standing_by_ || (leaf_ && below > 0)) {
    standing_by_ = standing_by;
    leaf_ = below == 0;
    renew_at_ = around_.now() + (below > 0 ? kRelayRenewal : kLeafRenewal);
    around_.send(parent, Renew{upstream_.generation(), upstream_.epoch(), survey_.version(), below,
                               slots_.room().most, slots_.retiring(), standing_by});
  }
}

void Tree::on_swapped(const Attempt& attempt) {
  parent_unannounced_ = true;
  announce_parent();
  seeker_.on_swapped();
  move_request_.on_swapped(attempt);
  renew_at_ = around_.now();
  around_.run_soon();
}

void Tree::on_aborted(const Attempt& attempt, AbortReason reason, const Refusal* refusal) {
  seeker_.on_aborted(attempt, reason, refusal);
  move_request_.on_aborted(attempt, reason, refusal);
}

// Media can come before the log entry that names the parent.
void Tree::announce_parent() {
  auto name = name_of(upstream_.parent());
  if (!name) return;
  parent_unannounced_ = false;
  around_.context.driver.notify(ParentChanged{std::move(name), upstream_.generation()});
}

void Tree::announce_root() {
  constexpr Duration kRootlessAfter = 500ms;
  auto name = name_of(upstream_.root());
  if (around_.now() - upstream_.fed_at() >= kRootlessAfter) {
    if (std::exchange(announced_epoch_, std::nullopt)) {
      around_.context.driver.notify(RootChanged{std::nullopt, upstream_.epoch()});
    }
  } else if (name && announced_epoch_ != upstream_.epoch()) {
    announced_epoch_ = upstream_.epoch();
    around_.context.driver.notify(RootChanged{std::move(name), upstream_.epoch()});
  }
}

void Tree::submit(const Request& request) {
  if (request.kind == RequestKind::kMove) {
    move_request_.submit(request);
  } else {
    transfer_request_.submit(request);
  }
}

bool Tree::may_leave() const {
  if (!upstream_.is_root() || role_.reigning_successor() != kNobody) {
    // A release can be lost, so an old host is needed until it has heard that the new one began.
    return slots_.active_count() == 0 && around_.call.host != around_.self();
  }
  return role_.successor() == kNobody &&
         std::ranges::none_of(around_.transport.contacts(), [this](const Contact& contact) {
           return contact.path != Path::kNone && contact.profile.max_children > 0 &&
                  survey_.intent_of(contact.id) != Intent::kGoing;
         });
}

bool Tree::may_sleep() const {
  if (slots_.active_count() > 0 || survey_.awaited_by_successor()) return false;
  return !upstream_.is_root() ||
         std::ranges::none_of(around_.transport.contacts(), [this](const Contact& contact) {
           return around_.now() - contact.last_heard < kSilentEdge;
         });
}

bool Tree::is_far_from(MemberId speaker) const {
  // The map leaves out jitter, and the time that each member takes to pass a packet on.
  constexpr Duration kLeftOut = 4ms * kMapNoise;
  const TreeMap map = survey_.map();
  const int from = map.index_of(speaker);
  const int self = map.index_of(around_.self());
  return from != TreeMap::kNone && map.root() != TreeMap::kNone &&
         1ms * map.least_age(from, self) + kLeftOut >= media::kPlayable;
}

void Tree::shut_down() {
  move_request_.shut_down();
  transfer_request_.shut_down();
  handoff_.detach();
  role_.step_down();
  slots_.close_all([](MemberId) { return kNobody; });
}

std::optional<std::string> Tree::name_of(MemberId member) const {
  const Member* known = around_.call.roster().find(member);
  return known != nullptr ? std::optional(known->name) : std::nullopt;
}

void Tree::add_stats(PeerStats& stats) const {
  stats.parent = name_of(upstream_.parent());
  stats.standby = name_of(standby_.member());
  stats.generation = upstream_.generation();
  stats.depth = upstream_.position().label.hops;
  if (upstream_.parent() != kNobody) {
    stats.parent_round_trip = around_.round_trip(upstream_.parent());
  }
  for (const Slot& slot : slots_.slots()) {
    const auto name = name_of(slot.child);
    if (slot.state == Slot::State::kActive && name) {
      stats.children.push_back(*name);
    } else {
      ++stats.reserved;
    }
  }
  const Room room = around_.media.room();
  stats.capacity = slots_.slots().size() > room.most ? room.audio_only : room.most;
}

}  // namespace lanternhall::tree
