#include "keeper/bed.h"

#include "core/keeper/server/chain.h"

namespace lanternhall::keeper::testing {

Member::Member(Bed& bed, const ClientConfig& config, const Address& at)
    : address(at), client(config, *this), bed_(bed), config_(config) {}

Texts Member::texts() const {
  Texts all;
  for (const Entry& entry : log) all.emplace_back(entry.body.begin(), entry.body.end());
  return all;
}

void Member::send(const Address& to, ByteView datagram) { bed_.send(address, to, datagram); }

Duration Member::date() const { return bed_.now.time_since_epoch() + date_ahead; }

void Member::on_snapshot(const Snapshot& given) {
  snapshot = given;
  start = given.covers.position;
  log.clear();
}

void Member::on_entry(Position position, Term term, ByteView body) {
  LANTERNHALL_REQUIRE(position > start && position <= last() + 1);
  log.resize(position - start - 1);
  log.push_back({term, {body.begin(), body.end()}});
}

bool Member::look() {
  client.stay_connected(true);
  client.refresh();
  bed_.run_for(6 * bed_.delay + 20ms);
  return bed_.run_until([this] { return client.view().status != AccessStatus::kUnknown; });
}

bool Member::read(Position after) {
  client.read(after);
  return bed_.run_until([this] { return !client.is_reading(); }, 60s);
}

void Member::stand(Purpose purpose) {
  const View& view = client.view();
  const Term own = log.empty() ? 0 : log.back().term;
  reign = {
      purpose == Purpose::kReopen ? std::max(view.newest.history, reign.history) + 1 : view.history,
      std::max(view.newest.term, own) + 1};
  client.stand({.purpose = purpose,
                .reign = reign,
                .after = purpose == Purpose::kReopen ? last() : std::max(commit, start),
                .authority = authority});
}

bool Member::win(Purpose purpose) {
  if (purpose != Purpose::kCreate && !look()) return false;
  stand(purpose);
  bed_.run_until([this] { return client.office() != Office::kStanding; });
  return client.office() == Office::kElected;
}

void Member::lead() {
  LANTERNHALL_REQUIRE(client.base().position <= last());
  log.resize(client.base().position - start);
  client.lead();
}

bool Member::host(Purpose purpose) {
  if (!win(purpose)) return false;
  lead();
  return bed_.run_until([this] { return client.confirmed_at() != kLongAgo; });
}

bool Member::create() {
  if (!win(Purpose::kCreate)) return false;
  log = {{reign.term, bytes_of("first")}};
  client.open({.access = {Change::link(bed_.suite, config_.secret), Change::promote(id())},
               .entries = log});
  return bed_.run_until([this] { return client.stored() == 1; });
}

bool Member::reopen(const std::vector<Change>& access) {
  if (!win(Purpose::kReopen)) return false;
  log.push_back({reign.term, bytes_of("reopened")});
  Opening opening{{Change::link(bed_.suite, config_.secret)}, true, snapshot, log};
  opening.access.insert(opening.access.end(), access.begin(), access.end());
  if (const Position base = client.base().position; base > start && !client.view().may_take_back) {
    opening.afresh = false;
    opening.snapshot.reset();
    opening.entries.assign(log.begin() + static_cast<ptrdiff_t>(base - start), log.end());
  }
  client.open(std::move(opening));
  return bed_.run_until([this] { return client.stored() == last(); });
}

void Member::append(std::string_view text, std::vector<Change> changes) {
  log.push_back({reign.term, bytes_of(text), std::move(changes)});
  client.append(log.back());
}

bool Member::say(std::string_view text, std::vector<Change> changes) {
  append(text, std::move(changes));
  bed_.run_until(
      [this] { return client.stored() == last() || client.office() != Office::kHosting; });
  return client.stored() == last();
}

Change Member::endorsed(Change change) {
  change.endorsement = endorse(bed_.suite, config_.identity, config_.record, change, ++orders_);
  return change;
}

Bed::Bed(size_t servers, uint64_t seed, const Limits& limits, const CipherSuite& given_suite)
    : suite(given_suite), random(seed) {
  ServerConfig config{.suite = &suite, .secret = secret_of(100), .limits = limits};
  for (size_t index = 0; servers > 1 && index < servers; ++index) {
    config.servers.push_back(address_of(index));
  }
  for (config.server = 0; config.server < servers; ++config.server) {
    config.entropy = suite.hash({}, encode(random.next()));
    servers_.emplace_back(*this, config);
  }
  for (Station& station : servers_) station.model.start(now);
  run_until([&] {
    return std::ranges::all_of(servers_, [](Station& station) {
      return station.model.server()->condition() == Condition::kServing;
    });
  });
}

bool Bed::serves(size_t index) {
  return server(index).is_up() && server(index).server()->condition() == Condition::kServing;
}

size_t Bed::texts_on_disks() {
  constexpr size_t kChecksumBytes = 4;
  size_t count = 0;
  for (Station& station : servers_) {
    for (const ByteView bytes : station.model.rows()) {
      Reader in(bytes.first(bytes.size() - kChecksumBytes));
      const auto row = read_as<Row>(in);
      const auto* item = std::get_if<ItemRow>(&row.body);
      count += item && !item->text.empty() ? 1 : 0;
    }
  }
  return count;
}

void Bed::restart_after(size_t index, Duration length) {
  server(index).config().wall_clock += length;
  restart(index);
  if (length > Duration{}) state_last_stop(index, length);
}

void Bed::state_last_stop(size_t index, Duration length) {
  Server& running = *server(index).server();
  LANTERNHALL_REQUIRE(!running.stops().empty());
  running.state_stop(now, running.stops().back().id, length);
  server(index).handle_timer(now);
}

void Bed::restart(size_t index, Time disk_of) {
  server(index).stop();
  if (disk_of != kNever) server(index).roll_back_to(disk_of);
  now += 1ms;
  server(index).start(now);
}

size_t Bed::add_machine_for(size_t index) {
  ServerConfig config = server(index).config();
  config.entropy = suite.hash({}, encode(random.next()));
  servers_.emplace_back(*this, config);
  return servers_.size() - 1;
}

ClientConfig Bed::config_of(uint8_t person, uint8_t call) {
  ClientConfig config{.suite = &suite,
                      .identity = suite.signing_key(secret_of(person)),
                      .boot = BootId{++runs_},
                      .entropy = suite.hash({}, encode(random.next())),
                      .record = {call, 1},
                      .secret = kFirstSecret};
  for (const Station& station : servers_) config.servers.push_back(station.address);
  return config;
}

Member& Bed::add(const ClientConfig& config) {
  return members_.emplace_back(*this, config, Address::v4(0x0b000000 + members_.size(), 5000));
}

void Bed::set_cut(const Address& a, const Address& b, bool is_cut) {
  if (is_cut) {
    cut_.insert(std::minmax(a, b));
  } else {
    cut_.erase(std::minmax(a, b));
  }
}

void Bed::send(const Address& from, const Address& to, ByteView datagram) {
  LANTERNHALL_REQUIRE(datagram.size() <= kMaxBytes && is_keeper_datagram(datagram));
  Flying flying{from, to, {datagram.begin(), datagram.end()}};
  if ((tap && !tap(from, to, flying.bytes)) || cut_.contains(std::minmax(from, to))) return;
  Time arrives = now + delay;
  for (const Station& station : servers_) {
    if (station.address == to) arrives = std::max(arrives, station.thaws);
  }
  for (int copies = random.chance(repeats) ? 2 : 1; copies > 0; --copies) {
    if (random.chance(loss)) continue;
    const Duration extra = random.between({}, random.chance(stragglers) ? 6s : jitter);
    flying_.emplace(arrives + extra, flying);
    LANTERNHALL_REQUIRE(flying_.size() < 5000);
  }
}

void Bed::deliver(const Flying& datagram) {
  for (Station& station : servers_) {
    if (station.address != datagram.to || !station.is_named) continue;
    station.model.handle_datagram(now, datagram.from, datagram.bytes);
  }
  for (Member& member : members_) {
    if (member.address != datagram.to || !member.is_up) continue;
    member.client.handle_datagram(now, datagram.from, datagram.bytes);
  }
}

bool Bed::run_until(const std::function<bool()>& is_done, Duration within) {
  const Time end = now + within;
  for (size_t spins = 0;; ++spins) {
    const bool done = is_done();
    Time next = end;
    for (Member& member : members_) {
      if (!member.is_up) continue;
      member.client.poll(now);
      next = std::min(next, member.client.deadline());
    }
    if (done || now >= end) return done;
    for (const Station& station : servers_) next = std::min(next, station.deadline());
    if (!flying_.empty()) next = std::min(next, flying_.begin()->first);
    if (next > now) spins = 0;
    LANTERNHALL_REQUIRE(spins < 100'000);
    now = std::max(now, next);
    for (Station& station : servers_) {
      if (station.deadline() <= now) station.model.handle_timer(now);
    }
    if (!flying_.empty() && flying_.begin()->first <= now) {
      deliver(flying_.extract(flying_.begin()).mapped());
    }
  }
}

}  // namespace lanternhall::keeper::testing
