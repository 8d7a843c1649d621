#pragma once

#include <deque>

#include "core/base/random.h"
#include "core/gateway/protocol.h"

namespace lanternhall::browser {

// The browser's WebSockets, named by the numbers of their servers. A page has at most one to each
// server, and hears nothing more from one that it has closed.
class WebSocket {
 public:
  virtual ~WebSocket() = default;

  // `url` is that of the server's page, or empty for this page's own.
  virtual void open(size_t server, std::string_view url) = 0;
  virtual void send(size_t server, ByteView message) = 0;
  virtual void close(size_t server) = 0;
};

// One WebSocket, which is open while it is needed.
//
// When a server fails, all its pages lose their sockets in the same instant. So each failure is
// followed by a random wait that doubles, and a page that can do without the socket waits far
// longer. The wait is counted from the failure, so a need that becomes urgent takes effect at once.
//
// What is sent while the socket is down is lost, as it could be over UDP. Only the last few
// datagrams wait for a socket that is opening.
class GatewayClient {
 public:
  enum class Need : uint8_t {
    kNone,
    kStandby,  // only so that others can reach this page
    kRoutine,  // it has things to send, but the other servers will do meanwhile
    kUrgent,
  };

  GatewayClient(WebSocket& socket, size_t server, std::string_view url, const Secret& token,
                uint64_t seed)
      : socket_(socket), server_(server), url_(url), token_(token), random_(seed) {}

  bool is_up() const { return state_ == State::kUp; }
  // Its last connection or attempt has failed.
  bool is_failing() const { return failures_ > 0; }
  Need need() const { return need_; }
  void set_need(Time now, Need need);
  // For later connections.
  void set_url(std::string_view url) { url_ = url; }
  void send(Time now, const gateway::Datagram& datagram);
  void send(Time now, const gateway::Signal& signal);
  void send(const gateway::Statistic& statistic) {
    if (is_up()) socket_.send(server_, gateway::encode(statistic));
  }
  // The page's address may have changed, which a TCP connection would not survive.
  void reconnect(Time now);

  void on_open();
  void on_closed(Time now);
  // Gives whatever the server has said, with views into `bytes`.
  std::optional<gateway::Message> on_message(Time now, ByteView bytes);
  void on_timer(Time now);
  Time deadline() const;

 private:
  enum class State : uint8_t { kClosed, kOpening, kUp };

  void open(Time now);
  void close();
  void ping(Time now);
  Time next_attempt() const;

  WebSocket& socket_;
  size_t server_;
  std::string url_;
  Secret token_;
  Random random_;
  State state_ = State::kClosed;
  Need need_ = Need::kUrgent;
  Time needed_since_ = kLongAgo;
  uint32_t failures_ = 0;  // in a row
  Time failed_at_ = kLongAgo;
  double wait_factor_ = 0;  // the random part of the next wait
  std::deque<Bytes> waiting_;
  Time heard_at_ = kLongAgo;
  uint32_t unanswered_ = 0;  // datagrams
  Time ping_at_ = kNever;
  Time give_up_at_ = kNever;  // on opening, or on the answer to a ping
};

}  // namespace lanternhall::browser
