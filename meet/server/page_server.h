#pragma once

#include <thread>

#include "meet/server/media_socket.h"
#include "meet/server/shared_room.h"
#include "web/request_server.h"
#include "web/site.h"

namespace meet {

// The page's port on loopback. It is taken before the call begins, so that a start which fails for
// want of it leaves the call as it was.
class PagePort {
 public:
  // Port 0 takes any free one. Throws std::runtime_error, naming the cause.
  explicit PagePort(uint16_t number);

  int number() const { return number_; }
  lanternhall::web::RequestServer& server() { return server_; }

 private:
  lanternhall::web::RequestServer server_;
  int number_;
};

// Serves the page on loopback, to whoever knows its secret address and to no other site.
class PageServer {
 public:
  PageServer(PagePort& port, const lanternhall::web::Site& site, SharedRoom& room,
             MediaSocket& media);
  PageServer(const PageServer&) = delete;
  ~PageServer();

  std::string url() const { return "http://127.0.0.1:" + std::to_string(port_) + base_; }

 private:
  bool admits(const httplib::Request& request) const;
  void add_routes(SharedRoom& room);
  void add_files(const lanternhall::web::Site& site);

  std::string base_;
  int port_;
  lanternhall::web::RequestServer& server_;
  MediaSocket& media_;
  std::jthread thread_;
};

}  // namespace meet
