#include "access/devices.h"

#include <utility>

namespace lanternhall::access {
namespace {

constexpr Duration kTick = 5ms;

}  // namespace

Device::Device(World& world, uint8_t number, std::string its_name, const Invite& its_invite)
    : name(std::move(its_name)),
      identity{number},
      invite(its_invite),
      world_(world),
      address_(world.fresh_address()) {}

void Device::start() {
  kill();
  writes_.clear();
  reads_.clear();
  events.clear();
  turned_away.clear();
  const uint16_t run = ++world_.runs_;
  PeerConfig config{.suite = &cheap_suite(),
                    .call_secret = invite.secret,
                    .invite_code = invite.code,
                    .identity = identity,
                    .entropy = {static_cast<uint8_t>(run), static_cast<uint8_t>(run >> 8)},
                    .rendezvous = {World::rendezvous()},
                    .creates_call = world_.runs_ == 1,
                    .council = world_.council_,
                    .name = name,
                    .region = name,
                    .uplink_kbps = 10'000,
                    .max_children = max_children};
  config.other_secrets = other_secrets;
  config.folders_code = folders_code_;
  config.beacon = Secret{0, 1};
  config.wall_clock = world_.now().time_since_epoch() - clock_behind;
  if (!behind_nat) config.local_addresses = {address_};
  peer_ =
      std::make_unique<Peer>(std::move(config), disk, static_cast<Driver&>(*this), world_.now());
}

void Device::begin_to_leave() { peer_->leave(world_.now()); }

void Device::leave() {
  begin_to_leave();
  EXPECT_TRUE(stops());
  world_.run_for(100ms);
}

void Device::set_away() { peer_->set_away(world_.now(), true); }

void Device::roam() {
  address_ = world_.fresh_address();
  sent_to_.clear();
  peer_->network_changed(world_.now());
}

RequestId Device::request(RequestKind kind, const std::string& target, const std::string& text) {
  const RequestId id = ++last_request_;
  if (kind == RequestKind::kChat) lines_[id] = text;
  peer_->submit(world_.now(), {id, kind, target, text});
  return id;
}

bool Device::is_acked(RequestId id, Duration within) {
  return world_.run_until([&] { return answers_.contains(id); }, within) && !answers_[id];
}

std::string Device::refusal(RequestId id, Duration within) {
  return is_acked(id, within) || !answers_.contains(id) ? "" : answers_[id].value_or("");
}

bool Device::connects(Duration within) {
  const auto connected = [this] { return state() == PeerState::kConnected; };
  return world_.run_until([&] { return connected() || !running(); }, within) && connected();
}

bool Device::waits(Duration within) {
  return world_.run_until([this] { return state() == PeerState::kWaiting; }, within);
}

bool Device::stops(Duration within) {
  return world_.run_until([this] { return !running(); }, within);
}

std::vector<std::string> Device::members() const {
  std::vector<std::string> names;
  for (const auto& member : stats().members) names.push_back(member.name);
  return names;
}

std::vector<Applied> Device::applied(EventKind kind) const {
  std::vector<Applied> found;
  for (const Event& event : events) {
    const auto* each = std::get_if<Applied>(&event);
    if (each != nullptr && each->kind == kind) found.push_back(*each);
  }
  return found;
}

void Device::send(const Address& to, ByteView datagram, Cargo /*cargo*/) {
  if (offline) return;
  sent_to_.emplace(to.ip, to.port);
  world_.carry({address_, to, {datagram.begin(), datagram.end()}});
}

void Device::receive(const Address& from, Bytes& datagram) {
  if (!peer_ || asleep || offline || (behind_nat && !sent_to_.contains({from.ip, from.port})))
    return;
  peer_->handle_datagram(world_.now(), from, datagram);
}

void Device::notify(const Event& event) {
  events.push_back(event);
  if (const auto* each = std::get_if<Applied>(&event)) {
    world_.note_applied(*each);
  } else if (const auto* acked = std::get_if<Acked>(&event)) {
    EXPECT_TRUE(answers_.emplace(acked->request, std::nullopt).second) << "answered twice";
  } else if (const auto* refused = std::get_if<Refused>(&event)) {
    EXPECT_TRUE(
        answers_.emplace(refused->request, refused->may_have_applied ? "" : refused->why).second)
        << "answered twice";
    if (refused->may_have_applied) return;
    EXPECT_TRUE(!lines_.contains(refused->request) ||
                world_.settled_lines_.insert(lines_[refused->request]).second)
        << "refused, though applied";
  } else if (const auto* ended = std::get_if<JoinRefused>(&event)) {
    turned_away = ended->why;
  } else if (const auto* replaced = std::get_if<InviteReplaced>(&event)) {
    world_.newest_invite = invite = {replaced->call_secret, replaced->code};
    confirm_entry();
  }
}

void Device::tick() {
  if (!peer_ || asleep) return;
  const Time now = world_.now();
  for (DiskWrite& write : std::exchange(writes_, {})) {
    const WriteId id = write.id;
    peer_->handle_write_done(now, id, !disk_full && disk.apply(std::move(write)));
  }
  for (const DiskRead& read : std::exchange(reads_, {}))
    peer_->handle_read_done(now, disk.read(read));
  if (peer_->next_deadline() <= now) peer_->handle_timeout(now);
}

World::World(CouncilPolicy council, size_t max_calls)
    : max_calls_(max_calls),
      keeper_({.suite = &cheap_suite(), .secret = {2}}, *this),
      council_(council) {
  restart_rendezvous();
  keeper_.start(now_ - 1min);
  while (keeper_.deadline() < now_) keeper_.handle_timer(std::max(keeper_.deadline(), now_ - 1min));
}

void World::empty_the_keepers_disk() {
  keeper_.stop();
  keeper_.roll_back_to(kLongAgo);
  keeper_.start(now_);
}

void World::keep_chat_for_days(uint32_t days) {
  keeper_.stop();
  keeper_.config().limits.chat_days = days;
  keeper_.start(now_);
}

void World::restart_rendezvous() {
  RendezvousServer::Output& output = *this;
  server_ =
      std::make_unique<RendezvousServer>(cheap_suite(), Secret{}, output, max_calls_, kShards);
}

Device& World::add(const std::string& name) {
  return devices_.emplace_back(*this, static_cast<uint8_t>(devices_.size()), name, newest_invite);
}

Device& World::second_device_of(const Device& first) {
  Device& second = add(first.name);
  second.identity = first.identity;
  return second;
}

Device& World::copy_of(const Device& first) {
  Device& second = second_device_of(first);
  second.disk = first.disk;
  return second;
}

Device& World::join(const std::string& name) {
  Device& device = add(name);
  device.start();
  EXPECT_TRUE(device.connects()) << name << ": " << device.turned_away;
  return device;
}

void World::gather(size_t size) {
  while (devices_.size() < size) join("m" + std::to_string(devices_.size()));
  run_for(3s);
}

Device& World::host() {
  const auto hosts = [](const Device& device) {
    return device.running() && !device.asleep && device.stats().host == device.name;
  };
  const auto found = std::ranges::find_if(devices_, hosts);
  LANTERNHALL_REQUIRE(found != devices_.end());
  return *found;
}

void World::run_for(Duration length) {
  for (const Time end = now_ + length; now_ < end;) {
    now_ += kTick;
    while (!in_flight_.empty() && in_flight_.begin()->first <= now_) {
      Datagram datagram = std::move(in_flight_.extract(in_flight_.begin()).mapped());
      if (datagram.to == rendezvous() && keeper::is_keeper_datagram(datagram.bytes)) {
        keeper_.handle_datagram(now_, datagram.from, datagram.bytes);
      } else if (datagram.to == rendezvous()) {
        server_->handle_datagram(now_, datagram.from, datagram.bytes);
      }
      for (Device& device : devices_) {
        if (datagram.to == device.address()) device.receive(datagram.from, datagram.bytes);
      }
    }
    if (keeper_.deadline() <= now_) keeper_.handle_timer(now_);
    for (Device& device : devices_) device.tick();
  }
}

bool World::run_until(const std::function<bool()>& done, Duration within) {
  for (const Time end = now_ + within; !done() && now_ < end;) run_for(kTick);
  return done();
}

void World::send(const Address& to, ByteView datagram) {
  carry({rendezvous(), to, {datagram.begin(), datagram.end()}});
}

void World::carry(Datagram datagram) {
  if (!tap || tap(datagram)) in_flight_.emplace(now_ + one_way, std::move(datagram));
}

void World::note_applied(const Applied& event) {
  if (may_fork) return;
  const std::tuple content(event.kind, event.from, event.target, event.text);
  const auto [known, first] = log_.emplace(event.index, content);
  EXPECT_EQ(known->second, content) << "index " << event.index;
  EXPECT_TRUE(!first || event.kind != EventKind::kChat || settled_lines_.insert(event.text).second)
      << "applied, though refused or applied before: " << event.text;
}

}  // namespace lanternhall::access
