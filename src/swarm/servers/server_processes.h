#pragma once

#include <deque>

#include "console/json_process.h"
#include "scenario/director/incidents.h"
#include "swarm/fleet/machine.h"

namespace lanternhall::swarm {

// This machine's share of the run's servers. Each is `lanternhall rendezvous`, with a real state
// folder, and the scenario's outages kill it. Use it on one thread, which must outlive it.
class ServerProcesses {
 public:
  ServerProcesses(const scenario::Scenario& scenario, Machine& machine);

  // These throw std::runtime_error if a server ends unasked.
  void await_listening();
  // Follows the machine's clock.
  void run_until(const std::function<bool()>& done);

 private:
  struct Server {
    size_t number = 0;
    std::filesystem::path folder;
    uint32_t outages = 0;  // under way
    bool listens = false;
    std::optional<JsonProcess> process;
  };

  void start(Server& server);
  void schedule(Server& server, const scenario::Outage& outage);
  void poll_until(const std::function<bool()>& done);

  const scenario::Scenario& scenario_;
  Machine& machine_;
  std::filesystem::path key_file_;
  EventLoop loop_;
  scenario::Agenda agenda_;
  std::deque<Server> servers_;
};

}  // namespace lanternhall::swarm
