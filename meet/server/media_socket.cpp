#include "meet/server/media_socket.h"

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/beast/websocket/stream.hpp>

#include "meet/server/clock.h"

namespace meet {
namespace {

namespace asio = boost::asio;
namespace beast = boost::beast;
using asio::ip::tcp;
using lanternhall::Bytes;
using lanternhall::ByteView;

// A page that is further behind is cut off, and connects again when it runs.
constexpr size_t kMostUnsent = 2 << 20;
constexpr size_t kLargestMessage = 4 << 20;

}  // namespace

class MediaSocket::Connection {
 public:
  using OnMessage = std::function<bool(ByteView)>;

  // It ends when `on_message` returns false.
  explicit Connection(OnMessage on_message) : on_message_(std::move(on_message)) {}

  bool accept(int socket, std::string_view request) {
    beast::error_code error;
    stream_.next_layer().assign(tcp::v4(), fcntl(socket, F_DUPFD_CLOEXEC, 0), error);
    if (!error) stream_.next_layer().set_option(tcp::no_delay(true), error);
    if (!error) stream_.accept(asio::buffer(request), error);
    stream_.binary(true);
    stream_.auto_fragment(false);
    stream_.read_message_max(kLargestMessage);
    return !error;
  }
  void run() {
    read();
    context_.run();
  }

  // These two are for any thread.
  void stop() { context_.stop(); }
  void send(Bytes message) {
    asio::post(context_, [this, message = std::move(message)] {
      unsent_.insert(unsent_.end(), message.begin(), message.end());
      unsent_.size() > kMostUnsent ? stop() : write();
    });
  }

 private:
  void read() {
    stream_.async_read(received_, beast::bind_front_handler(&Connection::on_read, this));
  }
  void on_read(beast::error_code error, size_t size) {
    const auto* bytes = static_cast<const uint8_t*>(received_.cdata().data());
    if (error || !on_message_({bytes, size})) return stop();
    received_.clear();
    read();
  }

  // Messages that have waited go as one.
  void write() {
    if (!sending_.empty() || unsent_.empty()) return;
    sending_.swap(unsent_);
    stream_.async_write(asio::buffer(sending_),
                        beast::bind_front_handler(&Connection::on_written, this));
  }
  void on_written(beast::error_code error, size_t /*size*/) {
    sending_.clear();
    error ? stop() : write();
  }

  OnMessage on_message_;
  asio::io_context context_;
  beast::websocket::stream<tcp::socket, /*deflateSupported=*/false> stream_{context_};
  beast::flat_buffer received_;
  Bytes sending_;
  Bytes unsent_;
};

void MediaSocket::on_event(const lanternhall::CallEvent& event) {
  const std::lock_guard lock(mutex_);
  port_.on_event(now(), event);
}

void MediaSocket::flush() {
  const std::lock_guard lock(mutex_);
  Bytes message = port_.take_message(now());
  if (connection_ != nullptr && !message.empty()) connection_->send(std::move(message));
}

void MediaSocket::serve(int socket, std::string_view request,
                        const std::function<bool()>& is_current) {
  Connection connection([&](ByteView message) {
    if (!is_current()) return false;
    const std::lock_guard lock(mutex_);
    port_.receive(now(), message);
    return true;
  });
  if (!connection.accept(socket, request)) return;
  std::unique_lock lock(mutex_);
  if (closed_) return;
  if (Connection* last = std::exchange(connection_, &connection)) last->stop();
  lock.unlock();
  connection.run();
  lock.lock();
  if (connection_ == &connection) connection_ = nullptr;
}

void MediaSocket::close() {
  const std::lock_guard lock(mutex_);
  closed_ = true;
  if (connection_ != nullptr) connection_->stop();
}

}  // namespace meet
