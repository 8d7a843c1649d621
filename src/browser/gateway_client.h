#pragma once

#include "core/base/random.h"
#include "core/gateway/protocol.h"

namespace lanternhall::browser {

// The browser's WebSockets, by the numbers of their servers. A page has one at a time to each, and
// hears nothing more of one that it has closed.
class WebSocket {
 public:
  virtual ~WebSocket() = default;

  // `url` is that of the server's page, or empty for this page's own.
  virtual void open(size_t server, std::string_view url) = 0;
  virtual void send(size_t server, ByteView message) = 0;
  virtual void close(size_t server) = 0;
};

// Keeps one WebSocket up. What is sent while it is down is lost, as it could be over UDP.
class GatewayClient {
 public:
  GatewayClient(WebSocket& socket, size_t server, std::string_view url, const Secret& token,
                uint64_t seed)
      : socket_(socket), server_(server), url_(url), token_(token), random_(seed) {}

  bool is_up() const { return state_ == State::kUp; }
  // For later connections.
  void set_url(std::string_view url) { url_ = url; }
  void send(Time now, const gateway::Datagram& datagram);
  void send(const gateway::Signal& signal);
  // The page's address may have changed, which a TCP connection would not survive.
  void reconnect(Time now);

  void on_open();
  void on_closed(Time now);
  // Gives whatever the server has said, with views into `bytes`.
  std::optional<gateway::Message> on_message(ByteView bytes);
  void on_timer(Time now);
  Time deadline() const { return deadline_; }

 private:
  enum class State : uint8_t { kClosed, kOpening, kUp };

  WebSocket& socket_;
  size_t server_;
  std::string url_;
  Secret token_;
  Random random_;
  State state_ = State::kClosed;
  uint32_t failures_ = 0;
  uint32_t unanswered_ = 0;  // datagrams
  Time deadline_ = kLongAgo;
};

}  // namespace lanternhall::browser
