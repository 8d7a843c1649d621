#pragma once

#include "meet/server/media_socket.h"
#include "meet/server/shared_room.h"
#include "web/simple_server.h"
#include "web/site.h"

namespace meet {

// The page's port on loopback. It is taken before the call begins, so that a start which fails for
// want of it leaves the call as it was.
// Port 0 takes any free one. Throws std::runtime_error, naming the cause.
lanternhall::web::Port take_page_port(uint16_t number);

// Serves the page on loopback, to whoever knows its secret address and to no other site.
class PageServer {
 public:
  PageServer(lanternhall::web::Port port, const lanternhall::web::Site& site, SharedRoom& room,
             MediaSocket& media);
  PageServer(const PageServer&) = delete;
  ~PageServer();

  std::string url() const { return "http://127.0.0.1:" + std::to_string(port_) + base_; }

 private:
  using Exchange = lanternhall::web::SimpleServer::Exchange;

  bool admits(const Exchange& request) const;
  void answer(Exchange& exchange);
  void answer_current_page(const std::string& route, Exchange& exchange);

  std::string base_;
  int port_;
  const lanternhall::web::Site& site_;
  SharedRoom& room_;
  MediaSocket& media_;
  lanternhall::web::SimpleServer server_;
};

}  // namespace meet
