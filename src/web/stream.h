#pragma once

#include <openssl/ssl.h>

#include <boost/asio/compose.hpp>
#include <boost/asio/generic/stream_protocol.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/beast/websocket/teardown.hpp>
#include <optional>

#include "core/base/rate_limit.h"

namespace lanternhall::web {

namespace asio = boost::asio;
using boost::system::error_code;

// Handlers run on the one thread that runs the context.
using Executor = asio::io_context::executor_type;
using Socket = asio::basic_stream_socket<asio::generic::stream_protocol, Executor>;
using Alarm = asio::basic_waitable_timer<std::chrono::steady_clock,
                                         asio::wait_traits<std::chrono::steady_clock>, Executor>;

struct FreeTls {
  void operator()(SSL* session) const { SSL_free(session); }
};
using TlsSession = std::unique_ptr<SSL, FreeTls>;

// A TCP or Unix connection, with or without TLS, as a stream that Beast can use.
//
// Asio's own TLS stream holds four buffers of 17 kB for as long as it is open. Here OpenSSL uses
// the socket directly and frees its buffers between records, so an idle connection holds none.
// Each read or write is tried at once, and again whenever the socket becomes ready. The first of
// them does the TLS handshake.
class Stream {
 public:
  using executor_type = Executor;

  // The socket is connected. The session, if there is one, already knows which end it is.
  Stream(Socket socket, TlsSession tls);

  Executor get_executor() { return socket_.get_executor(); }
  Socket& socket() { return socket_; }
  // Its handlers run on that context from now on. No operation may be under way.
  void move_to(asio::io_context& context);
  // From now on reading waits, once a burst is spent, so that each byte takes this long.
  void limit_reading(Duration byte_cost, Duration burst);
  // Tells the other end that nothing more will be sent.
  void finish_sending();
  // Operations that are under way end with an error.
  void close();

  template <class Buffers, class Handler>
  auto async_read_some(const Buffers& buffers, Handler&& handler) {
    const auto attempt = [this, buffers] {
      for (auto each = asio::buffer_sequence_begin(buffers);
           each != asio::buffer_sequence_end(buffers); ++each) {
        if (asio::mutable_buffer(*each).size() > 0) return try_read(*each);
      }
      return Outcome{};
    };
    return repeat(attempt, std::forward<Handler>(handler));
  }

  // The pieces are joined, so that a header and its body share a record and a packet.
  template <class Buffers, class Handler>
  auto async_write_some(const Buffers& buffers, Handler&& handler) {
    const auto attempt = [this, buffers] {
      std::array<char, SSL3_RT_MAX_PLAIN_LENGTH> record;
      return try_write({record.data(), asio::buffer_copy(asio::buffer(record), buffers)});
    };
    return repeat(attempt, std::forward<Handler>(handler));
  }

 private:
  enum class Wait : uint8_t { kNone, kReadable, kWritable, kAllowance };
  struct Outcome {
    size_t bytes = 0;
    error_code error;
    Wait wait = Wait::kNone;
  };

  Outcome try_read(asio::mutable_buffer buffer);
  Outcome try_write(asio::const_buffer buffer);
  Outcome outcome_of_tls(int result) const;

  template <class Attempt, class Handler>
  auto repeat(Attempt attempt, Handler&& handler) {
    auto step = [this, attempt, has_waited = false, is_done = false, outcome = Outcome()](
                    auto& self, error_code error = {}) mutable {
      if (is_done) return self.complete(outcome.error, outcome.bytes);
      outcome = error ? Outcome{.error = error} : attempt();
      const bool is_first = !std::exchange(has_waited, true);
      if (outcome.wait == Wait::kAllowance) return pause_->async_wait(std::move(self));
      if (outcome.wait != Wait::kNone) {
        const auto state = outcome.wait == Wait::kReadable ? Socket::wait_read : Socket::wait_write;
        return socket_.async_wait(state, std::move(self));
      }
      if (!is_first) return self.complete(outcome.error, outcome.bytes);
      // Asio's rule is that no handler runs inside the call that was given it.
      is_done = true;
      asio::post(get_executor(), std::move(self));
    };
    return asio::async_compose<Handler, void(error_code, size_t)>(step, handler, socket_);
  }

  Socket socket_;
  TlsSession tls_;
  bool is_drained_ = false;  // the last read left nothing in the session
  RateLimit allowance_;
  Duration byte_cost_{};
  Duration burst_{};
  std::unique_ptr<Alarm> pause_;  // made when reading first has to wait
};

// Beast finds these two by their arguments.
inline void beast_close_socket(Stream& stream) { stream.close(); }

template <class Handler>
void async_teardown(boost::beast::role_type role, Stream& stream, Handler&& handler) {
  stream.finish_sending();
  boost::beast::websocket::async_teardown(role, stream.socket(), std::forward<Handler>(handler));
}

}  // namespace lanternhall::web
