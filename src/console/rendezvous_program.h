#pragma once

#include <string>

#include "console/keeper_program.h"
#include "core/rendezvous/server.h"
#include "web/server.h"

namespace lanternhall {

struct RendezvousOptions {
  std::string listen;
  std::string metrics;
  std::string http;
  std::string https;
  std::string certificate;
  std::string challenge_dir;
  std::string http_socket;
  std::string page_dir;
  std::string page_url;
  std::string groups_file;
  std::vector<std::string> urls;
  std::vector<std::string> allowed_origins;
  std::vector<std::string> turn_urls;
  std::string turn_secret_file;
  size_t max_connections = web::default_max_connections();
  size_t max_connections_per_address = web::kConnectionsPerAddress;
  size_t max_calls = RendezvousServer::kDefaultMaxCalls;
  size_t threads = ServerThreads::default_count();
  KeeperOptions keeper;
  bool no_statistics = false;
  bool json = false;
};

// Serves until SIGTERM or SIGINT. Throws std::runtime_error, naming the cause, if it cannot begin.
void run_rendezvous(const RendezvousOptions& options);

}  // namespace lanternhall
