#pragma once

#include <httplib.h>

#include <thread>

#include "meet/server/room.h"

namespace meet {

// Serves the page on loopback, to whoever knows its secret address and to no other site.
class PageServer {
 public:
  // Port 0 takes any free one. Throws std::runtime_error, naming the cause.
  PageServer(uint16_t port, Room& room, Gateway& gateway);
  PageServer(const PageServer&) = delete;
  ~PageServer() { server_.stop(); }

  std::string url() const { return "http://127.0.0.1:" + std::to_string(port_) + base_; }

 private:
  bool admits(const httplib::Request& request) const;
  void add_routes(Room& room, Gateway& gateway);

  std::string base_;
  int port_;
  httplib::Server server_;
  std::jthread thread_;
};

}  // namespace meet
