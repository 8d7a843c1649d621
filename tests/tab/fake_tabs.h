#pragma once

#include <list>
#include <nlohmann/json.hpp>

#include "browser/tab.h"
#include "core/keeper/model/model_server.h"
#include "core/rendezvous/server.h"
#include "tab/fake_web_rtc.h"

namespace lanternhall::browser {

class FakeSite;

// What a browser keeps from one load of the page to the next.
struct FakeProfile {
  bool has_storage = true;
  bool is_full = false;
  std::map<std::string, std::vector<Bytes>> entries;
  std::set<std::string> locks;
};

// One load of the page: a real Tab, with a browser on virtual time around it.
class FakeTab final : private WebSocket, private Database, private Page {
 public:
  // With no name, it stays in the preview.
  FakeTab(FakeSite& site, FakeProfile& profile, const std::string& name, const std::string& link);

  void join_as_someone_else(const std::string& name, const std::string& link) {
    input([&](Tab& tab, Time now) { tab.join(now, name, link, {}, true); });
  }
  // Each gives the text file.
  std::string save(const std::string& what = "minutes");
  std::string save_kept_minutes(size_t number);

  // Nothing more runs in it, and nobody is told.
  void crash();
  void set_hidden(bool hidden) {
    input([&](Tab& tab, Time now) { tab.on_device(now, false, hidden); });
  }
  void ask(const nlohmann::json& request);
  void chat(const std::string& text) { ask({{"do", "chat"}, {"text", text}}); }
  void send_media(ByteView message) {
    input([&](Tab& tab, Time now) { tab.on_media_message(now, message); });
  }
  bool is_connected() const { return view.value("state", "") == "connected"; }
  std::string link() const { return "https://example.org/#" + view.value("invite", ""); }

  std::optional<std::string> start_failure;  // empty once it runs
  nlohmann::json view = nlohmann::json::object();
  nlohmann::json latest = nlohmann::json::object();  // of each other field that it has posted
  size_t views = 0;
  Duration draws_in{};
  Duration runs_every{};  // as on a starved machine, where every input waits for the next turn
  // As its own clock tells it. Nothing is held up.
  std::function<Duration()> turn_takes = [] { return Duration{}; };
  std::vector<std::string> chat_lines;
  std::vector<std::string> warnings;
  std::string all_lines;  // as JSON
  std::function<void(ByteView)> on_media = [](ByteView /*message*/) {};
  FakeWebRtc web_rtc;
  // The places of the servers that have greeted it, and that it has not left.
  std::set<size_t> servers() const;

 private:
  friend class FakeSite;

  void input(const std::function<void(Tab&, Time)>& work);
  void later(Duration wait, std::function<void(Tab&, Time)> work);
  void soon(std::function<void(Tab&, Time)> work);
  void from_server(size_t server, Bytes message);

  void open(size_t server, std::string_view url) override;
  void send(size_t server, ByteView message) override;
  void close(size_t server) override;
  void store(ByteView entry, bool replaces_all) override;
  void list(std::string_view prefix) override;
  void load(std::string_view key) override;
  void on_started(std::string_view failure) override { start_failure = failure; }
  void post(std::string_view message) override;
  void post_media(ByteView message) override { on_media(message); }
  void report(std::string_view line) override;

  FakeSite& site_;
  FakeProfile& profile_;
  std::string key_;  // whose lock it holds
  struct Socket {
    size_t place = 0;     // of its server, among the site's
    uint64_t number = 0;  // of the one that is open
    Address greeted_as;
  };
  std::array<Socket, gateway::kMostServers> sockets_;
  uint64_t requests_ = 0;
  Time timer_ = kNever;
  std::optional<Tab> tab_;
};

// Real rendezvous servers behind stand-ins for their WebSocket gateways, and the tabs that visit.
class FakeSite {
 public:
  enum class Ailment : uint8_t {
    kDead,
    kFailingDisk,
    kHungDisk,
    kShortOfRoom,
    kCutFromPartners,
    kCutFromNext,
    kCutFromPrevious,
    kCutFromMembers,
    kDeaf,
    kDumb,
    kNone
  };

  explicit FakeSite(size_t servers = 1);

  FakeTab& open(FakeProfile& profile, const std::string& name, const std::string& link) {
    return tabs_.emplace_back(*this, profile, name, link);
  }
  // A server that is down answers nothing, and keeps only its keeper's disk.
  void set_up(bool up, size_t place = 0);
  // Its pages are told at once, as when only the process dies.
  void kill(size_t place);
  void afflict(size_t place, Ailment ailment);
  // From one server to three.
  void grow();
  void empty_disk() { servers_[0].keeper.roll_back_to(kLongAgo); }
  // The page's name now leads to a lone server that has nothing to do with the last.
  void replace_server();

  size_t serves_page = 0;  // where the page's name leads first
  uint8_t version = gateway::kVersion;
  bool has_turn = false;
  bool wants_statistics = true;
  std::vector<gateway::Statistic::Kind> statistics;
  std::vector<std::string> turn_urls{"turn:example.org"};
  std::vector<std::pair<Time, size_t>> dialled;          // each attempt at a socket, with its place
  std::array<size_t, gateway::kMostServers> messages{};  // that each server has had from tabs
  size_t signals = 0;                                    // of all those
  FakeInternet internet;
  std::string transcript;  // every tab's events

 private:
  friend class FakeTab;

  struct Server final : RendezvousServer::Output, keeper::Server::Output {
    Server(FakeSite& its_site, const keeper::ServerConfig& config);
    void send(const Address& to, ByteView datagram) override;

    FakeSite& site;
    size_t place;
    std::string name;
    std::string url;
    std::optional<RendezvousServer> rendezvous;
    keeper::ModelServer keeper;
  };

  void on_message(FakeTab::Socket& from, ByteView bytes);
  void pass(size_t place, const Address& to, const gateway::Message& message);
  void tick();
  void add_servers(size_t count);
  // A place beyond the last is a tab.
  bool carries(size_t from, size_t to) const;

  std::deque<Server> servers_;
  std::list<FakeTab> tabs_;
  size_t sick_ = 0;
  Ailment ailment_ = Ailment::kNone;
};

}  // namespace lanternhall::browser
