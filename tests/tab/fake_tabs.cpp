#include "tab/fake_tabs.h"

#include <fmt/format.h>

namespace lanternhall::browser {
namespace {

constexpr Duration kToServer = 15ms;

}  // namespace

FakeTab::FakeTab(FakeSite& site, FakeProfile& profile, const std::string& name,
                 const std::string& link)
    : web_rtc(site.internet, {[this](ConnectionId id, const std::string& sdp) {
                                input([&](Tab& tab, Time now) { tab.on_offer(now, id, sdp); });
                              },
                              [this](ConnectionId id) {
                                input([&](Tab& tab, Time now) { tab.on_connected(now, id); });
                              },
                              [this](ConnectionId id, size_t track) { tab_->on_blank(id, track); },
                              [this](ConnectionId id, Bytes frame) {
                                input([&](Tab& tab, Time now) { tab.on_frame(now, id, frame); });
                              }}),
      site_(site),
      profile_(profile) {
  Visit visit{name, link, "example.org", {}, site.internet.time.now().time_since_epoch()};
  Writer(visit.entropy).fixed(site.internet.random.next());
  tab_.emplace(Browser{web_rtc, *this, *this, *this}, visit, site.internet.time.now());
  input([](Tab& /*tab*/, Time /*now*/) {});
}

void FakeTab::input(const std::function<void(Tab&, Time)>& work) {
  if (!tab_) return;
  const Time now = site_.internet.time.now();
  work(*tab_, now);
  const Time due = std::max(tab_->next_deadline(), now + 1ms);
  if (due >= timer_) return;
  timer_ = due;
  later(due - now, [this, due](Tab& tab, Time then) {
    if (timer_ != due) return;
    timer_ = kNever;
    tab.handle_timeout(then);
  });
}

void FakeTab::later(Duration wait, std::function<void(Tab&, Time)> work) {
  site_.internet.time.after(wait, [this, work = std::move(work)] { input(work); });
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

void FakeTab::open() {
  later(2 * kToServer, [this, socket = ++sockets_](Tab& tab, Time now) {
    if (socket != sockets_) return;
    site_.server_ ? tab.on_socket_open() : tab.on_socket_closed(now);
  });
}

void FakeTab::send(ByteView message) {
  site_.internet.time.after(kToServer, [this, bytes = Bytes(message.begin(), message.end())] {
    site_.on_message(*this, bytes);
  });
}

void FakeTab::from_server(Bytes message) {
  later(kToServer, [this, socket = sockets_, message = std::move(message)](Tab& tab, Time now) {
    if (socket == sockets_) tab.on_socket_message(now, message);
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
    std::vector<Bytes>& entries = profile_.entries[key_];
    if (replaces_all) entries.clear();
    entries.push_back(bytes);
    tab.on_stored(now, {});
  });
}

void FakeTab::post(std::string_view message) {
  const auto parsed = nlohmann::json::parse(message);
  if (!parsed.contains("view")) return;
  view = parsed["view"];
  for (const nlohmann::json& line : view["lines"]) {
    if (line["kind"] == "chat") chat_lines.push_back(line["text"]);
    if (line["kind"] == "warning") warnings.push_back(line["text"]);
  }
}

void FakeTab::report(std::string_view line) {
  site_.transcript += fmt::format(
      "{:.3f} {} {}", to_seconds(site_.internet.time.now().time_since_epoch()), key_, line);
}

FakeSite::FakeSite(bool has_keeper) {
  if (has_keeper) {
    keeper_.emplace(keeper::ServerConfig{.suite = &real_suite(), .secret = {2}, .entropy = {3}},
                    static_cast<keeper::Server::Output&>(*this));
    tick();
  }
  set_up(true);
  internet.time.run_for(10s);
}

void FakeSite::tick() {
  if (keeper_ && keeper_->deadline() <= internet.time.now())
    keeper_->handle_timer(internet.time.now());
  internet.time.after(5ms, [this] { tick(); });
}

void FakeSite::set_up(bool up) {
  if (keeper_) up ? keeper_->start(internet.time.now()) : keeper_->stop();
  server_.reset();
  if (up) server_.emplace(real_suite(), Secret{1}, static_cast<RendezvousServer::Output&>(*this));
  for (FakeTab& tab : tabs_) tab.address_ = {};
}

void FakeSite::on_message(FakeTab& from, ByteView bytes) {
  const std::optional<gateway::Message> message = gateway::decode(bytes);
  if (!server_ || !message) return;
  if (const auto* hello = std::get_if<gateway::Hello>(&*message)) {
    from.address_ = gateway::address_of_page(real_suite(), hello->token);
    pass(from.address_, gateway::Welcome{.udp_port = 7100, .is_lone_keeper = keeper_.has_value()});
  }
  if (!is_known(from.address_)) return;
  if (const auto* datagram = std::get_if<gateway::Datagram>(&*message)) {
    if (!keeper::is_keeper_datagram(datagram->bytes)) {
      server_->handle_datagram(internet.time.now(), from.address_, datagram->bytes);
    } else if (keeper_) {
      keeper_->handle_datagram(internet.time.now(), from.address_, datagram->bytes);
    }
  } else if (const auto* signal = std::get_if<gateway::Signal>(&*message)) {
    pass(signal->page, gateway::Signal{from.address_, signal->bytes});
  }
}

void FakeSite::pass(const Address& to, const gateway::Message& message) {
  for (FakeTab& tab : tabs_) {
    if (tab.address_ == to) tab.from_server(gateway::encode(message));
  }
}

}  // namespace lanternhall::browser
