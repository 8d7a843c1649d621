#pragma once

#include <nlohmann/json.hpp>

#include "http.h"
#include "peer_connections.h"

namespace lanternhall::load {

// One visit to the page. It loads the page's files, and then runs the page's own browser::Tab, with
// real sockets to the servers. It has no camera or microphone, and draws nothing.
class Visitor final : public Mortal<Visitor>,
                      private browser::WebSocket,
                      private browser::Database,
                      private browser::Page {
 public:
  struct Plan {
    std::string name;  // with none, it stays in the preview
    std::string link;  // with none, it starts a meeting
    Address home;      // unknown if the kernel is to choose
    bool is_first_visit = false;
    bool is_timed = true;
    std::vector<Bytes> stored;  // by an earlier visit under that name
  };
  // Gets the member's events, as `lanternhall --json` prints them.
  using OnEvent = std::function<void(Visitor&, const nlohmann::json&)>;

  Visitor(World& world, Plan plan, OnEvent on_event);
  void arrive(PageCache& cache);

  const std::string& name() const { return plan_.name; }
  const std::string& link() const { return plan_.link; }
  const std::string& state() const { return state_; }
  bool is_connected() const { return state_ == "connected"; }
  const std::vector<Bytes>& stored() const { return plan_.stored; }
  void ask(const nlohmann::json& request);

 private:
  Route route_to(std::string_view url);
  void open_tab(const std::string& groups);
  void give(const PeerConnections::Input& input);
  void later(Duration wait, PeerConnections::Input input);

  void open(size_t server, std::string_view url) override;
  void send(size_t server, ByteView message) override { sockets_.at(server)->send(message); }
  void close(size_t server) override { sockets_.at(server).reset(); }
  void store(ByteView entry, bool replaces_all) override;
  void list(std::string_view prefix) override;
  void load(std::string_view key) override;
  void on_started(std::string_view failure) override;
  void post(std::string_view message) override;
  void post_media(ByteView /*message*/) override {}
  void report(std::string_view line) override;
  std::optional<Duration> date() const override { return unix_time(); }

  World& world_;
  Plan plan_;
  OnEvent on_event_;
  std::unique_ptr<Transfer> page_load_;
  std::array<std::unique_ptr<Transfer>, gateway::kMostServers> sockets_;
  std::array<int, gateway::kMostServers> unanswered_{};  // as in the page's worker.js
  std::shared_ptr<PeerConnections> connections_;
  std::optional<browser::Tab> tab_;
  Time timer_ = kNever;
  Time pressed_join_at_ = kNever;  // until it is first connected
  std::string state_ = "not started";
  uint64_t requests_ = 0;
};

}  // namespace lanternhall::load
