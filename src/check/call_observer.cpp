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
  void set(Seat seat, bool Member::*flag, bool value) {
    Member& member = call.members[seat];
    const bool was_live = member.live();
    const bool before = std::exchange(member.*flag, value);
    const bool is_live = member.live();
    if (was_live && !is_live) {
      member.*flag = before;
      liveness.judge(seat);
      strikes.on_going(seat);
      member.*flag = value;
    }
    // Those who have yet to hear of its kick still have such a host.
    call.network.set_awake(
        seat, member.awake() && !member.outside && (!member.shunned || member.hosting != 0));
    if (is_live && !was_live) liveness.on_live(seat);
    media.update(seat);
    review_hosts();
  }

  void review_unsaved_kicks() {
    constexpr Duration kOutlastsItsAuthor = 6s;
    for (Seat seat = 0; seat < call.seats(); ++seat) {
      for (const Seat kicked : log.awaited_kicks(seat)) {
        if (!moderators.contains(seat) || !call.is_kept_by_servers()) break;
        if (call.members[seat].disconnected || call.members[kicked].shunned)
          call.members[kicked].shunned_until = call.now + kOutlastsItsAuthor;
      }
      // Until there is a host, nobody can tell that its author has gone.
      if (call.members[seat].shunned && !pardoned.contains(seat) &&
          !call.can_acknowledge(call.host()))
        call.members[seat].shunned_until = call.now + kOutlastsItsAuthor;
      const bool shunned =
          call.now < call.members[seat].shunned_until && !call.members[seat].outside;
      if (shunned == call.members[seat].shunned) continue;
      if (shunned && call.members[seat].local)
        ++call.results.excused["owed no media or host, since its kick waits to be saved"];
      set(seat, &Member::shunned, shunned);
    }
  }

  void review_door() {
    for (Seat seat = 0; seat < call.seats(); ++seat) {
      const bool outside = chair.is_outside(seat);
      if (outside == call.members[seat].outside) continue;
      if (outside && call.members[seat].local)
        ++call.results.excused["owed no media or host, since the door keeps it out"];
      set(seat, &Member::outside, outside);
    }
  }

  void review_hosts() {
    hostless.review();
    strikes.review_host();
  }

  void on_state(Seat seat, PeerState state) {
    Member& member = call.members[seat];
    if (state == PeerState::kLeft || state == PeerState::kKicked) log.on_exit(seat);
    if (state == PeerState::kConnected) media.on_joined(seat);
    const bool disconnected = state == PeerState::kDisconnected;
    if (disconnected && !member.disconnected && member.local && member.live()) {
      liveness.judge(seat);
      const bool cut_off = call.is_cut_off(seat);
      strikes.on_disconnected(seat, cut_off);
      if (call.measuring()) {
        ++call.results.disconnected;
        call.results.cut_off += cut_off ? 1 : 0;
      }
    }
    if (member.disconnected && !disconnected) liveness.on_reconnecting(seat);
    member.disconnected = disconnected;
    hostless.review(seat);
  }

  void on_applied(Seat seat, const Applied& applied) {
    call.members[seat].has_log = true;
    if (meetings.may_follow_end_of_orders(applied)) log.on_orders_ended(applied.index);
    log.on_applied(seat, applied, meetings.accounts_for(applied));
    hostless.on_applied(seat);
    if (applied.kind == EventKind::kJoin && applied.from == call.members[seat].name) {
      media.on_joined(seat);
    }
    const bool muted = applied.kind == EventKind::kMute;
    if ((muted || applied.kind == EventKind::kUnmute) &&
        applied.target == call.members[seat].name) {
      media.set_muted(seat, muted);
    }
    if (applied.kind != EventKind::kKick && applied.kind != EventKind::kMute) return;
    const Seat target = call.seat_named(applied.target);
    if (target == kNoSeat) return;
    media.on_silenced(seat, target);
    if (applied.kind == EventKind::kMute) return;
    call.members[target].kicked = true;
    set(target, &Member::departed, true);
  }

  CallState call;
  std::set<Seat> moderators;  // each by its own report
  std::set<Seat> pardoned;    // an unban has been asked for since the last kick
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

void CallObserver::add_member(Seat seat, const MemberTruth& member) {
  Parts& parts = *parts_;
  while (parts.call.seats() <= seat) {
    parts.call.members.emplace_back();
    parts.call.network.add_seat();
    parts.tree.add_seat();
    parts.slots.add_seat();
    parts.uplinks.add_seat();
    parts.sources.add_seat();
    parts.hostless.add_seat();
    parts.log.add_seat();
    parts.chair.add_seat();
    parts.meetings.add_seat();
    parts.liveness.add_seat();
    parts.media.add_seat();
    parts.strikes.add_seat();
  }
  static_cast<MemberTruth&>(parts.call.members[seat]) = member;
  parts.call.network.set_access(seat, member.access);
}

void CallObserver::started(Time now, Seat seat, Disk disk) {
  Parts& parts = parts_->at(now);
  Member& member = parts.call.members[seat];
  member.may_vote = ++member.run == 1;
  member.departed = member.kicked;
  member.has_log &= disk != Disk::kEmpty;
  member.lost_disk |= disk != Disk::kIntact;
  parts.call.network.on_started(seat);
  parts.log.on_started(seat, disk);
  parts.chair.on_started(seat);
  parts.meetings.on_started(seat);
  parts.media.on_started(seat);
  parts.set(seat, &Member::running, true);
}

void CallObserver::identify(Seat seat, MemberId id) { parts_->call.members[seat].id = id; }

void CallObserver::leaving(Time now, Seat seat) {
  parts_->at(now).meetings.on_leaving(seat);
  parts_->set(seat, &Member::departed, true);
}

void CallObserver::stopped(Time now, Seat seat) {
  Parts& parts = parts_->at(now);
  parts.set(seat, &Member::running, false);
  parts.sources.end_tenure(seat);
  parts.tree.on_stopped(seat);
  parts.slots.on_stopped(seat);
  parts.roles.on_stopped(seat);
  parts.log.on_stopped(seat);
  Member& member = parts.call.members[seat];
  member.paused = member.disconnected = member.joined = false;
  member.named_host = kNoSeat;
  member.admitted_at = member.originated_at = kLongAgo;
}

void CallObserver::lost(Time now, Seat seat) {
  stopped(now, seat);
  parts_->call.members[seat].lost = true;
  parts_->log.on_lost(seat);
}

void CallObserver::set_paused(Time now, Seat seat, bool paused) {
  parts_->at(now).set(seat, &Member::paused, paused);
}

void CallObserver::set_access(Time now, Seat seat, const Access& access) {
  Parts& parts = parts_->at(now);
  parts.call.members[seat].access = access;
  parts.call.network.set_access(seat, access);
  parts.review_hosts();
}

void CallObserver::floor_passed(Time now, uint32_t floor, Seat holder) {
  Parts& parts = parts_->at(now);
  for (Seat seat = 0; seat < parts.call.seats(); ++seat) {
    if (holder == seat || holder == kNoSeat) parts.strikes.on_stops_listening(seat, floor);
  }
  parts.call.holders[floor] = holder;
  for (Seat seat = 0; seat < parts.call.seats(); ++seat) parts.media.update(seat);
}

void CallObserver::set_rendezvous_up(Time now, bool up, bool has_quorum, uint8_t sound) {
  constexpr Duration kShortOutage = 10s;
  CallState& call = parts_->at(now).call;
  call.network.set_rendezvous_up(up, has_quorum, sound);
  if (call.down_since < now - kShortOutage) call.last_host = kNoSeat;
  call.down_since = up ? kNever : std::min(call.down_since, now);
}

void CallObserver::on_arrival(Time now, Seat seat, Seat from) {
  parts_->at(now).call.network.on_arrival(from, seat, now);
}

void CallObserver::on_keeper_forgot(Time now) {
  CallState& call = parts_->at(now).call;
  call.awaits_reopening = true;
  call.forgot_at = now;
  call.last_host = call.host();
  if (call.last_host != kNoSeat) call.last_hosts_run = call.members[call.last_host].run;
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

void CallObserver::struck(Time now, uint32_t event, Seat victim, Blow blow, uint32_t round) {
  parts_->at(now).strikes.on_struck(event, round, victim, blow);
}

void CallObserver::requested(Time now, Seat seat, const Request& request) {
  parts_->at(now).log.on_request(seat, request);
  if (request.kind == RequestKind::kKick)
    parts_->pardoned.erase(parts_->call.seat_named(request.target));
  if (request.kind == RequestKind::kUnban)
    parts_->pardoned.insert(parts_->call.seat_named(request.target));
  parts_->chair.on_request(request);
  parts_->meetings.on_request(seat, request);
  if (request.kind == RequestKind::kTransferHost) parts_->hostless.on_transfer_ordered();
}

void CallObserver::on_trace(Time now, Seat seat, const Trace& step) {
  Parts& parts = parts_->at(now);
  parts.sources.on_trace(seat, step);
  if (step.kind == TraceKind::kUploadSent) return;
  if (parts.tree.on_trace(seat, step)) parts.strikes.on_parent_changed();
  parts.slots.on_trace(seat, step);
  parts.roles.on_trace(seat, step);
  if (step.kind == TraceKind::kFeedSent) {
    return parts.liveness.on_feed_sent(seat, step.other, step.generation);
  }
  if (step.kind == TraceKind::kAdmitted || step.kind == TraceKind::kOriginated) {
    return parts.liveness.on_feed(seat, step.generation);
  }
  if (step.kind == TraceKind::kHostBegan && parts.call.members[seat].shunned)
    parts.call.network.set_awake(seat, true);
  if (step.kind == TraceKind::kHostBegan || step.kind == TraceKind::kHostEnded)
    parts.review_hosts();
  if (step.kind == TraceKind::kAttemptBegan &&
      step.detail != static_cast<uint64_t>(AttemptKind::kStandby)) {
    parts.strikes.on_attempt(seat, step.other);
  }
  if (!parts.call.members[seat].local) return;
  if (const std::string path = path_of(step); !path.empty()) ++parts.call.results.paths[path];
}

void CallObserver::on_event(Time now, Seat seat, const Event& event) {
  Parts& parts = parts_->at(now);
  parts.chair.on_event(seat, event);
  if (const auto* changed = std::get_if<StateChanged>(&event)) parts.on_state(seat, changed->state);
  if (const auto* host = std::get_if<HostChanged>(&event)) {
    parts.call.members[seat].named_host = parts.call.seat_named(host->name);
    parts.hostless.on_host_named(seat);
  }
  if (const auto* began = std::get_if<HistoryBegan>(&event))
    parts.call.members[seat].history = began->id;
  if (const auto* applied = std::get_if<Applied>(&event)) parts.on_applied(seat, *applied);
  parts.meetings.on_event(seat, event);
  if (const auto* gone = std::get_if<Forgotten>(&event)) parts.log.on_forgotten(seat, *gone);
  if (const auto* deleted = std::get_if<ChatDeleted>(&event))
    parts.log.on_deleted(deleted->through);
  if (const auto* order = std::get_if<OrderApplied>(&event);
      order && order->kind == OrderApplied::Kind::kUnban)
    parts.log.on_unbanned(seat, order->target);
  if (const auto* order = std::get_if<OrderApplied>(&event);
      order && order->kind == OrderApplied::Kind::kPromote) {
    if (const Seat target = parts.call.seat_named(order->target); target != kNoSeat)
      parts.call.members[target].promoted = true;
  }
  if (const auto* changed = std::get_if<ModeratorsChanged>(&event)) {
    parts.moderators.erase(seat);
    if (std::ranges::count(changed->names, parts.call.members[seat].name) > 0)
      parts.moderators.insert(seat);
  }
  if (const auto* acked = std::get_if<Acked>(&event)) parts.log.on_acked(seat, *acked);
  if (const auto* refused = std::get_if<Refused>(&event)) parts.log.on_refused(seat, *refused);
  if (std::holds_alternative<JoinRefused>(event) && parts.call.members[seat].local) {
    ++parts.call.results.paths["join.refused"];
  }
}

void CallObserver::on_deliver(Time now, Seat seat, const Delivery& delivery) {
  Parts& parts = parts_->at(now);
  CallState& call = parts.call;
  parts.chair.on_received(seat, "media");
  const std::optional<Stamp>& stamp = delivery.stamp;
  if (!stamp || stamp->speaker >= call.seats() ||
      (stamp->floor >= call.truth.floors && stamp->floor != kNoFloor) ||
      call.members[stamp->speaker].id != delivery.speaker) [[unlikely]] {
    call.violated(Violation::kWrongMedia, seat, "was given {} bytes that {} did not send so",
                  delivery.bytes, call.name_of(call.seat_of(delivery.speaker)));
    return;
  }
  if (parts.log.has_silenced(seat, stamp->speaker)) [[unlikely]] {
    call.violated(Violation::kWrongMedia, seat, "was given {}'s media after muting or kicking them",
                  call.name_of(stamp->speaker));
  }
  if (stamp->speaker == seat) return;
  parts.meetings.on_deliver(seat, stamp->speaker, stamp->captured);
  parts.sources.on_used(seat,
                        {delivery.packet, stamp->captured, static_cast<uint16_t>(delivery.bytes),
                         stamp->speaker, stamp->floor, stamp->kind},
                        delivery.during, false);
  if (stamp->floor != kNoFloor) parts.liveness.on_delivered(seat, *stamp);
  if (const auto silence = parts.media.on_deliver(seat, *stamp, delivery.bytes)) {
    parts.strikes.on_silence_ended(seat, *silence);
  }
}

void CallObserver::overhear(Time now, Seat seat, const LinkEnd& fact) {
  parts_->at(now).sources.on_link(seat, fact);
}

void CallObserver::overhear(Time now, Seat seat, const Opened& fact) {
  parts_->at(now).sources.on_opened(seat, fact);
}

void CallObserver::overhear(Time now, Seat seat, const Sealed& fact) {
  Parts& parts = parts_->at(now);
  const Seat receiver = parts.sources.receiver_of(fact.link);
  if (receiver == kNoSeat) return;
  parts.chair.on_received(receiver, "media");
  if (parts.log.has_kicked(seat, receiver)) [[unlikely]] {
    parts.call.violated(Violation::kWrongMedia, seat,
                        "sent {}'s media to {} after applying its kick",
                        parts.call.name_of(fact.packet.speaker), parts.call.name_of(receiver));
  }
  if (fact.for_others) return parts.uplinks.on_relayed(seat, receiver, fact.packet);
  parts.sources.on_sealed(seat, receiver, fact.packet);
  if (parts.sources.is_uploading(seat, receiver)) {
    if (fact.packet.speaker != seat) parts.uplinks.on_relayed(seat, receiver, fact.packet);
    return;
  }
  if (!parts.slots.holds_slot(seat, receiver)) return;
  parts.sources.on_used(seat, fact.packet, fact.during, true);
  parts.uplinks.on_forwarded(seat, receiver, fact.packet);
}

void CallObserver::on_send(Time now, size_t udp_payload_bytes) {
  CallState& call = parts_->at(now).call;
  if (call.measuring()) call.results.bytes_sent += udp_payload_bytes;
}

void CallObserver::on_uplink_load(Time now, Seat seat, uint64_t total_bytes, uint64_t held_up) {
  parts_->at(now).uplinks.on_offered(seat, total_bytes, held_up);
}

void CallObserver::on_control_received(Time now, Seat seat, Seat from) {
  Parts& parts = parts_->at(now);
  parts.strikes.on_control(seat);
  parts.chair.on_datagram(seat, from);
  parts.call.network.on_arrival(from, seat, now);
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
  parts.call.results.peers += parts.call.seats();
  parts.call.results.host_changes += parts.roles.host_changes();
  parts.call.results.root_changes += parts.roles.root_changes();
}

Seat CallObserver::host() const { return parts_->call.host(); }
Seat CallObserver::root() const { return parts_->call.root(); }
Seat CallObserver::parent_of(Seat seat) const { return parts_->call.parent_of(seat); }
Seat CallObserver::seat_of(MemberId member) const { return parts_->call.seat_of(member); }
bool CallObserver::relays_for_others(Seat seat) const {
  return parts_->uplinks.relayed_kbps(seat) > 0;
}
std::string_view CallObserver::name_of(Seat seat) const { return parts_->call.name_of(seat); }
bool CallObserver::is_voter(Seat seat) const { return parts_->call.is_voter(seat); }
bool CallObserver::is_kept_by_servers() const { return parts_->call.is_kept_by_servers(); }
Quorum CallObserver::best_quorum() const { return parts_->call.best_quorum(); }
bool CallObserver::has_path(Seat from, Seat to) const { return parts_->call.has_path(from, to); }
bool CallObserver::can_acknowledge(Seat host) const { return parts_->call.can_acknowledge(host); }
bool CallObserver::is_cut_off(Seat seat) const { return parts_->call.is_cut_off(seat); }
bool CallObserver::is_apart(Seat seat) const { return parts_->call.is_apart(seat); }

bool CallObserver::has_children(Seat seat) const {
  for (Seat other = 0; other < parts_->call.seats(); ++other) {
    if (parent_of(other) == seat) return true;
  }
  return false;
}

}  // namespace lanternhall::check
