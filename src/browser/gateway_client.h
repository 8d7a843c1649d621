#pragma once

#include "core/base/random.h"
#include "core/gateway/protocol.h"

namespace lanternhall::browser {

// The browser's WebSocket to the page's own server. A page has one at a time, and hears nothing
// more of one that it has closed.
class WebSocket {
 public:
  virtual ~WebSocket() = default;

  virtual void open() = 0;
  virtual void send(ByteView message) = 0;
  virtual void close() = 0;
};

// Keeps the WebSocket up. What is sent while it is down is lost, as it could be over UDP.
class GatewayClient {
 public:
  GatewayClient(WebSocket& socket, const Secret& token, uint64_t seed)
      : socket_(socket), token_(token), random_(seed) {}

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
  Secret token_;
  Random random_;
  State state_ = State::kClosed;
  uint32_t failures_ = 0;
  uint32_t unanswered_ = 0;  // datagrams
  Time deadline_ = kLongAgo;
};

}  // namespace lanternhall::browser
