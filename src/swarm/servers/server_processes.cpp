#include "swarm/servers/server_processes.h"

#include <fmt/format.h>

#include <csignal>

#include "runtime/state/identity.h"

namespace lanternhall::swarm {
namespace {

namespace fs = std::filesystem;
using scenario::DiskFate;

constexpr Duration kPollInterval = 10ms;

}  // namespace

ServerProcesses::ServerProcesses(const scenario::Scenario& scenario, Machine& machine)
    : scenario_(scenario), machine_(machine), key_file_(machine.state_folder / "keeper.key") {
  for (size_t number = 0; number < machine.servers.size(); ++number) {
    if (machine.host_of_server(number) != machine.index) continue;
    // All machines work out the same key, so none has to be copied.
    load_secret(key_file_, "lanternhall-keeper-1 ", "key",
                scenario::draw_secret(Random(machine.fingerprint)));
    Server& server = servers_.emplace_back();
    server.number = number;
    server.folder = machine.state_folder / fmt::format("server-{}", number);
    start(server);
  }
}

void ServerProcesses::await_listening() {
  poll_until(
      [&] { return machine_.interrupted || std::ranges::all_of(servers_, &Server::listens); });
}

void ServerProcesses::start(Server& server) {
  const std::string listen = to_string(listening_address(machine_.servers[server.number]));
  std::vector<std::string> arguments{"rendezvous", "--json",      "--listen",
                                     listen,       "--state-dir", server.folder};
  const bool shares_keeper = machine_.servers.size() == scenario::kRendezvousServers;
  if (shares_keeper || server.number == 0)
    arguments.insert(arguments.end(), {"--key-file", key_file_});
  if (shares_keeper) {
    std::vector<std::string> all;
    for (const Address& address : machine_.servers) all.push_back(to_string(address));
    arguments.insert(arguments.end(), {"--servers", fmt::to_string(fmt::join(all, ",")),
                                       "--position", std::to_string(server.number + 1)});
  }
  if (machine_.plays_peers()) {
    arguments.insert(arguments.end(), {"--threads", "1"});
  } else {
    arguments.insert(arguments.end(), {"--metrics", listen});
  }
  server.process.emplace(loop_, std::move(arguments), server.folder.native() + ".log",
                         [&server](const Json& /*listening*/) { server.listens = true; });
}

void ServerProcesses::schedule(Server& server, const scenario::Outage& outage) {
  const fs::path copy =
      fmt::format("{}-before-{}", server.folder.native(), outage.from.time_since_epoch().count());
  if (outage.disk == DiskFate::kOld) {
    agenda_.at(outage.from - scenario::kOldDiskAge, [&server, copy] {
      if (server.process) server.process->signal(SIGSTOP);
      fs::remove_all(copy);
      std::error_code missing;
      for (const fs::directory_entry& file : fs::directory_iterator(server.folder, missing)) {
        fs::create_directories(copy);
        if (file.is_regular_file()) fs::copy(file, copy);
      }
      if (server.process) server.process->signal(SIGCONT);
    });
  }
  agenda_.at(outage.from, [&server, copy, disk = outage.disk] {
    ++server.outages;
    server.process.reset();
    if (disk != DiskFate::kIntact) fs::remove_all(server.folder);
    if (disk == DiskFate::kOld && fs::exists(copy)) fs::rename(copy, server.folder);
  });
  agenda_.at(outage.until, [this, &server] {
    if (--server.outages == 0) start(server);
  });
}

void ServerProcesses::run_until(const std::function<bool()>& done) {
  if (servers_.empty()) return;
  for (const scenario::Outage& outage : scenario::common_outages(scenario_)) {
    if (outage.until < machine_.clock.now()) continue;  // before this machine restarted
    for (Server& server : servers_) {
      if (std::ranges::count(outage.servers, server.number) > 0) schedule(server, outage);
    }
  }
  poll_until([&] {
    agenda_.run_until(machine_.clock.now());
    return done();
  });
}

void ServerProcesses::poll_until(const std::function<bool()>& done) {
  Timer timer(loop_, [&] { done() ? loop_.stop() : timer.set(loop_.now() + kPollInterval); });
  timer.set(loop_.now());
  loop_.run();
}

}  // namespace lanternhall::swarm
