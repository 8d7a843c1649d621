#include "web/pages.h"

#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/websocket/stream.hpp>
#include <deque>

#include "core/base/rate_limit.h"
#include "core/gateway/protocol.h"
#include "core/rendezvous/protocol.h"
#include "runtime/os/event_loop.h"

namespace lanternhall::web {
namespace {

namespace beast = boost::beast;
namespace websocket = beast::websocket;
using beast::error_code;

constexpr Duration kHelloWithin = 10s;
// A ping goes after half of this, which also keeps proxies and NATs from closing the connection.
constexpr Duration kSilenceLimit = 40s;
// 500 messages or 250 kB a second. A host that greets a whole call at once needs less.
constexpr Duration kLeastMessageCost = 2ms;
constexpr Duration kByteCost = 4us;
constexpr Duration kBurst = 4s;
constexpr size_t kMostQueuedBytes = size_t{128} * 1024;
// A page gets at most 100 signals a second from native members, which is no use for media.
constexpr Duration kNativeSignalCost = 10ms;
constexpr size_t kMostNativesKnown = 64;

// Beast reads empty fragments without telling anyone, so the socket itself has a limit too. It is
// twice that of messages, and a page that sends only those never meets it.
class ReadLimit {
 public:
  size_t available_read_bytes() const { return boot_time() < limit_.ready_at() ? 0 : SIZE_MAX; }
  void transfer_read_bytes(size_t bytes) {
    limit_.take(boot_time(), kByteCost / 2 * static_cast<int64_t>(bytes), kBurst);
  }
  static size_t available_write_bytes() { return SIZE_MAX; }
  static void transfer_write_bytes(size_t /*bytes*/) {}
  static void on_timer() {}

 private:
  RateLimit limit_;
};

using Stream =
    beast::basic_stream<boost::asio::ip::tcp, beast::tcp_stream::executor_type, ReadLimit>;

}  // namespace

// Lives for as long as a read or a write of its socket is under way.
class Pages::Connection : public std::enable_shared_from_this<Connection> {
 public:
  Connection(Pages& pages, beast::tcp_stream stream, const Address& source,
             std::array<Quota::Place, 2> places)
      : pages_(pages),
        socket_(stream.release_socket()),
        source_(source),
        places_(std::move(places)) {}
  ~Connection() { unlist(); }

  void accept(const Request& upgrade) {
    socket_.next_layer().expires_never();
    socket_.set_option(websocket::stream_base::timeout{kHelloWithin, kSilenceLimit, true});
    socket_.read_message_max(gateway::kMaxMessageBytes);
    socket_.binary(true);
    // Pings and pongs cannot be read more slowly, and no browser sends many.
    socket_.control_callback([this](websocket::frame_type, beast::string_view) {
      if (!control_frames_.take(boot_time(), kLeastMessageCost, kBurst)) cut();
    });
    timer_.expires_after(kHelloWithin);
    timer_.async_wait([weak = weak_from_this()](error_code error) {
      if (const auto self = weak.lock(); self && !error && !is_known(self->page_)) self->cut();
    });
    socket_.async_accept(upgrade, [self = shared_from_this()](error_code error) {
      if (!error) self->read();
    });
  }

  void deliver(ByteView datagram) {
    if (const auto signal = gateway::read_datagram<gateway::Signal>(datagram)) {
      if (!native_signals_.take(boot_time(), kNativeSignalCost, kBurst)) return;
      ++pages_.counters_.signals;
      meet(signal->other);
      return send(gateway::encode(*signal));
    }
    if (const auto reply = rendezvous::read_reply(datagram)) {
      for (const auto& entry : std::span(reply->entries).first(reply->count)) meet(entry.address);
    } else if (const auto introduction = rendezvous::read_introduction(datagram)) {
      meet(introduction->entry.address);
    }
    send(gateway::encode(gateway::Datagram{datagram}));
  }

 private:
  // A page may signal only native members whom this server has shown it. Otherwise it could have
  // the server send to any address at all.
  void meet(const Address& member) {
    if (!is_known(member) || gateway::is_page(member)) return;
    std::erase(natives_, member);
    if (natives_.size() == kMostNativesKnown) natives_.erase(natives_.begin());
    natives_.push_back(member);
  }

  void greet() {
    send(pages_.greeting_.welcome(page_, unix_time()));
    if (pages_.greeting_.turn_urls.empty()) return;
    greeter_.expires_after(Greeting::kRepeatEvery);
    greeter_.async_wait([weak = weak_from_this()](error_code error) {
      if (const auto self = weak.lock(); self && !error) self->greet();
    });
  }

  // A page that does not read loses what follows, as it would on UDP.
  void send(Bytes bytes) {
    if (queued_bytes_ + bytes.size() > kMostQueuedBytes) return void(++pages_.counters_.dropped);
    queued_bytes_ += bytes.size();
    queue_.push_back(std::move(bytes));
    if (queue_.size() == 1) write();
  }

  void read() {
    incoming_.clear();
    socket_.async_read(incoming_, [self = shared_from_this()](error_code error, size_t) {
      error ? self->cut() : self->on_read();
    });
  }

  // A page that is over its allowance is read more slowly, and loses nothing.
  void on_read() {
    const ByteView bytes(static_cast<const uint8_t*>(incoming_.cdata().data()), incoming_.size());
    const Time now = boot_time();
    if (!allowance_.take(now, std::max(kLeastMessageCost, kByteCost * std::ssize(bytes)), kBurst)) {
      timer_.expires_after(allowance_.ready_at() - now);
      return timer_.async_wait([self = shared_from_this()](error_code) { self->on_read(); });
    }
    const auto message = socket_.got_binary() ? gateway::decode(bytes) : std::nullopt;
    if (!message || std::holds_alternative<gateway::Hello>(*message) == is_known(page_))
      return refuse();
    std::visit([this](const auto& body) { handle(body); }, *message);
  }

  void handle(const gateway::Hello& hello) {
    page_ = gateway::address_of_page(real_suite(), hello.token);
    greet();
    if (hello.version != gateway::kVersion)
      return close({websocket::close_code::policy_error, "the page is of another version"});
    if (Connection* earlier = pages_.find(page_)) earlier->cut();
    pages_.connections_[page_] = this;
    ++pages_.counters_.connected;
    read();
  }

  void handle(const gateway::Welcome& /*welcome*/) { refuse(); }

  void handle(const gateway::Datagram& datagram) {
    if (is_listed() && !pages_.on_datagram_(page_, source_, datagram.bytes))
      ++pages_.counters_.dropped;
    read();
  }

  void handle(const gateway::Signal& signal) {
    if (Connection* other = pages_.find(signal.other)) {
      ++pages_.counters_.signals;
      other->send(gateway::encode(gateway::Signal{page_, signal.bytes}));
    } else if (std::ranges::count(natives_, signal.other) > 0) {
      ++pages_.counters_.signals;
      const Bytes datagram = gateway::as_datagram(gateway::Signal{page_, signal.bytes});
      if (!pages_.send_udp_(signal.other, datagram)) ++pages_.counters_.dropped;
    }
    read();
  }

  void write() {
    socket_.async_write(boost::asio::buffer(queue_.front()),
                        [self = shared_from_this()](error_code error, size_t) {
                          error ? self->cut() : self->on_written();
                        });
  }

  void on_written() {
    queued_bytes_ -= queue_.front().size();
    queue_.pop_front();
    if (!queue_.empty()) write();
  }

  void refuse() {
    ++pages_.counters_.malformed;
    close({websocket::close_code::bad_payload, "not a message of Lanternhall's page"});
  }

  void close(const websocket::close_reason& reason) {
    unlist();
    socket_.async_close(reason, [self = shared_from_this()](error_code) { self->cut(); });
  }

  void cut() {
    unlist();
    socket_.next_layer().close();
  }

  bool is_listed() const { return pages_.find(page_) == this; }

  void unlist() {
    if (!is_listed()) return;
    pages_.connections_.erase(page_);
    --pages_.counters_.connected;
  }

  Pages& pages_;
  websocket::stream<Stream, /*deflateSupported=*/false> socket_;
  boost::asio::steady_timer timer_{socket_.get_executor()};
  boost::asio::steady_timer greeter_{socket_.get_executor()};
  Address source_;
  std::array<Quota::Place, 2> places_;
  Address page_;  // unknown until its Hello
  RateLimit allowance_;
  RateLimit control_frames_;
  RateLimit native_signals_;
  std::vector<Address> natives_;  // the latest last
  beast::flat_buffer incoming_;
  std::deque<Bytes> queue_;
  size_t queued_bytes_ = 0;
};

void Pages::accept(beast::tcp_stream stream, const Request& upgrade, const Address& source,
                   std::array<Quota::Place, 2> places) {
  std::make_shared<Connection>(*this, std::move(stream), source, std::move(places))
      ->accept(upgrade);
}

void Pages::send(const Address& page, ByteView datagram) {
  if (Connection* connection = find(page)) connection->deliver(datagram);
}

Pages::Connection* Pages::find(const Address& page) const {
  const auto found = connections_.find(page);
  return found == connections_.end() ? nullptr : found->second;
}

}  // namespace lanternhall::web
