#pragma once

#include <functional>
#include <mutex>
#include <string>

#include "web/simple_server.h"

namespace lanternhall::demo {

// Serves the page on loopback from threads of its own. Only the page itself can read the state or
// press a button: not another site, nor a name that was pointed at loopback, nor a frame.
class PageServer {
 public:
  // Called on a server thread with the button's name and its value.
  using OnPress = std::function<void(std::string button, std::string value)>;

  // Port 0 takes any free port. Throws std::runtime_error if the port is taken.
  PageServer(uint16_t port, const OnPress& on_press);

  void publish(std::string state_json);
  std::string url() const;

 private:
  void answer(const OnPress& on_press, web::SimpleServer::Exchange& exchange);

  std::mutex mutex_;
  std::string state_json_ = "{}";
  web::SimpleServer http_;
};

}  // namespace lanternhall::demo
