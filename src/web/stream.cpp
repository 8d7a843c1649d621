#include "web/stream.h"

#include <openssl/err.h>

#include <boost/asio/ip/tcp.hpp>

#include "runtime/os/event_loop.h"

namespace lanternhall::web {

Stream::Stream(Socket socket, TlsSession tls) : socket_(std::move(socket)), tls_(std::move(tls)) {
  error_code ignored;  // a Unix socket has no Nagle's algorithm, and a dead one fails when used
  socket_.non_blocking(true, ignored);
  socket_.set_option(asio::ip::tcp::no_delay(true), ignored);
  if (!tls_) return;
  SSL_set_fd(tls_.get(), socket_.native_handle());
  SSL_set_read_ahead(tls_.get(), 1);
  SSL_set_mode(tls_.get(), SSL_MODE_RELEASE_BUFFERS | SSL_MODE_ACCEPT_MOVING_WRITE_BUFFER);
}

void Stream::move_to(asio::io_context& context) {
  error_code error;
  const int fd = socket_.release(error);
  socket_ = Socket(context);
  if (error) return;
  socket_.assign({AF_UNSPEC, 0}, fd, error);
  error ? void(::close(fd)) : void(socket_.non_blocking(true, error));
}

void Stream::limit_reading(Duration byte_cost, Duration burst) {
  byte_cost_ = byte_cost;
  burst_ = burst;
}

void Stream::finish_sending() {
  if (!socket_.is_open()) return;
  if (tls_ && SSL_is_init_finished(tls_.get()) != 0) SSL_shutdown(tls_.get());
  ERR_clear_error();
  error_code ignored;
  socket_.shutdown(Socket::shutdown_send, ignored);
}

void Stream::close() {
  error_code ignored;
  socket_.close(ignored);
  if (pause_) pause_->cancel();
}

Stream::Outcome Stream::try_read(asio::mutable_buffer buffer) {
  // OpenSSL still has the descriptor's number, which may be another connection's by now.
  if (!socket_.is_open()) return {.error = asio::error::operation_aborted};
  const Time now = boot_time();
  if (now < allowance_.ready_at()) {
    if (!pause_) pause_ = std::make_unique<Alarm>(get_executor());
    pause_->expires_after(allowance_.ready_at() - now);
    return {.wait = Wait::kAllowance};
  }
  Outcome outcome;
  if (tls_) {
    // A page's messages come one at a time, so asking again at once would nearly always be in vain.
    if (std::exchange(is_drained_, false)) return {.wait = Wait::kReadable};
    outcome = outcome_of_tls(SSL_read(tls_.get(), buffer.data(), static_cast<int>(buffer.size())));
    is_drained_ = outcome.bytes > 0 && SSL_has_pending(tls_.get()) == 0;
  } else {
    outcome.bytes = socket_.read_some(buffer, outcome.error);
    if (outcome.error == asio::error::would_block) return {.wait = Wait::kReadable};
  }
  allowance_.take(now, byte_cost_ * static_cast<int64_t>(outcome.bytes), burst_);
  return outcome;
}

Stream::Outcome Stream::try_write(asio::const_buffer buffer) {
  if (!socket_.is_open()) return {.error = asio::error::operation_aborted};
  if (buffer.size() == 0) return {};
  if (tls_)
    return outcome_of_tls(SSL_write(tls_.get(), buffer.data(), static_cast<int>(buffer.size())));
  Outcome outcome;
  outcome.bytes = socket_.write_some(buffer, outcome.error);
  return outcome.error == asio::error::would_block ? Outcome{.wait = Wait::kWritable} : outcome;
}

Stream::Outcome Stream::outcome_of_tls(int result) const {
  if (result > 0) return {.bytes = static_cast<size_t>(result)};
  const int cause = SSL_get_error(tls_.get(), result);
  if (cause == SSL_ERROR_WANT_READ) return {.wait = Wait::kReadable};
  if (cause == SSL_ERROR_WANT_WRITE) return {.wait = Wait::kWritable};
  // The thread has one queue of errors, and any that stayed would be blamed on the next connection.
  ERR_clear_error();
  if (cause == SSL_ERROR_ZERO_RETURN) return {.error = asio::error::eof};
  return {.error = asio::error::connection_reset};
}

}  // namespace lanternhall::web
