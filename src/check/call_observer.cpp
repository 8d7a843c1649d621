#include "check/call_observer.h"

#include <algorithm>
#include <bit>
#include <set>
#include <utility>

#include "check/meters/paths.h"
#include "check/meters/strike_meter.h"
#include "check/rules/chair_rules.h"
#include "check/rules/hostless_rules.h"
#include "check/rules/liveness_rules.h"
#include "check/rules/log_rules.h"
#include "check/rules/meeting_rules.h"
#include "check/rules/role_rules.h"
#include "check/rules/slot_rules.h"
#include "check/rules/source_rules.h"
#include "check/rules/tree_rules.h"
#include "check/rules/uplink_rules.h"

namespace lanternhall::check {

class CallObserver::Parts {
 public:
  Parts(const CallTruth& truth, Results& results) : call(truth, results) {}

  Parts& at(Time now) {
    call.now = now;
    return *this;
  }

  // Sets one of the flags that decide whether a peer is live.
  void set(NodeId node, bool Member::*flag, bool value) {
    Member& member = call.members[node];
    const bool was_live = member.live();
    const bool before = std::exchange(member.*flag, value);
    const bool is_live = member.live();
    if (was_live && !is_live) {
      member.*flag = before;
      liveness.judge(node);
      strikes.on_going(node);
      member.*flag = value;
    }
    // Those who have yet to hear of its kick still have such a host.
    call.network.set_awake(
        node, member.awake() && !member.outside && (!member.shunned || member.hosting != 0));
    if (is_live && !was_live) liveness.on_live(node);
    media.update(node);
    review_hosts();
  }

  void review_unsaved_kicks() {
    constexpr Duration kOutlastsItsAuthor = 6s;
    for (NodeId node = 0; node < call.nodes(); ++node) {
      for (const NodeId kicked : log.awaited_kicks(node)) {
        if (!moderators.contains(node) || !call.is_kept_by_servers()) break;
        if (call.members[node].disconnected || call.members[kicked].shunned)
          call.members[kicked].shunned_until = call.now + kOutlastsItsAuthor;
      }
      // Until there is a host, nobody can tell that its author has gone.
      if (call.members[node].shunned && !pardoned.contains(node) &&
          !call.can_acknowledge(call.host()))
        call.members[node].shunned_until = call.now + kOutlastsItsAuthor;
      const bool shunned =
          call.now < call.members[node].shunned_until && !call.members[node].outside;
      if (shunned == call.members[node].shunned) continue;
      if (shunned && call.members[node].local)
        ++call.results.excused["owed no media or host, since its kick waits to be saved"];
      set(node, &Member::shunned, shunned);
    }
  }

  void review_door() {
    for (NodeId node = 0; node < call.nodes(); ++node) {
      const bool outside = chair.is_outside(node);
      if (outside == call.members[node].outside) continue;
      if (outside && call.members[node].local)
        ++call.results.excused["owed no media or host, since the door keeps it out"];
      set(node, &Member::outside, outside);
    }
  }

  void review_hosts() {
    hostless.review();
    strikes.review_host();
  }

  void on_state(NodeId node, PeerState state) {
    Member& member = call.members[node];
    if (state == PeerState::kLeft || state == PeerState::kKicked) log.on_exit(node);
    if (state == PeerState::kConnected) media.on_joined(node);
    const bool disconnected = state == PeerState::kDisconnected;
    if (disconnected && !member.disconnected && member.local && member.live()) {
      liveness.judge(node);
      const bool cut_off = call.is_cut_off(node);
      strikes.on_disconnected(node, cut_off);
      if (call.measuring()) {
        ++call.results.disconnected;
        call.results.cut_off += cut_off ? 1 : 0;
      }
    }
    if (member.disconnected && !disconnected) liveness.on_reconnecting(node);
    member.disconnected = disconnected;
    hostless.review(node);
  }

  void on_applied(NodeId node, const Applied& applied) {
    call.members[node].has_log = true;
    if (meetings.may_follow_end_of_orders(applied)) log.on_orders_ended(applied.index);
    log.on_applied(node, applied, meetings.accounts_for(applied));
    hostless.on_applied(node);
    if (applied.kind == EventKind::kJoin && applied.from == call.members[node].name) {
      media.on_joined(node);
    }
    const bool muted = applied.kind == EventKind::kMute;
    if ((muted || applied.kind == EventKind::kUnmute) &&
        applied.target == call.members[node].name) {
      media.set_muted(node, muted);
    }
    if (applied.kind != EventKind::kKick && applied.kind != EventKind::kMute) return;
    const NodeId target = call.node_named(applied.target);
    if (target == kNoNode) return;
    media.on_silenced(node, target);
    if (applied.kind == EventKind::kMute) return;
    call.members[target].kicked = true;
    set(target, &Member::departed, true);
  }

  CallState call;
  std::set<NodeId> moderators;  // each by its own report
  std::set<NodeId> pardoned;    // an unban has been asked for since the last kick
  TreeRules tree{call};
  SlotRules slots{call};
  UplinkRules uplinks{call, slots};
  SourceRules sources{call};
  RoleRules roles{call};
  LogRules log{call};
  ChairRules chair{call};
  MeetingRules meetings{call};
  LivenessRules liveness{call, log};
  HostlessRules hostless{call, log};
  MediaMeter media{call};
  StrikeMeter strikes{call, media};
};

CallObserver::CallObserver(const CallTruth& call, Results& results)
    : parts_(std::make_unique<Parts>(call, results)) {}

CallObserver::~CallObserver() = default;

void CallObserver::listen(std::function<void(Violation, std::string_view)> listener) {
  parts_->call.listener = std::move(listener);
}

void CallObserver::excuse_lost_addresses() { parts_->call.excuses_lost_addresses = true; }

void CallObserver::add_member(NodeId node, const MemberTruth& member) {
  Parts& parts = *parts_;
  while (parts.call.nodes() <= node) {
    parts.call.members.emplace_back();
    parts.call.network.add_node();
    parts.tree.add_node();
    parts.slots.add_node();
    parts.uplinks.add_node();
    parts.sources.add_node();
    parts.hostless.add_node();
    parts.log.add_node();
    parts.chair.add_node();
    parts.meetings.add_node();
    parts.liveness.add_node();
    parts.media.add_node();
    parts.strikes.add_node();
  }
  static_cast<MemberTruth&>(parts.call.members[node]) = member;
  parts.call.network.set_access(node, member.access);
}

void CallObserver::started(Time now, NodeId node, Disk disk) {
  Parts& parts = parts_->at(now);
  Member& member = parts.call.members[node];
  member.may_vote = ++member.run == 1;
  member.unvouched_since = member.run == 1 ? kNever : now;
  member.departed = member.kicked;
  member.has_log &= disk != Disk::kEmpty;
  member.lost_disk |= disk != Disk::kIntact;
  member.lacks_its_folder |= disk != Disk::kIntact;
  parts.call.network.on_started(node);
  parts.log.on_started(node, disk);
  parts.chair.on_started(node);
  parts.meetings.on_started(node);
  parts.media.on_started(node);
  parts.set(node, &Member::running, true);
}

void CallObserver::identify(NodeId node, MemberId id) { parts_->call.members[node].id = id; }

void CallObserver::leaving(Time now, NodeId node) {
  parts_->at(now).meetings.on_leaving(node);
  parts_->set(node, &Member::departed, true);
}

void CallObserver::stopped(Time now, NodeId node) {
  Parts& parts = parts_->at(now);
  parts.set(node, &Member::running, false);
  parts.sources.end_tenure(node);
  parts.tree.on_stopped(node);
  parts.slots.on_stopped(node);
  parts.roles.on_stopped(node);
  parts.log.on_stopped(node);
  Member& member = parts.call.members[node];
  member.paused = member.disconnected = member.joined = false;
  member.named_host = kNoNode;
  member.admitted_at = member.originated_at = kLongAgo;
}

void CallObserver::lost(Time now, NodeId node) {
  stopped(now, node);
  parts_->call.members[node].lost = true;
  parts_->log.on_lost(node);
}

void CallObserver::set_paused(Time now, NodeId node, bool paused) {
  parts_->at(now).set(node, &Member::paused, paused);
}

void CallObserver::set_access(Time now, NodeId node, const Access& access) {
  Parts& parts = parts_->at(now);
  parts.call.members[node].access = access;
  parts.call.network.set_access(node, access);
  parts.review_hosts();
}

void CallObserver::floor_passed(Time now, uint32_t floor, NodeId holder) {
  Parts& parts = parts_->at(now);
  for (NodeId node = 0; node < parts.call.nodes(); ++node) {
    if (holder == node || holder == kNoNode) parts.strikes.on_stops_listening(node, floor);
  }
  parts.call.holders[floor] = holder;
  for (NodeId node = 0; node < parts.call.nodes(); ++node) parts.media.update(node);
}

void CallObserver::set_rendezvous_up(Time now, bool up, bool has_quorum, uint8_t sound) {
  constexpr Duration kShortOutage = 10s;
  CallState& call = parts_->at(now).call;
  call.network.set_rendezvous_up(up, has_quorum, sound);
  if (call.down_since < now - kShortOutage) call.last_host = kNoNode;
  call.down_since = up ? kNever : std::min(call.down_since, now);
}

void CallObserver::on_arrival(Time now, NodeId node, NodeId from) {
  parts_->at(now).call.network.on_arrival(from, node, now);
}

void CallObserver::on_keeper_forgot(Time now) {
  CallState& call = parts_->at(now).call;
  call.awaits_reopening = true;
  call.forgot_at = now;
  call.last_host = call.host();
  if (call.last_host != kNoNode) call.last_hosts_run = call.members[call.last_host].run;
  parts_->log.on_keeper_forgot();
}

void CallObserver::on_server_lost_disk(Time now, size_t server, size_t servers) {
  CallState& call = parts_->at(now).call;
  // A disk that was lost earlier has been filled again once its server counts as sound.
  call.emptied_servers = (call.emptied_servers & ~call.network.sound_servers()) | 1U << server;
  const auto is_quorum = [servers](unsigned some) {
    return std::cmp_greater(2 * std::popcount(some), servers);
  };
  if (is_quorum(call.emptied_servers)) parts_->log.on_quorum_lost();
  call.servers_that_know_the_host &= ~(1U << server);
  if (is_quorum(((1U << servers) - 1) & ~call.servers_that_know_the_host))
    call.host_forgotten_at = now;
}

void CallObserver::published(Time now, const Stamp& stamp) {
  Parts& parts = parts_->at(now);
  parts.media.on_published(stamp);
  if (stamp.floor != kNoFloor) parts.liveness.on_published(stamp);
}

void CallObserver::struck(Time now, uint32_t event, NodeId victim, Blow blow, uint32_t round) {
  parts_->at(now).strikes.on_struck(event, round, victim, blow);
}

void CallObserver::requested(Time now, NodeId node, const Request& request) {
  parts_->at(now).log.on_request(node, request);
  if (request.kind == RequestKind::kKick)
    parts_->pardoned.erase(parts_->call.node_named(request.target));
  if (request.kind == RequestKind::kUnban)
    parts_->pardoned.insert(parts_->call.node_named(request.target));
  parts_->chair.on_request(node, request);
  parts_->meetings.on_request(node, request);
  if (request.kind == RequestKind::kTransferHost) parts_->hostless.on_transfer_ordered();
}

void CallObserver::on_trace(Time now, NodeId node, const Trace& step) {
  Parts& parts = parts_->at(now);
  parts.sources.on_trace(node, step);
  if (step.kind == TraceKind::kUploadSent) return;
  if (parts.tree.on_trace(node, step)) parts.strikes.on_parent_changed();
  parts.slots.on_trace(node, step);
  parts.roles.on_trace(node, step);
  if (step.kind == TraceKind::kFeedSent) {
    return parts.liveness.on_feed_sent(node, step.other, step.generation);
  }
  if (step.kind == TraceKind::kAdmitted || step.kind == TraceKind::kOriginated) {
    return parts.liveness.on_feed(node, step.generation);
  }
  if (step.kind == TraceKind::kHostBegan && parts.call.members[node].shunned)
    parts.call.network.set_awake(node, true);
  if (step.kind == TraceKind::kHostBegan || step.kind == TraceKind::kHostEnded)
    parts.review_hosts();
  if (step.kind == TraceKind::kAttemptBegan &&
      step.detail != static_cast<uint64_t>(AttemptKind::kStandby)) {
    parts.strikes.on_attempt(node, step.other);
  }
  if (!parts.call.members[node].local) return;
  if (const std::string path = path_of(step); !path.empty()) ++parts.call.results.paths[path];
}

void CallObserver::on_event(Time now, NodeId node, const Event& event) {
  Parts& parts = parts_->at(now);
  parts.chair.on_event(node, event);
  if (const auto* changed = std::get_if<StateChanged>(&event)) parts.on_state(node, changed->state);
  if (const auto* host = std::get_if<HostChanged>(&event)) {
    parts.call.members[node].named_host = parts.call.node_named(host->name);
    parts.call.members[node].lacks_its_folder &= !parts.call.has_host(node);
    if (parts.call.has_host(node)) parts.call.members[node].unvouched_since = kNever;
    parts.hostless.on_host_named(node);
  }
  if (const auto* began = std::get_if<HistoryBegan>(&event))
    parts.call.members[node].history = began->id;
  if (const auto* applied = std::get_if<Applied>(&event)) parts.on_applied(node, *applied);
  parts.meetings.on_event(node, event);
  if (const auto* gone = std::get_if<Forgotten>(&event)) parts.log.on_forgotten(node, *gone);
  if (const auto* deleted = std::get_if<ChatDeleted>(&event))
    parts.log.on_deleted(deleted->through);
  if (const auto* order = std::get_if<OrderApplied>(&event);
      order && order->kind == OrderApplied::Kind::kUnban)
    parts.log.on_unbanned(node, order->target);
  if (const auto* order = std::get_if<OrderApplied>(&event);
      order && order->kind == OrderApplied::Kind::kPromote) {
    if (const NodeId target = parts.call.node_named(order->target); target != kNoNode)
      parts.call.members[target].promoted = true;
  }
  if (const auto* changed = std::get_if<ModeratorsChanged>(&event)) {
    parts.moderators.erase(node);
    if (std::ranges::count(changed->names, parts.call.members[node].name) > 0)
      parts.moderators.insert(node);
  }
  if (const auto* acked = std::get_if<Acked>(&event)) parts.log.on_acked(node, *acked);
  if (const auto* refused = std::get_if<Refused>(&event)) parts.log.on_refused(node, *refused);
  if (std::holds_alternative<JoinRefused>(event) && parts.call.members[node].local) {
    ++parts.call.results.paths["join.refused"];
  }
}

void CallObserver::on_deliver(Time now, NodeId node, const Delivery& delivery) {
  Parts& parts = parts_->at(now);
  CallState& call = parts.call;
  parts.chair.on_received(node, "media");
  const std::optional<Stamp>& stamp = delivery.stamp;
  if (!stamp || stamp->speaker >= call.nodes() ||
      (stamp->floor >= call.truth.floors && stamp->floor != kNoFloor) ||
      call.members[stamp->speaker].id != delivery.speaker) [[unlikely]] {
    call.violated(Violation::kWrongMedia, node, "was given {} bytes that {} did not send so",
                  delivery.bytes, call.name_of(call.node_of(delivery.speaker)));
    return;
  }
  if (parts.log.has_silenced(node, stamp->speaker)) [[unlikely]] {
    call.violated(Violation::kWrongMedia, node, "was given {}'s media after muting or kicking them",
                  call.name_of(stamp->speaker));
  }
  if (stamp->speaker == node) return;
  if (Time& since = call.members[stamp->speaker].unvouched_since; stamp->captured >= since)
    since = kNever;
  parts.meetings.on_deliver(node, stamp->speaker, stamp->captured);
  parts.sources.on_used(node,
                        {delivery.packet, stamp->captured, static_cast<uint16_t>(delivery.bytes),
                         stamp->speaker, stamp->floor, stamp->kind},
                        delivery.during, false);
  if (stamp->floor != kNoFloor) parts.liveness.on_delivered(node, *stamp);
  if (const auto silence = parts.media.on_deliver(node, *stamp, delivery.bytes)) {
    parts.strikes.on_silence_ended(node, *silence);
  }
}

void CallObserver::overhear(Time now, NodeId node, const LinkEnd& fact) {
  parts_->at(now).sources.on_link(node, fact);
}

void CallObserver::overhear(Time now, NodeId node, const Opened& fact) {
  parts_->at(now).sources.on_opened(node, fact);
}

void CallObserver::overhear(Time now, NodeId node, const Sealed& fact) {
  Parts& parts = parts_->at(now);
  const NodeId receiver = parts.sources.receiver_of(fact.link);
  if (receiver == kNoNode) return;
  parts.chair.on_received(receiver, "media");
  if (parts.log.has_kicked(node, receiver)) [[unlikely]] {
    parts.call.violated(Violation::kWrongMedia, node,
                        "sent {}'s media to {} after applying its kick",
                        parts.call.name_of(fact.packet.speaker), parts.call.name_of(receiver));
  }
  if (fact.for_others) return parts.uplinks.on_relayed(node, receiver, fact.packet);
  parts.sources.on_sealed(node, receiver, fact.packet);
  if (parts.sources.is_uploading(node, receiver)) {
    if (fact.packet.speaker != node) parts.uplinks.on_relayed(node, receiver, fact.packet);
    return;
  }
  if (!parts.slots.holds_slot(node, receiver)) return;
  parts.sources.on_used(node, fact.packet, fact.during, true);
  parts.uplinks.on_forwarded(node, receiver, fact.packet);
}

void CallObserver::on_send(Time now, size_t udp_payload_bytes) {
  CallState& call = parts_->at(now).call;
  if (call.measuring()) call.results.bytes_sent += udp_payload_bytes;
}

void CallObserver::on_uplink_load(Time now, NodeId node, uint64_t total_bytes, uint64_t held_up) {
  parts_->at(now).uplinks.on_offered(node, total_bytes, held_up);
}

void CallObserver::on_control_received(Time now, NodeId node, NodeId from) {
  Parts& parts = parts_->at(now);
  parts.strikes.on_control(node);
  parts.chair.on_datagram(node, from);
  parts.call.network.on_arrival(from, node, now);
}

void CallObserver::tick(Time now) {
  Parts& parts = parts_->at(now);
  parts.review_unsaved_kicks();
  parts.chair.tick();
  parts.meetings.tick();
  parts.log.tick();
  parts.review_door();
  parts.call.network.tick(now);
  parts.roles.tick();
  parts.uplinks.tick();
  parts.sources.tick();
  parts.review_hosts();
  parts.liveness.tick();
  parts.media.tick();
  parts.strikes.tick();
}

bool CallObserver::settled() const { return parts_->strikes.settled(); }

void CallObserver::finish(Time now, bool counts_call) {
  tick(now);
  Parts& parts = *parts_;
  parts.log.finish();
  parts.strikes.finish(counts_call);
  parts.media.finish();
  if (!counts_call) return;
  parts.call.count_violations_of_lost_peers();
  ++parts.call.results.calls;
  parts.call.results.peers += parts.call.nodes();
  parts.call.results.host_changes += parts.roles.host_changes();
  parts.call.results.root_changes += parts.roles.root_changes();
}

NodeId CallObserver::host() const { return parts_->call.host(); }
NodeId CallObserver::root() const { return parts_->call.root(); }
NodeId CallObserver::parent_of(NodeId node) const { return parts_->call.parent_of(node); }
NodeId CallObserver::node_of(MemberId member) const { return parts_->call.node_of(member); }
bool CallObserver::relays_for_others(NodeId node) const {
  return parts_->uplinks.relayed_kbps(node) > 0;
}
std::string_view CallObserver::name_of(NodeId node) const { return parts_->call.name_of(node); }
bool CallObserver::is_voter(NodeId node) const { return parts_->call.is_voter(node); }
bool CallObserver::is_kept_by_servers() const { return parts_->call.is_kept_by_servers(); }
Quorum CallObserver::best_quorum() const { return parts_->call.best_quorum(); }
bool CallObserver::has_path(NodeId from, NodeId to) const {
  return parts_->call.has_path(from, to);
}
bool CallObserver::can_acknowledge(NodeId host) const { return parts_->call.can_acknowledge(host); }
bool CallObserver::is_cut_off(NodeId node) const { return parts_->call.is_cut_off(node); }
bool CallObserver::is_apart(NodeId node) const { return parts_->call.is_apart(node); }

bool CallObserver::has_children(NodeId node) const {
  for (NodeId other = 0; other < parts_->call.nodes(); ++other) {
    if (parent_of(other) == node) return true;
  }
  return false;
}

}  // namespace lanternhall::check
