#include "http.h"

#include <boost/asio/ip/tcp.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http.hpp>
#include <boost/beast/websocket/stream.hpp>
#include <deque>

#include "core/gateway/protocol.h"
#include "runtime/net/addresses.h"
#include "runtime/os/or_throw.h"
#include "session/groups.h"

namespace lanternhall::load {
namespace {

namespace asio = boost::asio;
namespace http = boost::beast::http;
namespace websocket = boost::beast::websocket;
using web::error_code;

// TCP's, TLS's and the upgrade's.
constexpr int kRoundTripsToOpen = 3;
constexpr size_t kLargestFile = 64 << 20;

bool is_https(const std::string& url) { return url.starts_with("https"); }
std::string authority_of(const std::string& url) { return url.substr(url.find('/') + 2); }

// Until a connection there fails.
std::map<std::string, Address>& known_addresses() {
  static std::map<std::string, Address> known;
  return known;
}

Address address_of(const std::string& url) {
  std::map<std::string, Address>& known = known_addresses();
  if (known.contains(url)) return known[url];
  return known[url] = parse_address(to_string(or_throw(site_of(url))));
}

asio::generic::stream_protocol::endpoint endpoint_of(const Address& address) {
  return asio::ip::tcp::endpoint(asio::ip::make_address(ip_to_string(address)), address.port);
}

web::TlsSession tls_for(const std::string& url) {
  static SSL_CTX* const context = SSL_CTX_new(TLS_client_method());
  if (!is_https(url)) return nullptr;
  web::TlsSession session(SSL_new(context));
  SSL_set_connect_state(session.get());
  // As browsers prefer. A machine's own default may be P-384, which costs a server ten times more.
  SSL_set1_groups_list(session.get(), "X25519:P-256:P-384");
  SSL_set_ciphersuites(session.get(), "TLS_AES_128_GCM_SHA256");
  SSL_set_tlsext_host_name(session.get(), std::string(gateway::host_in(url).value_or("")).c_str());
  return session;
}

// One connection, whose handlers keep it alive until they have seen that it was abandoned.
class Connection : public Mortal<Connection> {
 public:
  Connection(World& world, Route route) : world_(world), route_(std::move(route)) {}
  Connection(const Connection&) = delete;
  virtual ~Connection() = default;

  virtual void send(ByteView /*message*/) {}
  virtual void abandon() {
    is_abandoned_ = true;
    error_code ignored;
    dialling_.close(ignored);
    if (socket_) socket_->next_layer().close();
  }

 protected:
  using Next = std::function<void()>;
  virtual void on_failure() = 0;

  auto then(Next next) {
    return [self = shared_from_this(), next = std::move(next)](error_code error, auto...) {
      if (!self->is_abandoned_) error ? self->fail() : next();
    };
  }
  void later(Duration wait, Next next) {
    after(world_.agenda, wait, [this, next = std::move(next)] {
      if (!is_abandoned_) next();
    });
  }
  void fail() {
    ++world_.tally.counts["connections_failed"];
    known_addresses().erase(route_.url);
    abandon();
    on_failure();
  }

  void dial(Next next) {
    ++world_.tally.counts["connections"];
    const auto to = endpoint_of(is_known(route_.to) ? route_.to : address_of(route_.url));
    dialling_.open(to.protocol());
    if (route_.from != Address{}) {
      const int on = 1;
      setsockopt(dialling_.native_handle(), IPPROTO_IP, IP_BIND_ADDRESS_NO_PORT, &on, sizeof on);
      dialling_.bind(endpoint_of(route_.from));
    }
    dialling_.async_connect(to, then([this, next = std::move(next)] {
                              socket_.emplace(std::move(dialling_), tls_for(route_.url));
                              incoming_.clear();
                              next();
                            }));
  }

  http::request<http::empty_body>& prepare(http::verb method, const std::string& target) {
    request_ = {method, target, 11};
    request_.set(http::field::host, authority_of(route_.url));
    return request_;
  }
  void ask(const Next& next) {
    ++world_.tally.counts["http_requests"];
    response_.emplace().body_limit(kLargestFile);
    response_->skip(request_.method() == http::verb::head);
    incoming_.reserve(SSL3_RT_MAX_PLAIN_LENGTH);
    http::async_write(socket_->next_layer(), request_, then([this, next] {
                        http::async_read(socket_->next_layer(), incoming_, *response_, then(next));
                      }));
  }

  World& world_;
  Route route_;
  std::optional<websocket::stream<web::Stream, false>> socket_;
  boost::beast::flat_buffer incoming_;
  std::optional<http::response_parser<http::string_body>> response_;

 private:
  web::Socket dialling_{world_.io};
  http::request<http::empty_body> request_;
  bool is_abandoned_ = false;
};

class WebSocket final : public Connection {
 public:
  WebSocket(World& world, Route route, SocketEvents events)
      : Connection(world, std::move(route)), events_(std::move(events)) {}

  void start(bool asks_first) {
    later(kRoundTripsToOpen * world_.round_trip, [this, asks_first] {
      dial([this, asks_first] { asks_first ? ask_first() : upgrade(); });
    });
  }
  void send(ByteView message) override {
    ++world_.tally.counts["messages_up"];
    world_.tally.counts["bytes_up"] += message.size();
    later(world_.round_trip / 2, [this, bytes = Bytes(message.begin(), message.end())] {
      queue_.push_back(bytes);
      if (queue_.size() == 1) write();
    });
  }
  void abandon() override {
    if (std::exchange(is_open_, false)) --world_.sockets_open;
    Connection::abandon();
  }

 private:
  void on_failure() override { events_.on_closed(); }

  void ask_first() {
    prepare(http::verb::head, "/ws");
    ask([this] {
      if (response_->get().result_int() >= 500) return fail();
      socket_->next_layer().close();
      events_.on_head_answered();
      start(false);
    });
  }
  void upgrade() {
    socket_->binary(true);
    socket_->set_option(websocket::stream_base::decorator(
        [origin = world_.page_url](websocket::request_type& request) {
          request.set(http::field::origin, origin);
        }));
    socket_->async_handshake(authority_of(route_.url), "/ws", then([this] {
                               is_open_ = true;
                               ++world_.sockets_open;
                               ++world_.tally.counts["sockets_opened"];
                               read();
                               events_.on_open();
                             }));
  }
  void read() {
    incoming_.clear();
    socket_->async_read(incoming_, then([this] {
                          const auto* data = static_cast<const uint8_t*>(incoming_.cdata().data());
                          take(Bytes(data, data + incoming_.size()));
                          read();
                        }));
  }
  void take(Bytes message) {
    ++world_.tally.counts["messages_down"];
    world_.tally.counts["bytes_down"] += message.size();
    later(world_.round_trip / 2, [this, bytes = std::move(message)] { events_.on_message(bytes); });
  }
  void write() {
    socket_->async_write(asio::buffer(queue_.front()), then([this] {
                           queue_.pop_front();
                           if (!queue_.empty()) write();
                         }));
  }

  SocketEvents events_;
  std::deque<Bytes> queue_;
  bool is_open_ = false;
};

class PageLoad final : public Connection {
 public:
  PageLoad(World& world, Route route, PageCache& cache, bool is_first_visit,
           std::function<void(bool)> on_done)
      : Connection(world, std::move(route)),
        cache_(cache),
        is_first_visit_(is_first_visit),
        on_done_(std::move(on_done)) {}

  void start() {
    later(kRoundTripsToOpen * world_.round_trip, [this] { dial([this] { get("/"); }); });
  }

 private:
  void on_failure() override { on_done_(false); }

  const PageCache::Entry* cached(const std::string& target) const {
    const auto found = cache_.entries.find(target);
    return is_first_visit_ || found == cache_.entries.end() ? nullptr : &found->second;
  }
  void get(const std::string& target) {
    auto& request = prepare(http::verb::get, target);
    // The load has to read index.html itself, so it asks for that uncompressed.
    if (target != "/") request.set(http::field::accept_encoding, "gzip, deflate, br, zstd");
    if (const auto* entry = cached(target)) request.set(http::field::if_none_match, entry->tag);
    ask([this, target] {
      const auto& response = response_->get();
      if (response.result() == http::status::ok) {
        keep(target, response);
      } else if (response.result() != http::status::not_modified) {
        return fail();
      }
      get_next();
    });
  }
  void keep(const std::string& target, const http::response<http::string_body>& response) {
    constexpr std::string_view kBase = "<base href=\"";
    const std::string& body = response.body();
    world_.tally.counts["page_bytes"] += body.size();
    const std::string caching = response[http::field::cache_control];
    cache_.entries[target] = {response[http::field::etag], caching.ends_with("immutable")};
    if (target != "/" || body.find(kBase) == std::string::npos) return;
    const size_t start = body.find(kBase) + kBase.size();
    cache_.base = body.substr(start, body.find('"', start) - start);
  }
  void get_next() {
    while (next_ < cache_.files.size()) {
      const std::string target = cache_.base + cache_.files[next_++];
      if (const auto* entry = cached(target); entry != nullptr && entry->is_immutable) continue;
      if (++fetched_ % (cache_.files.size() / world_.page_connections + 1) != 0) return get(target);
      socket_->next_layer().close();
      return dial([this, target] { get(target); });
    }
    prepare(http::verb::get, std::string(kGroupsPath));
    ask([this] {
      if (response_->get().result() == http::status::ok) cache_.groups = response_->get().body();
      abandon();
      on_done_(true);
    });
  }

  PageCache& cache_;
  bool is_first_visit_;
  std::function<void(bool)> on_done_;
  size_t next_ = 0;
  size_t fetched_ = 0;
};

class Handle final : public Transfer {
 public:
  explicit Handle(std::shared_ptr<Connection> connection) : connection_(std::move(connection)) {}
  ~Handle() override { connection_->abandon(); }
  void send(ByteView message) override { connection_->send(message); }

 private:
  std::shared_ptr<Connection> connection_;
};

}  // namespace

// A built page also holds the modules that its bundle is made of, which a visit does not fetch.
PageCache::PageCache(const std::filesystem::path& folder) {
  const bool is_bundled = std::filesystem::exists(folder / "bundle");
  for (const auto& entry : std::filesystem::recursive_directory_iterator(folder)) {
    const std::string name = entry.path().lexically_relative(folder).generic_string();
    const bool is_fetched = !is_bundled || name.starts_with("bundle/") || name == "database.js" ||
                            name.ends_with("/messages.js") || name.find("/worker/") != name.npos;
    if (name.ends_with(".wasm") ||
        (is_fetched && (name.ends_with(".js") || name.ends_with(".css"))))
      files.push_back(name);
  }
}

std::unique_ptr<Transfer> open_web_socket(World& world, const Route& route, bool asks_first,
                                          SocketEvents events) {
  const auto socket = std::make_shared<WebSocket>(world, route, std::move(events));
  socket->start(asks_first);
  return std::make_unique<Handle>(socket);
}

std::unique_ptr<Transfer> load_page(World& world, const Route& route, PageCache& cache,
                                    bool is_first_visit, std::function<void(bool)> on_done) {
  const auto load =
      std::make_shared<PageLoad>(world, route, cache, is_first_visit, std::move(on_done));
  load->start();
  return std::make_unique<Handle>(load);
}

}  // namespace lanternhall::load
