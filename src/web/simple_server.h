#pragma once

#include <atomic>
#include <functional>
#include <map>
#include <optional>
#include <thread>
#include <vector>

#include "core/base/address.h"
#include "runtime/os/descriptor.h"

namespace lanternhall::web {

// A TCP port that is taken. Callers wait in the kernel until a server is made for it.
class Port {
 public:
  // Port 0 takes any free one. Throws std::system_error, with `failure` and the cause.
  Port(const Address& address, const std::string& failure);

  const Address& address() const { return address_; }
  const Descriptor& socket() const { return socket_; }

 private:
  Descriptor socket_;
  Address address_;
};

// An HTTP server for a few callers: the metrics, the demo's page and lanternhall-meet. It answers
// one request on each connection, and gives each a thread, so that a handler may block.
class SimpleServer {
 public:
  struct Options {
    size_t most_body_bytes = 0;
    std::vector<std::pair<std::string, std::string>> headers;  // of every response
  };

  // One request, and the way to answer it. A handler that gives no answer leaves a 404.
  class Exchange {
   public:
    std::string method;  // HEAD is shown as GET
    std::string path;
    std::string body;
    // The request as text, without its cookies. A browser sends those of every application on
    // 127.0.0.1, whatever its port, so they can be very long.
    std::string head;

    // Each is empty if the request has none. A header's name is given in lower case.
    std::string header(const std::string& name) const;
    std::string parameter(std::string_view name) const;

    void answer(int status, std::string_view type = {}, std::string_view text = {});
    // An answer that lasts until the handler returns.
    void begin_stream(std::string_view type);
    // False once the caller has gone, or the server is stopping.
    bool stream(std::string_view text);
    // For a handler that speaks another protocol from here on. It stays open until that returns.
    int take_socket();

   private:
    friend class SimpleServer;
    class Parser;

    Exchange(const SimpleServer& server, int socket) : server_(server), socket_(socket) {}
    bool read();
    void send_head(int status, std::string_view type, std::optional<size_t> length);
    bool send(std::string_view bytes) const;

    const SimpleServer& server_;
    int socket_;
    std::string query_;
    std::map<std::string, std::string> headers_;
    bool wants_only_head_ = false;
    bool is_answered_ = false;
  };
  using Handler = std::function<void(Exchange&)>;

  SimpleServer(Port port, Options options, Handler handler);
  SimpleServer(const SimpleServer&) = delete;
  // Waits for the handlers that are running.
  ~SimpleServer();

  const Address& address() const { return port_.address(); }

 private:
  void accept_all();
  void serve(const Descriptor& socket) const;

  Port port_;
  Options options_;
  Handler handler_;
  std::atomic<bool> is_stopping_ = false;
  std::jthread thread_{[this] { accept_all(); }};
};

}  // namespace lanternhall::web
