#include "core/peer.h"

#include "core/courier.h"
#include "core/device_board.h"
#include "core/log/control_log.h"
#include "core/log/delivery/drafting.h"
#include "core/media/media.h"
#include "core/network/links.h"
#include "core/silent_members.h"
#include "core/status.h"
#include "core/tree/tree.h"

namespace lanternhall {
namespace {

using Stage = OwnDeparture::Stage;

// Time to empty the sockets after a freeze.
constexpr Duration kThaw = 50ms;
// Half of the longest wait that a datagram's stamp can show. The rest is for reading it late.
constexpr Duration kLongFreeze = 4s;

uint64_t seed_from(const Secret& entropy) {
  // Random draws can be seen on the wire, so the seed is folded from all of the entropy and is not
  // a piece of it.
  Reader in(entropy);
  uint64_t seed = 0;
  while (in.remaining() > 0) seed ^= in.fixed<uint64_t>();
  return seed;
}

}  // namespace

// Wires the four parts together, and ends the run.
class Peer::Parts final : private LinkListener, private FeedGate {
 public:
  Parts(PeerConfig config, uint64_t seed, const StoredState& stored, Driver& driver, Time now,
        const link::MakeCarrier& make_carrier)
      : context{std::move(config), driver, now, Random(seed)},
        links(context, *this, make_carrier),
        log(context, links, stored),
        media(context, links, log.view(), *this),
        tree(context, links, log.view(), log.host_role(), media),
        silent_members(context, links),
        courier(
            context, links, log.view(),
            [this](MemberId member) { return log.shuts_out(member) || log.guests().shuns(member); },
            stored.left_out + stored.records.size()),
        status(context, links, log.view(), log.trouble(), tree, media.late_speech()) {
    if (context.config.relay_only) media.watch({.tiles = 0});
    if (!log.failure().empty()) context.departure.reach(Stage::kGone, now);
  }

  // Runs one input, then lets the parts catch up with each other.
  template <class Input>
  void handle(Time now, Input input) {
    if (stopped()) return;
    // A long gap between inputs means that the process was frozen, since some timer is always due
    // much sooner.
    const Duration freeze = status.begun() ? now - context.now : Duration{};
    if (freeze > media::kPlayable) context.thawed_at = now + kThaw;
    context.now = std::max(context.now, now);
    if (freeze > kLongFreeze) links.on_long_freeze();
    status.begin();
    input();
    follow_log();
    if (context.place.parent != seen_parent_) log.compare_with(seen_parent_ = context.place.parent);
    if (devices_revision() != seen_devices_) review_devices();
    if (status.state() != PeerState::kConnected || leaving()) update_state();
  }

  void run_timers() {
    const Time now = context.now;
    if (links.deadline() <= now) links.on_timer();
    if (log.deadline() <= now) {
      log.on_timer();
      follow_log();
    }
    if (tree.deadline() <= now) {
      tree.on_timer();
      follow_log();
      update_state();
    }
    if (!stopped() && media.deadline() <= now) media.on_timer();
    if (!stopped() && silent_members.due()) silent_members.run(log.roster());
    if (!stopped() && courier.deadline() <= now) courier.on_timer();
  }

  Time deadline() const {
    if (stopped()) return kNever;
    return std::min({links.deadline(), log.deadline(), tree.deadline(), media.deadline(),
                     silent_members.deadline(), courier.deadline()});
  }

  void follow_log() {
    if (stopped() || std::exchange(seen_revision_, log.revision()) == log.revision()) return;
    links.set_host(log.host());
    review_devices();
    follow_limit_on_sharing();
    follow_limit_on_speech();
    media.on_log_changed();
    tree.follow_log();
    if (log.join_status() > JoinStatus::kMember) update_state();
  }

  void follow_limit_on_sharing() {
    const bool barred = !log.view().may_share(links.self().id);
    if (barred == context.gate.is_screen_barred()) return;
    const Devices before = context.gate.live();
    context.gate.set_screen_barred(barred, context.now);
    media.on_devices_changed(before);
  }

  // A limit on speech switches the devices off, as a mute does, so that none goes live when this
  // member is given the floor before its owner knows.
  void follow_limit_on_speech() {
    const bool is_in_audience = log.view().is_in_audience(links.self().id);
    if (is_in_audience == context.gate.is_in_audience()) return;
    const Devices before = context.gate.live();
    context.gate.set_in_audience(is_in_audience, context.now);
    links.revise_details();
    media.on_devices_changed(before);
    if (!is_in_audience) return;
    const control::Ledger& ledger = *log.view().ledger;
    const control::Device* chair = ledger.device(log.view().speech_limited_by());
    context.driver.notify(
        MicrophoneMuted{.by = chair ? chair->member.name : "a moderator", .is_whole_mute = true});
  }

  uint32_t devices_revision() const {
    return links.directory().devices_revision() + silent_members.revision();
  }

  void review_devices() {
    seen_devices_ = devices_revision();
    if (!stopped())
      devices.review(links.directory(), log.roster(), silent_members.list(), context.driver);
  }

  // The gate follows even in a peer that has stopped, since its switches are still stored.
  template <class Change>
  void change_gate(Time now, Change change) {
    const Devices before = context.gate.live();
    change(context.gate);
    handle(now, [&] {
      links.revise_details();
      media.on_devices_changed(before);
    });
  }

  bool leaving() const { return context.departure.is_leaving(); }
  bool stopped() const { return context.departure.has_reached(Stage::kGone); }

  Context context;
  Links links;
  ControlLog log;
  Media media;
  tree::Tree tree;
  SilentMembers silent_members;
  Courier courier;
  DeviceBoard devices;
  Status status;

 private:
  void on_message(const Contact& from, Channel channel, Reader& body) override {
    const bool asks_for_media = channel == Channel::kTree || channel == Channel::kMedia;
    if (asks_for_media && log.shuts_out(from.id)) return log.check_on(from.id);
    if (context.thawing()) return;
    // A busy machine may read what waited through a freeze long after the thaw.
    const bool is_media = channel == Channel::kFeed || channel == Channel::kMedia;
    if (is_media && from.lateness > media::kPlayable &&
        context.now - from.lateness < context.thawed_at) {
      return;
    }
    if (is_media && links.doubts_age(from.id)) return;
    switch (channel) {
      case Channel::kFeed:
        tree.on_feed(from, body);
        break;
      case Channel::kMedia:
        media.on_message(from, body);
        break;
      case Channel::kTree:
        tree.on_message(from, body);
        break;
      case Channel::kLog:
        log.on_message(from, body);
        follow_log();
        break;
      case Channel::kPresence:
        silent_members.on_message(from, body);
        break;
      case Channel::kCourier:
        courier.on_message(from, body);
        break;
      case Channel::kLink:
        break;
    }
  }

  void on_restart(MemberId member) override {
    log.on_restart(member);
    tree.on_restart(member);
  }

  void on_other_run(const Contact& from, Channel channel, Reader& body) override {
    if (context.thawing()) return;
    if (channel == Channel::kLog) log.on_other_run(from, body);
    if (channel == Channel::kTree) log.tell_if_replaced(from);
    follow_log();
  }

  void on_rejected(const Rejection& rejection) override { log.on_rejected(rejection); }
  void on_welcomed() override { log.on_welcomed(); }
  void on_visitor(const control::RunId& run, std::string_view name) override {
    log.on_visitor(run, name);
  }

  bool write_early_message(MemberId stranger, bool is_listed, Message& message) override {
    return log.knock_ahead(stranger, is_listed, message);
  }

  void on_unban(MemberId member, Reader& proof) override { log.on_unban(member, proof); }

  bool stamp(MemberId child, bool brisk, Message& message) override {
    return tree.stamp(child, brisk, message);
  }

  bool beats_slowly() const override { return tree.upstream().beats_slowly(); }

  // Once the meeting has ended, waiting for sleeping members to take over would only delay the next
  // meeting.
  bool is_last() const {
    const auto is_heard = [this](const Member& member) {
      const Contact* contact = links.find(member.id);
      return member.id != links.self().id && contact &&
             context.now - contact->last_heard < control::kPatience;
    };
    return !log.view().ledger->in_session() &&
           std::ranges::none_of(log.roster().members(), is_heard);
  }

  void update_state() {
    if (stopped()) return;
    const OwnDeparture& departure = context.departure;
    if (leaving() && !departure.has_reached(Stage::kSigningOff) &&
        (is_last() || tree.may_leave() ||
         context.now >= departure.end_of(leave_budget::kHandOver))) {
      log.leave();
    }
    if (log.join_status() == JoinStatus::kKicked) {
      stop(PeerState::kKicked);
    } else if (log.join_status() > JoinStatus::kMember) {
      stop(PeerState::kLeft);
    } else {
      status.review();
    }
  }

  void stop(PeerState last_state) {
    context.departure.reach(Stage::kGone, context.now);
    tree.shut_down();
    courier.close();
    if (leaving() || log.join_status() == JoinStatus::kRefused || last_state == PeerState::kKicked)
      links.on_left();
    status.end(last_state);
  }

  uint64_t seen_revision_ = UINT64_MAX;
  MemberId seen_parent_ = kNobody;
  uint32_t seen_devices_ = 0;
};

Peer::Peer(PeerConfig config, const StoredState& stored, Driver& driver, Time now,
           const link::MakeCarrier& make_carrier) {
  const uint64_t seed = seed_from(config.entropy);
  parts_ = std::make_unique<Parts>(std::move(config), seed, stored, driver, now, make_carrier);
}

Peer::~Peer() = default;

const std::string& Peer::failure() const { return parts_->log.failure(); }

void Peer::handle_datagram(Time now, const Address& from, std::span<uint8_t> datagram) {
  parts_->handle(now, [&] {
    if (!keeper::is_keeper_datagram(datagram)) return parts_->links.on_datagram(from, datagram);
    parts_->log.on_keeper_datagram(from, datagram);
  });
}

void Peer::handle_carrier(Time now, const std::function<void()>& input) {
  parts_->handle(now, input);
}

void Peer::handle_write_done(Time now, WriteId write, bool durable) {
  parts_->handle(now, [&] {
    parts_->log.on_write_done(write, durable);
    parts_->follow_log();
  });
}

void Peer::handle_read_done(Time now, Records records) {
  parts_->handle(now, [&] { parts_->log.on_read_done(std::move(records)); });
}

void Peer::handle_timeout(Time now) {
  parts_->handle(now, [&] { parts_->run_timers(); });
}

Time Peer::next_deadline() const { return parts_->deadline(); }

void Peer::submit(Time now, const Request& request) {
  const bool is_for_tree =
      request.kind == RequestKind::kMove || request.kind == RequestKind::kTransferHost;
  // The request would fall on someone else, or on everyone.
  if (!request.account.empty() && !control::entry_kind(request)) {
    return parts_->context.driver.notify(
        refusal_of(request.id, plainly("this request takes no account")));
  }
  if (parts_->stopped()) {
    // The log may recognise the request as a retry, and answer it.
    if (!is_for_tree && request.kind != RequestKind::kMessage) return parts_->log.submit(request);
    parts_->context.driver.notify(
        refusal_of(request.id, {Cause::kNotInCall, "this peer is no longer in the call"}));
    return;
  }
  parts_->handle(now, [&] {
    if (is_for_tree) {
      parts_->tree.submit(request);
    } else if (request.kind == RequestKind::kMessage) {
      parts_->courier.submit(request);
    } else {
      parts_->log.submit(request);
    }
  });
}

void Peer::publish(Time now, const MediaPacket& packet) {
  if (parts_->leaving() || parts_->context.config.relay_only) return;
  parts_->context.voice = Voice::kUsed;
  parts_->handle(now, [&] {
    const Context& context = parts_->context;
    // A busy machine may read what waited through a freeze long after the thaw.
    parts_->media.publish(packet, context.thawing() || packet.taken < context.thawed_at);
  });
}

bool Peer::request_keyframe(Time now, MemberId speaker) {
  bool asked = false;
  parts_->handle(now, [&] { asked = parts_->media.request_keyframe(speaker); });
  return asked;
}

void Peer::watch(Time now, Watching watch) {
  parts_->context.capped = watch.max_kbps != 0;
  parts_->context.data_use = watch.data;
  parts_->handle(now, [&] {
    parts_->links.revise_details();
    parts_->media.watch(std::move(watch));
  });
}

void Peer::set_devices(Time now, Devices devices, Time since) {
  parts_->change_gate(now,
                      [&](SendGate& gate) { gate.set_switches(devices, std::min(since, now)); });
}

void Peer::set_screen_ended(Time now, bool ended) {
  parts_->change_gate(now, [&](SendGate& gate) { gate.set_screen_ended(ended); });
}

const SendGate& Peer::gate() const { return parts_->context.gate; }

void Peer::sift_screen(Time now, const std::function<bool(ByteView)>& stays) {
  parts_->handle(now, [&] { parts_->media.sift_screen(stays); });
}

void Peer::expect_voice() {
  parts_->context.voice = std::max(parts_->context.voice, Voice::kUnused);
}

void Peer::hold_requests(Time now, bool holds) {
  if (!parts_->stopped()) parts_->handle(now, [&] { parts_->log.hold_requests(holds); });
}

void Peer::set_away(Time now, bool away, Time since) {
  expect_voice();
  parts_->change_gate(now, [&](SendGate& gate) { gate.set_away(away, std::min(since, now)); });
}

void Peer::set_last_resort(Time now, bool last_resort) {
  parts_->context.last_resort = last_resort;
  parts_->handle(now, [&] { parts_->links.revise_details(); });
}

void Peer::set_processor(Time now, uint32_t datagrams_per_second) {
  parts_->handle(now, [&] { parts_->context.datagrams_per_second = datagrams_per_second; });
}

void Peer::leave(Time now) {
  parts_->handle(now, [&] { parts_->log.begin_leaving(); });
}

const OwnDeparture& Peer::departure() const { return parts_->context.departure; }

void Peer::prepare_to_sleep(Time now) {
  parts_->handle(now, [&] { parts_->log.set_resting(true); });
}

void Peer::announce_closing(Time now) {
  parts_->handle(now, [&] { parts_->log.announce_closing(); });
}

bool Peer::ready_to_sleep() const {
  return parts_->stopped() || (parts_->tree.may_sleep() && parts_->log.released());
}

void Peer::set_local_addresses(std::vector<Address> addresses,
                               const std::array<Address, 2>& default_sources) {
  parts_->context.config.default_sources = default_sources;
  parts_->context.config.local_addresses = std::move(addresses);
}

void Peer::look_for_paths(Time now) {
  parts_->handle(now, [&] { parts_->links.on_network_changed(); });
}

void Peer::network_changed(Time now) {
  parts_->handle(now, [&] {
    parts_->links.on_network_changed();
    parts_->log.set_resting(false);
  });
}

void Peer::handle_refusal(Time now, const Address& address) {
  parts_->handle(now, [&] { parts_->links.on_refused(address); });
}

void Peer::handle_reconnection(Time now, const Address& server) {
  parts_->handle(now, [&] {
    parts_->links.on_reconnected(server);
    parts_->log.on_keeper_reconnected(server);
  });
}

void Peer::move_rendezvous(Time now, size_t server, const Address& address) {
  parts_->handle(now, [&] { parts_->links.move_rendezvous(server, address); });
}

MemberId Peer::id() const { return parts_->links.self().id; }

bool Peer::may_send() const { return parts_->log.view().may_send; }

bool Peer::is_appointed() const {
  const Member* own = parts_->log.view().moderator(id());
  return own != nullptr && own->appointed();
}

PeerState Peer::state() const { return parts_->status.state(); }

std::string_view Peer::name_of(MemberId member) const {
  const Member* known = parts_->log.roster().find(member);
  return known != nullptr ? std::string_view(known->name) : std::string_view();
}

MemberId Peer::id_of(std::string_view name) const {
  const Member* known = parts_->log.roster().find_by_sight(name);
  return known != nullptr ? known->id : kNobody;
}

void Peer::outline(Footprint& footprint) const {
  footprint.add(*parts_);
  parts_->links.directory().outline(footprint);
  parts_->media.outline(footprint, parts_->links.directory());
  parts_->tree.outline(footprint);
}

std::vector<PathSummary> Peer::paths() const {
  constexpr Duration kHeardWithin = 3s;
  std::vector<PathSummary> paths;
  for (const Contact& contact : parts_->links.contacts()) {
    if (contact.last_heard < parts_->context.now - kHeardWithin) continue;
    const Member* member = parts_->log.roster().find(contact.id);
    const link::Link* link = parts_->links.directory().current(contact.id);
    if (member == nullptr || link == nullptr) continue;
    const flow::DatagramTotals in = link->inflow.totals();
    const flow::DatagramTotals out = link->outflow.totals();
    paths.push_back({.name = member->name,
                     .direct = contact.path == Path::kDirect,
                     .round_trip = contact.round_trip,
                     .in = {in.arrived, in.lost, contact.queue},
                     .out = {out.arrived, out.lost, link->outflow.queue().value_or(Duration{})}});
  }
  return paths;
}

const MeetingState& Peer::meeting() const { return parts_->log.meeting(); }

PeerStats Peer::stats() const {
  const ControlLog& log = parts_->log;
  PeerStats stats{.term = log.term(),
                  .voter = log.is_voter(),
                  .council = log.council_policy(),
                  .receives_video = parts_->media.receives_video(),
                  .uplink_kbps = parts_->links.self().profile.uplink_kbps,
                  .downlink_kbps = parts_->links.self().profile.downlink_kbps,
                  .counters = parts_->context.counters};
  const DeviceBoard::Entry own{id(), gate().live(), {.away = gate().is_away()}};
  for (const Member& member : log.roster().members()) {
    const auto [_, devices, availability] = member.id == id() ? own : parts_->devices.of(member.id);
    stats.members.push_back({member.name, member.moderator, log.view().silences(member.id),
                             member.relay_only ? Devices{false, false, false} : devices,
                             availability, member.stand_in, member.id, member.relay_only,
                             member.account, member.by_grant, member.is_service});
    if (member.id == log.host()) stats.host = member.name;
  }
  stats.banned = log.view().banned();
  parts_->tree.add_stats(stats);
  parts_->media.add_stats(stats);
  return stats;
}

}  // namespace lanternhall
