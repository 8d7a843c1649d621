#pragma once

#include <httplib.h>

namespace lanternhall::web {

// Bounds the whole of a request, which the library does not.
//
// Does not read cookies. A browser sends those of every application on 127.0.0.1, whatever its
// port, and the library refuses a request in which they come to over 8 KiB.
class RequestServer : public httplib::Server {
 public:
  // Gets a request for a WebSocket, which the library knows nothing of, with its text and its
  // socket. If it returns false, the request is answered like any other.
  using Upgrade = std::function<bool(const httplib::Request&, std::string_view head, int socket)>;
  void set_upgrade_handler(Upgrade upgrade) { upgrade_ = std::move(upgrade); }

 private:
  // One request for each connection.
  bool process_and_close_socket(socket_t socket) override;

  Upgrade upgrade_;
};

}  // namespace lanternhall::web
