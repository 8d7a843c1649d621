#pragma once

#include <functional>
#include <memory>
#include <thread>

#include "runtime/net/addresses.h"

namespace httplib {
class Server;
}

namespace lanternhall {

// Answers one request on each connection, from threads of its own, until it is destroyed.
class HttpServer {
 public:
  // `set_up` adds the routes. Throws std::runtime_error, naming the cause.
  HttpServer(const Address& address, const std::function<void(httplib::Server&)>& set_up);
  ~HttpServer();

  const Address& address() const { return address_; }

 private:
  Address address_;
  std::unique_ptr<httplib::Server> server_;
  std::jthread thread_;
};

}  // namespace lanternhall
