#include "web/exchange.h"

#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http/read.hpp>
#include <boost/beast/http/write.hpp>
#include <boost/beast/websocket/rfc6455.hpp>

#include "runtime/net/addresses.h"
#include "web/challenges.h"

namespace lanternhall::web {
namespace {

namespace beast = boost::beast;

constexpr Duration kRequestWithin = 10s;
// For each part of a response, so a thin link may take as long as it needs over the whole.
constexpr Duration kProgressWithin = 30s;
// Cookies that other programs on the same host name have set come with every request.
constexpr uint32_t kMostHeaderBytes = 32 * 1024;
constexpr std::string_view kFull = "This server is full. Try again in a moment.\n";
constexpr std::string_view kForeign =
    "The Origin header matches neither the Host header, nor --page-url, nor --allow-origin.\n";

class Exchange : public std::enable_shared_from_this<Exchange> {
 public:
  Exchange(Gateway& gateway, WorkerPool& for_pages, Stream stream, const Address& peer,
           Entrance entrance)
      : gateway_(gateway),
        for_pages_(for_pages),
        stream_(std::move(stream)),
        peer_(peer),
        entrance_(entrance) {}

  void start() {
    ++gateway_.connections;
    // A proxy on this machine speaks for many, who are counted once it has named them.
    places_[0] = gateway_.quota.take();
    places_[1] = may_be_proxy() ? places_[0] : gateway_.quota.take_for(peer_);
    if (places_[0] && places_[1]) return read();
    // To say why over HTTPS would take a handshake, during which it would hold no place.
    entrance_ == Entrance::kSecure ? void(++gateway_.refused_full) : refuse_as_full();
  }

 private:
  bool may_be_proxy() const { return entrance_ == Entrance::kPlain && is_loopback(peer_); }

  void close_after(Duration wait) {
    deadline_.expires_after(wait);
    deadline_.async_wait([weak = weak_from_this()](error_code error) {
      if (const auto self = weak.lock(); self && !error) self->stream_.close();
    });
  }

  void read() {
    parser_.emplace().header_limit(kMostHeaderBytes);
    close_after(kRequestWithin);
    http::async_read(stream_, buffer_, *parser_,
                     [self = shared_from_this()](error_code error, size_t) {
                       error ? self->on_unreadable(error) : self->answer(self->parser_->get());
                     });
  }

  void on_unreadable(error_code error) {
    const bool is_malformed = error.category() == error_code(http::error::bad_target).category();
    if (is_malformed && error != http::error::end_of_stream)
      write(plain_response(http::status::bad_request, "That request cannot be read.\n"), false);
  }

  void answer(const Request& request) {
    ++gateway_.requests;
    const ServerOptions& options = gateway_.options;
    const Greeting& greeting = options.greeting;
    const bool keeps_alive = request.keep_alive() && request.version() >= 11;
    if (!options.challenge_folder.empty() && is_challenge(request))
      return write(answer_challenge(request, options.challenge_folder, greeting, text_), false);
    if (entrance_ == Entrance::kBesideHttps && request.target() != "/healthz")
      return write(redirect_to_https(request, gateway_.https_port), false);
    if (auto redirect = redirect_to(greeting.page_url, request, greeting.urls))
      return write(std::move(*redirect), keeps_alive);
    if (request.target() == "/ws" && is_foreign(request)) return refuse_as_foreign(request);
    if (request.target() == "/ws" && beast::websocket::is_upgrade(request)) return upgrade(request);
    if (request.target() == kGroupsPath && request.method() == http::verb::get)
      return write(groups_response(), keeps_alive);
    Response response = respond(request, gateway_.sites.serving(request.target()), options.trouble);
    share_with(options.allowed_origins, request, response);
    write(std::move(response), keeps_alive);
  }

  bool is_foreign(const Request& request) const {
    const ServerOptions& options = gateway_.options;
    return !is_own_origin(request, options.greeting.page_url, options.greeting.urls) &&
           !comes_from(request, options.allowed_origins);
  }

  // A browser hides why a WebSocket was refused, so the page asks with HEAD, and may read this.
  void refuse_as_foreign(const Request& request) {
    ++gateway_.refused_origin;
    Response refusal = plain_response(http::status::forbidden, kForeign);
    refusal.set(http::field::access_control_allow_origin, "*");
    if (request.method() == http::verb::head) refusal.body() = {};
    write(std::move(refusal), false);
  }

  // Links show these names to anyone, so any site may read them.
  Response groups_response() {
    Response response = plain_response(http::status::ok, text_ = gateway_.groups.text());
    response.set(http::field::access_control_allow_origin, "*");
    return response;
  }

  void upgrade(const Request& request) {
    const auto client = may_be_proxy() ? forwarded_for(request) : std::nullopt;
    if (client) places_[1] = gateway_.quota.take_for(*client);
    if (!places_[1]) return refuse_as_full();
    gateway_.pages.accept(for_pages_.next(), std::move(stream_), request, client.value_or(peer_),
                          std::move(places_));
  }

  void refuse_as_full() {
    ++gateway_.refused_full;
    write(plain_response(http::status::service_unavailable, kFull), false);
  }

  void write(Response response, bool keeps_alive) {
    response_ = std::move(response);
    response_.keep_alive(keeps_alive);
    serializer_.emplace(response_);
    write_some();
  }

  void write_some() {
    close_after(kProgressWithin);
    http::async_write_some(stream_, *serializer_,
                           [self = shared_from_this()](error_code error, size_t) {
                             if (!error) self->on_written();
                           });
  }

  void on_written() {
    if (!serializer_->is_done()) return write_some();
    response_.keep_alive() ? read() : stream_.finish_sending();
  }

  Gateway& gateway_;
  WorkerPool& for_pages_;
  Stream stream_;
  Alarm deadline_{stream_.get_executor()};
  Address peer_;
  Entrance entrance_;
  std::array<Quota::Place, 2> places_;
  beast::flat_buffer buffer_;
  std::optional<http::request_parser<http::empty_body>> parser_;
  Response response_;
  std::string text_;  // its body, if that is neither in the site nor a literal
  std::optional<http::response_serializer<Response::body_type>> serializer_;
};

}  // namespace

void serve(Gateway& gateway, WorkerPool& for_pages, Stream stream, const Address& peer,
           Entrance entrance) {
  std::make_shared<Exchange>(gateway, for_pages, std::move(stream), peer, entrance)->start();
}

}  // namespace lanternhall::web
