#include "tab/fake_tabs.h"

#include <fmt/format.h>

namespace lanternhall::browser {
namespace {

constexpr Duration kToServer = 15ms;

Address udp_address(size_t place) { return Address::v4(0x2d000000 + place, 7100); }

}  // namespace

FakeTab::FakeTab(FakeSite& site, FakeProfile& profile, const std::string& name,
                 const std::string& link)
    : web_rtc(
          site.internet,
          {[this](ConnectionId id, const std::string& sdp) {
             soon([=](Tab& tab, Time now) { tab.on_offer(now, id, sdp); });
           },
           [this](ConnectionId id) {
             soon([=](Tab& tab, Time now) { tab.on_connected(now, id); });
           },
           [this](ConnectionId id, size_t track) { tab_->on_blank(id, track); },
           [this](ConnectionId id, Bytes frame) {
             soon([=](Tab& tab, Time now) mutable { tab.on_frame(now, id, frame); });
           },
           [this](ConnectionId id) { input([&](Tab& tab, Time now) { tab.on_model(now, id); }); }}),
      site_(site),
      profile_(profile) {
  Visit visit{"example.org", {}, site.internet.time.now().time_since_epoch()};
  Writer(visit.entropy).fixed(site.internet.random.next());
  tab_.emplace(Browser{web_rtc, *this, *this, *this}, visit, site.internet.time.now());
  input(
      [&](Tab& tab, Time now) { name.empty() ? tab.look(now, link) : tab.join(now, name, link); });
}

void FakeTab::input(const std::function<void(Tab&, Time)>& work) {
  if (!tab_) return;
  const Time now = site_.internet.time.now();
  work(*tab_, now);
  const Time due = std::max(tab_->end_turn(now - turn_takes(), now), now + 1ms);
  if (due >= timer_) return;
  timer_ = due;
  later(due - now, [this, due](Tab& tab, Time then) {
    if (timer_ != due) return;
    timer_ = kNever;
    tab.handle_timeout(then);
  });
}

void FakeTab::later(Duration wait, std::function<void(Tab&, Time)> work) {
  if (runs_every > 0s) {
    const Duration due = site_.internet.time.now().time_since_epoch() + wait;
    wait += runs_every - (due + runs_every * (web_rtc.number() % 7) / 7) % runs_every;
  }
  site_.internet.time.after(wait, [this, work = std::move(work)] { input(work); });
}

void FakeTab::soon(std::function<void(Tab&, Time)> work) {
  runs_every > 0s ? later(0s, std::move(work)) : input(work);
}

void FakeTab::crash() {
  web_rtc.crash();
  tab_.reset();
  profile_.locks.erase(key_);
}

void FakeTab::ask(const nlohmann::json& request) {
  const nlohmann::json message{{"number", ++requests_}, {"request", request}};
  input([&](Tab& tab, Time now) { tab.on_page_message(now, message.dump()); });
}

std::string FakeTab::save(const std::string& what) {
  if (view["ended"] == true) return view["files"][what][0]["text"];
  ask({{"do", "save"}, {"what", what}});
  return latest["files"].empty() ? "" : latest["files"][0]["text"];
}

std::string FakeTab::save_kept_minutes(size_t number) {
  tab_->save_kept_minutes(number, 0);
  return latest["kept_minutes"][0]["text"];
}

void FakeTab::open(size_t server, std::string_view url) {
  Socket& socket = sockets_.at(server);
  socket.greeted_as = {};
  socket.place = url.empty()
                     ? site_.serves_page
                     : std::ranges::find(site_.servers_, url, &FakeSite::Server::url)->place;
  // The page's own name has every server's address, and a browser tries the next.
  if (url.empty() && !site_.servers_[socket.place].rendezvous)
    socket.place = (socket.place + 1) % site_.servers_.size();
  site_.dialled.emplace_back(site_.internet.time.now(), socket.place);
  later(2 * kToServer, [this, server, &socket, number = ++socket.number](Tab& tab, Time now) {
    if (number != socket.number) return;
    site_.servers_[socket.place].rendezvous ? tab.on_socket_open(server)
                                            : tab.on_socket_closed(now, server);
  });
}

void FakeTab::close(size_t server) {
  ++sockets_.at(server).number;
  sockets_.at(server).greeted_as = {};
}

std::set<size_t> FakeTab::servers() const {
  std::set<size_t> places;
  for (const Socket& socket : sockets_) {
    if (is_known(socket.greeted_as)) places.insert(socket.place);
  }
  return places;
}

void FakeTab::send(size_t server, ByteView message) {
  site_.internet.time.after(kToServer,
                            [this, server, bytes = Bytes(message.begin(), message.end())] {
                              site_.on_message(sockets_.at(server), bytes);
                            });
}

void FakeTab::from_server(size_t server, Bytes message) {
  later(kToServer, [this, server, number = sockets_[server].number, message = std::move(message)](
                       Tab& tab, Time now) {
    if (number == sockets_[server].number) tab.on_socket_message(now, server, message);
  });
}

void FakeTab::list(std::string_view prefix) {
  later(2ms, [this, prefix = std::string(prefix)](Tab& tab, Time /*now*/) {
    for (const auto& [key, entries] : profile_.entries) {
      if (key.starts_with(prefix)) tab.on_listed(key, entries);
    }
    tab.on_all_listed();
  });
}

void FakeTab::load(std::string_view key) {
  later(5ms, [this, key = std::string(key)](Tab& tab, Time now) {
    if (!profile_.has_storage) return tab.on_loaded(now, Tab::Loading::kNoStorage, {});
    if (!profile_.locks.insert(key).second) return tab.on_loaded(now, Tab::Loading::kLocked, {});
    key_ = key;
    tab.on_loaded(now, Tab::Loading::kRead, profile_.entries[key]);
  });
}

void FakeTab::store(ByteView entry, bool replaces_all) {
  later(8ms, [this, replaces_all, bytes = Bytes(entry.begin(), entry.end())](Tab& tab, Time now) {
    if (profile_.is_full) return tab.on_stored(now, "QuotaExceededError");
    std::vector<Bytes>& entries = profile_.entries[key_];
    if (replaces_all) entries.clear();
    entries.push_back(bytes);
    tab.on_stored(now, {});
  });
}

void FakeTab::post(std::string_view message) {
  const auto parsed = nlohmann::json::parse(message);
  if (!parsed.contains("view")) return latest.update(parsed);
  view = parsed["view"];
  ++views;
  later(draws_in, [](Tab& tab, Time now) { tab.on_view_taken(now); });
  for (const nlohmann::json& line : view["lines"]) {
    all_lines += line.dump() + "\n";
    if (line["kind"] == "chat") chat_lines.push_back(line["text"]);
    if (line["kind"] == "warning") warnings.push_back(line["text"]);
  }
}

void FakeTab::report(std::string_view line) {
  site_.transcript += fmt::format(
      "{:.3f} {} {}", to_seconds(site_.internet.time.now().time_since_epoch()), key_, line);
}

FakeSite::Server::Server(FakeSite& its_site, const keeper::ServerConfig& config)
    : site(its_site),
      place(config.server),
      name(fmt::format("s{}.example.org:7100", place)),
      url(fmt::format("https://s{}.elsewhere.example", place)),
      keeper(config, *this) {}

void FakeSite::Server::send(const Address& to, ByteView datagram) {
  if (gateway::is_page(to)) return site.pass(place, to, gateway::Datagram{datagram});
  site.internet.time.after(1ms, [this, to, bytes = Bytes(datagram.begin(), datagram.end())] {
    Server& partner = site.servers_.at(to.ip.back());
    if (partner.rendezvous && site.carries(place, partner.place))
      partner.keeper.handle_datagram(site.internet.time.now(), udp_address(place), bytes);
  });
}

void FakeSite::add_servers(size_t count) {
  keeper::ServerConfig config{.suite = &real_suite(), .secret = {2}, .entropy = {3}};
  for (size_t place = 0; count > 1 && place < count; ++place)
    config.servers.push_back(udp_address(place));
  for (Server& server : servers_) server.keeper.config().servers = config.servers;
  for (size_t place = servers_.size(); place < count; ++place) {
    config.server = config.entropy[1] = place;
    servers_.emplace_back(*this, config);
  }
}

FakeSite::FakeSite(size_t servers) {
  add_servers(servers);
  tick();
  for (size_t place = 0; place < servers; ++place) set_up(true, place);
  internet.time.run_for(10s);
}

void FakeSite::grow() {
  add_servers(gateway::kMostServers);
  for (const Server& server : servers_) set_up(true, server.place);
}

void FakeSite::replace_server() {
  kill(0);
  empty_disk();
  ++servers_[0].keeper.config().secret[0];
  set_up(true);
}

void FakeSite::kill(size_t place) {
  for (FakeTab& tab : tabs_) {
    for (size_t server = 0; server < tab.sockets_.size(); ++server) {
      const FakeTab::Socket& socket = tab.sockets_[server];
      if (socket.place != place || !is_known(socket.greeted_as)) continue;
      tab.later(kToServer, [server](Tab& inner, Time now) { inner.on_socket_closed(now, server); });
    }
  }
  set_up(false, place);
}

void FakeSite::afflict(size_t place, Ailment ailment) {
  sick_ = place;
  ailment_ = ailment;
  keeper::ModelServer& keeper = servers_.at(place).keeper;
  keeper.set_disk_failing(ailment == Ailment::kFailingDisk);
  keeper.set_disk_hung(ailment == Ailment::kHungDisk);
  keeper.server()->set_short_of_room(ailment == Ailment::kShortOfRoom);
  if (ailment == Ailment::kDead) set_up(false, place);
}

bool FakeSite::carries(size_t from, size_t to) const {
  using enum Ailment;
  if (from != sick_ && to != sick_) return true;
  if (ailment_ == (to == sick_ ? kDeaf : kDumb)) return false;
  const size_t other = to == sick_ ? from : to;
  if (other >= servers_.size()) return ailment_ != kCutFromMembers;
  const bool is_next = other == (sick_ + 1) % servers_.size();
  return ailment_ != kCutFromPartners && ailment_ != (is_next ? kCutFromNext : kCutFromPrevious);
}

void FakeSite::tick() {
  const Time now = internet.time.now();
  for (Server& server : servers_) {
    if (server.keeper.deadline() <= now) server.keeper.handle_timer(now);
  }
  internet.time.after(5ms, [this] { tick(); });
}

void FakeSite::set_up(bool up, size_t place) {
  Server& server = servers_.at(place);
  up ? server.keeper.start(internet.time.now()) : server.keeper.stop();
  server.rendezvous.reset();
  if (up)
    server.rendezvous.emplace(real_suite(), Secret{1},
                              static_cast<RendezvousServer::Output&>(server));
  for (FakeTab& tab : tabs_) {
    for (FakeTab::Socket& socket : tab.sockets_) {
      if (socket.place == place) socket.greeted_as = {};
    }
  }
}

void FakeSite::on_message(FakeTab::Socket& from, ByteView bytes) {
  Server& server = servers_[from.place];
  const std::optional<gateway::Message> message = gateway::decode(bytes);
  if (!server.rendezvous || !message || !carries(servers_.size(), from.place)) return;
  ++messages.at(from.place);
  if (const auto* hello = std::get_if<gateway::Hello>(&*message)) {
    from.greeted_as = gateway::address_of_page(real_suite(), hello->token);
    gateway::Welcome welcome{
        .version = version, .udp_port = 7100, .place = static_cast<uint8_t>(from.place)};
    for (const Server& one : servers_) {
      if (servers_.size() > 1) welcome.servers.push_back({one.name, one.url});
    }
    welcome.wants_statistics = wants_statistics;
    if (has_turn) {
      welcome.turn.emplace();
      for (const std::string& url : turn_urls) welcome.turn->urls.push_back(url);
    }
    pass(from.place, from.greeted_as, welcome);
  }
  if (!is_known(from.greeted_as)) return;
  if (const auto* datagram = std::get_if<gateway::Datagram>(&*message)) {
    if (!keeper::is_keeper_datagram(datagram->bytes)) {
      server.rendezvous->handle_datagram(internet.time.now(), from.greeted_as, datagram->bytes);
    } else {
      server.keeper.handle_datagram(internet.time.now(), from.greeted_as, datagram->bytes);
    }
  } else if (const auto* statistic = std::get_if<gateway::Statistic>(&*message)) {
    statistics.push_back(statistic->kind);
  } else if (std::holds_alternative<gateway::Ping>(*message)) {
    pass(from.place, from.greeted_as, *message);
  } else if (const auto* signal = std::get_if<gateway::Signal>(&*message)) {
    ++signals;
    pass(from.place, signal->other, gateway::Signal{from.greeted_as, signal->bytes});
  }
}

void FakeSite::pass(size_t place, const Address& to, const gateway::Message& message) {
  if (!carries(place, servers_.size())) return;
  for (FakeTab& tab : tabs_) {
    for (size_t server = 0; server < tab.sockets_.size(); ++server) {
      const FakeTab::Socket& socket = tab.sockets_[server];
      if (socket.place == place && socket.greeted_as == to)
        tab.from_server(server, gateway::encode(message));
    }
  }
}

}  // namespace lanternhall::browser
