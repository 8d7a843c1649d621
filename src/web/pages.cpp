#include "web/pages.h"

#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/websocket/stream.hpp>
#include <list>

#include "core/base/rate_limit.h"
#include "core/gateway/protocol.h"
#include "core/rendezvous/protocol.h"
#include "runtime/os/event_loop.h"

namespace lanternhall::web {
namespace {

namespace beast = boost::beast;
namespace websocket = beast::websocket;

constexpr Duration kHelloWithin = 10s;
constexpr Duration kCloseWithin = 10s;
// A page sends a Ping of its own before this. Any other client gets the WebSocket's, which also
// keeps proxies and NATs from closing the connection.
constexpr Duration kPingAfter = gateway::kPingEvery + 5s;
constexpr Duration kSilenceLimit = kPingAfter + 15s;
// 500 messages or 250 kB a second. A host that greets a whole call at once needs less.
constexpr Duration kLeastMessageCost = 2ms;
constexpr Duration kByteCost = 4us;
constexpr Duration kBurst = 4s;
constexpr size_t kMostQueuedBytes = size_t{128} * 1024;
// A page gets at most 100 signals a second from native members, which is no use for media.
constexpr Duration kNativeSignalCost = 10ms;
// So that one page cannot outweigh many in the counts.
constexpr Duration kStatisticCost = 2s;
constexpr size_t kMostNativesKnown = 64;

}  // namespace

// Lives for as long as a read or a write of its socket is under way.
class Pages::Connection : public std::enable_shared_from_this<Connection> {
 public:
  Connection(Pages& pages, Worker& worker, Stream stream, const Address& source,
             std::array<Quota::Place, 2> places)
      : pages_(pages),
        worker_(worker),
        socket_(std::move(stream)),
        source_(source),
        places_(std::move(places)) {}
  Connection(const Connection&) = delete;
  ~Connection() { unlist(); }

  void accept(const Request& upgrade) {
    // Beast reads empty fragments without telling anyone, so the socket itself has a limit too. It
    // is twice that of messages, and a page that sends only those never meets it.
    socket_.next_layer().limit_reading(kByteCost / 2, kBurst);
    socket_.read_message_max(gateway::kMaxMessageBytes);
    socket_.binary(true);
    socket_.auto_fragment(false);
    // Pings and pongs cannot be read more slowly, and no browser sends many.
    socket_.control_callback([this](websocket::frame_type, beast::string_view) {
      heard_at_ = boot_time();
      if (!control_frames_.take(heard_at_, kLeastMessageCost, kBurst)) cut();
    });
    review_after(kHelloWithin);
    socket_.async_accept(upgrade, [self = shared_from_this()](error_code error) {
      if (!error) self->read();
    });
  }

  // From the rendezvous, the keeper or a native member.
  void deliver(Bytes datagram) {  // NOLINT(performance-unnecessary-value-param): see Pages::post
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

  // A page that does not read loses what follows, as it would on UDP.
  void send(Bytes message) {
    if (!is_listed_) return;
    if (queued_bytes_ + message.size() > kMostQueuedBytes) return void(++pages_.counters_.dropped);
    queue(std::move(message));
  }

  void cut() {
    unlist();
    socket_.next_layer().close();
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
    greeted_at_ = boot_time();
    queue(pages_.greeting_.welcome(page_, unix_time()));
  }

  // Messages only note their time, since moving a timer for each would cost more than they do.
  void review_after(Duration wait) {
    reviewer_.expires_after(wait);
    reviewer_.async_wait([weak = weak_from_this()](error_code error) {
      if (const auto self = weak.lock(); self && !error) self->review();
    });
  }

  void review() {
    const Time now = boot_time();
    const Duration silence = now - heard_at_;
    if (!is_listed_ || silence >= kSilenceLimit) return cut();
    if (!pages_.greeting_.turn_urls.empty() && now - greeted_at_ >= gateway::kRenewTurnEvery)
      greet();
    if (silence < kPingAfter) return review_after(kPingAfter - silence);
    review_after(kSilenceLimit - silence);
    if (std::exchange(is_pinging_, true)) return;
    socket_.async_ping({}, [self = shared_from_this()](error_code) { self->is_pinging_ = false; });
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
    const Time now = heard_at_ = boot_time();
    if (!allowance_.take(now, std::max(kLeastMessageCost, kByteCost * std::ssize(bytes)), kBurst)) {
      const auto pause = std::make_shared<Alarm>(worker_.context(), allowance_.ready_at() - now);
      return pause->async_wait([self = shared_from_this(), pause](error_code) { self->on_read(); });
    }
    ++pages_.counters_.messages;
    pages_.counters_.bytes_received += bytes.size();
    // A page may be of a later release than its server.
    if (socket_.got_binary() && is_known(page_) && gateway::is_of_later_kind(bytes)) return read();
    const auto message = socket_.got_binary() ? gateway::decode(bytes) : std::nullopt;
    if (!message || std::holds_alternative<gateway::Hello>(*message) == is_known(page_))
      return refuse();
    std::visit([this](const auto& body) { handle(body); }, *message);
  }

  void handle(const gateway::Hello& hello) {
    page_ = gateway::address_of_page(real_suite(), hello.token);
    is_listed_ = hello.version == gateway::kVersion;
    if (is_listed_) pages_.list(page_, {&worker_, weak_from_this()});
    greet();
    if (is_listed_) return read();
    close({websocket::close_code::policy_error, "the page is of another version"});
  }

  void handle(const gateway::Welcome& /*welcome*/) { refuse(); }

  void handle(const gateway::Ping& ping) {
    send(gateway::encode(ping));
    read();
  }

  void handle(const gateway::Statistic& statistic) {
    const auto kind = static_cast<size_t>(statistic.kind);
    const Duration burst = kStatisticCost * int64_t{gateway::Statistic::kMostAtOnce};
    if (pages_.greeting_.wants_statistics && kind < gateway::Statistic::kKinds &&
        statistics_.take(heard_at_, kStatisticCost, burst))
      ++pages_.counters_.statistics[kind];
    read();
  }

  void handle(const gateway::Datagram& datagram) {
    if (is_listed_ && !pages_.on_datagram_(page_, source_, datagram.bytes))
      ++pages_.counters_.dropped;
    read();
  }

  void handle(const gateway::Signal& signal) {
    const gateway::Signal from_here{page_, signal.bytes};
    if (pages_.post(signal.other, gateway::encode(from_here), &Connection::send)) {
      ++pages_.counters_.signals;
    } else if (std::ranges::count(natives_, signal.other) > 0) {
      ++pages_.counters_.signals;
      if (!pages_.send_udp_(signal.other, gateway::as_datagram(from_here)))
        ++pages_.counters_.dropped;
    }
    read();
  }

  void queue(Bytes message) {
    pages_.counters_.bytes_sent += message.size();
    queued_bytes_ += message.size();
    queue_.push_back(std::move(message));
    if (queue_.size() == 1) write();
  }

  void write() {
    socket_.async_write(asio::buffer(queue_.front()),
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
    review_after(kCloseWithin);
    socket_.async_close(reason, [self = shared_from_this()](error_code) { self->cut(); });
  }

  void unlist() {
    if (std::exchange(is_listed_, false)) pages_.unlist(page_, weak_from_this());
  }

  Pages& pages_;
  Worker& worker_;
  websocket::stream<Stream, /*deflateSupported=*/false> socket_;
  Alarm reviewer_{worker_.context()};
  Address source_;
  std::array<Quota::Place, 2> places_;
  Address page_;  // unknown until its Hello
  bool is_listed_ = false;
  bool is_pinging_ = false;
  Time heard_at_ = boot_time();
  Time greeted_at_;
  RateLimit allowance_;
  RateLimit control_frames_;
  RateLimit native_signals_;
  RateLimit statistics_;
  std::vector<Address> natives_;  // the latest last
  beast::flat_buffer incoming_;
  std::list<Bytes> queue_;  // an empty deque would take 600 bytes
  size_t queued_bytes_ = 0;
};

void Pages::accept(Worker& worker, Stream stream, const Request& upgrade, const Address& source,
                   std::array<Quota::Place, 2> places) {
  stream.move_to(worker.context());
  worker.offer([this, &worker, moved = std::move(stream), request = Request(upgrade), source,
                held = std::move(places)]() mutable {
    std::make_shared<Connection>(*this, worker, std::move(moved), source, std::move(held))
        ->accept(request);
  });
}

void Pages::send(const Address& page, ByteView datagram) {
  post(page, datagram, &Connection::deliver);
}

void Pages::list(const Address& page, const Listing& listing) {
  Part& part = part_of(page);
  const std::lock_guard lock(part.mutex);
  const Listing earlier = std::exchange(part.listings[page], listing);
  if (earlier.worker == nullptr) return void(++counters_.connected);
  asio::post(earlier.worker->context(), [weak = earlier.connection] {
    if (const auto connection = weak.lock()) connection->cut();
  });
}

void Pages::unlist(const Address& page, const std::weak_ptr<Connection>& connection) {
  Part& part = part_of(page);
  const std::lock_guard lock(part.mutex);
  const auto found = part.listings.find(page);
  if (found == part.listings.end()) return;
  const std::weak_ptr<Connection>& listed = found->second.connection;
  if (listed.owner_before(connection) || connection.owner_before(listed)) return;
  part.listings.erase(found);
  --counters_.connected;
}

bool Pages::post(const Address& page, ByteView bytes, void (Connection::*take)(Bytes)) {
  Part& part = part_of(page);
  std::unique_lock lock(part.mutex);
  const auto found = part.listings.find(page);
  if (found == part.listings.end()) return false;
  Listing listing = found->second;
  lock.unlock();
  const bool is_taken = listing.worker->offer([weak = std::move(listing.connection), take,
                                               copy = Bytes(bytes.begin(), bytes.end())]() mutable {
    if (const auto connection = weak.lock()) (*connection.*take)(std::move(copy));
  });
  if (!is_taken) ++counters_.dropped;
  return true;
}

}  // namespace lanternhall::web
