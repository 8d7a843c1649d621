#pragma once

#include "web/groups_file.h"
#include "web/pages.h"
#include "web/server.h"

namespace lanternhall::web {

// How a connection came in.
enum class Entrance : uint8_t {
  kPlain,        // by HTTP, perhaps through a proxy on this machine
  kSecure,       // by HTTPS, straight from the browser
  kBesideHttps,  // by HTTP at a server that has HTTPS, to which it is sent on
};

// What all of a gateway's connections share. Any thread may use it.
struct Gateway {
  ServerOptions options;
  Sites sites;
  Quota quota;
  Pages pages;
  GroupsFile groups{options.groups_file, options.greeting, options.tell};
  uint16_t https_port = 0;
  std::atomic<uint64_t> connections = 0;
  std::atomic<uint64_t> requests = 0;
  std::atomic<uint64_t> refused_full = 0;
  std::atomic<uint64_t> refused_origin = 0;
  std::atomic<uint64_t> shed = 0;
};

// Answers one connection's HTTP requests, until it ends or becomes a WebSocket, which goes to one
// of `for_pages`. Call it on the stream's worker.
void serve(Gateway& gateway, WorkerPool& for_pages, Stream stream, const Address& peer,
           Entrance entrance);

}  // namespace lanternhall::web
