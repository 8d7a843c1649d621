#include "runtime/net/http_client.h"

#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/ssl.hpp>
#include <boost/beast/http/basic_parser.hpp>
#include <boost/beast/http/string_body.hpp>
#include <boost/beast/http/write.hpp>
#include <deque>
#include <regex>

#include "runtime/net/addresses.h"

namespace lanternhall {
namespace {

namespace asio = boost::asio;
namespace http = boost::beast::http;
using asio::ip::tcp;
using boost::system::error_code;
using SteadyClock = std::chrono::steady_clock;

constexpr Duration kNextAddressAfter = 250ms;  // see RFC 8305
constexpr uint32_t kMostHeaderBytes = 256 * 1024;
constexpr size_t kMostUrlBytes = 2048;  // which also bounds the recursion of std::regex
constexpr const char* kTooLate = "it did not answer in time";

void check(error_code error) {
  if (error) throw std::runtime_error(error.message());
}

asio::ssl::context& trusted_authorities() {
  static asio::ssl::context context = [] {
    asio::ssl::context made(asio::ssl::context::tls_client);
    SSL_CTX_set_min_proto_version(made.native_handle(), TLS1_2_VERSION);
    made.set_default_verify_paths();
    made.set_verify_mode(asio::ssl::verify_peer);
    return made;
  }();
  return context;
}

// It keeps no headers, since Beast's own parser throws std::length_error at one of 64 kB.
class AnswerParser final : public http::basic_parser<false> {
 public:
  HttpAnswer answer;

 private:
  using Text = boost::beast::string_view;

  void on_response_impl(int status, Text /*reason*/, int /*version*/,
                        error_code& /*error*/) override {
    answer.status = status;
  }
  size_t on_body_impl(Text body, error_code& /*error*/) override {
    answer.body.append(body.data(), body.size());
    return body.size();
  }
  size_t on_chunk_body_impl(uint64_t /*left*/, Text body, error_code& error) override {
    return on_body_impl(body, error);
  }
  void on_request_impl(http::verb /*verb*/, Text /*method*/, Text /*target*/, int /*version*/,
                       error_code& /*error*/) override {}
  void on_field_impl(http::field /*field*/, Text /*name*/, Text /*value*/,
                     error_code& /*error*/) override {}
  void on_header_impl(error_code& /*error*/) override {}
  void on_body_init_impl(const boost::optional<uint64_t>& /*length*/,
                         error_code& /*error*/) override {}
  void on_chunk_header_impl(uint64_t /*size*/, Text /*extensions*/,
                            error_code& /*error*/) override {}
  void on_finish_impl(error_code& /*error*/) override {}
};

// One request to one address. Only Asio's asynchronous calls can time out, so each is run to its
// end.
class Exchange {
 public:
  Exchange(const HttpRequest& request, const std::stop_token& stop)
      : request_(request), stop_(stop) {}

  // Removes from the list the address that it has asked, or all if none takes a connection.
  HttpAnswer run(std::vector<Address>& addresses) {
    const std::stop_callback on_stop(stop_, [this] { context_.stop(); });
    tcp::socket& socket = connect(addresses);
    give_up_at_ = SteadyClock::now() + request_.patience;
    if (!request_.url.is_secure) return ask(socket);
    asio::ssl::stream<tcp::socket&> secure(socket, trusted_authorities());
    shake_hands(secure);
    return ask(secure);
  }

 private:
  void run_until(SteadyClock::time_point deadline, const auto& is_done) {
    context_.restart();
    while (!is_done() && !stop_.stop_requested() && SteadyClock::now() < give_up_at_ &&
           context_.run_one_until(std::min(deadline, give_up_at_)) > 0)
      continue;
  }

  // A handler that has not run by the deadline is destroyed with the context.
  error_code await(const auto& begin) {
    std::optional<error_code> outcome;
    begin([&](error_code error, auto... bytes) {
      outcome = error;
      transferred_ = (size_t{0} + ... + bytes);
    });
    run_until(give_up_at_, [&] { return outcome.has_value(); });
    if (!outcome) throw std::runtime_error(kTooLate);
    return *outcome;
  }

  // An address that is silent must not hold up one that works, so the attempts overlap.
  tcp::socket& connect(std::vector<Address>& addresses) {
    const auto is_settled = [this] { return connected_ || failed_ == attempts_.size(); };
    for (size_t place = 0; place < addresses.size() && !connected_; ++place) {
      const tcp::endpoint endpoint(asio::ip::make_address(ip_to_string(addresses[place])),
                                   addresses[place].port);
      attempts_.emplace_back(context_).async_connect(endpoint, [this, place](error_code error) {
        if (!error && !connected_) connected_ = place;
        if (error) failure_ = error;
        failed_ += error ? 1 : 0;
      });
      give_up_at_ = SteadyClock::now() + request_.patience;
      run_until(SteadyClock::now() + kNextAddressAfter, is_settled);
    }
    run_until(give_up_at_, is_settled);
    if (!connected_) {
      addresses.clear();
      throw std::runtime_error(is_settled() ? failure_.message() : kTooLate);
    }
    addresses.erase(addresses.begin() + static_cast<std::ptrdiff_t>(*connected_));
    return attempts_[*connected_];
  }

  void shake_hands(asio::ssl::stream<tcp::socket&>& secure) {
    SSL* const session = secure.native_handle();
    const std::string& host = request_.url.site.host;
    if (SSL_set1_host(session, host.c_str()) != 1) throw std::runtime_error("TLS cannot be set up");
    error_code is_name;
    asio::ip::make_address(host, is_name);
    if (is_name) SSL_set_tlsext_host_name(session, host.c_str());
    const error_code failure =
        await([&](auto done) { secure.async_handshake(asio::ssl::stream_base::client, done); });
    if (const long verdict = SSL_get_verify_result(session); verdict != X509_V_OK) {
      throw std::runtime_error(std::string("its certificate is not trusted: ") +
                               X509_verify_cert_error_string(verdict));
    }
    check(failure);
  }

  HttpAnswer ask(auto& stream) {
    const Url& url = request_.url;
    message_ = {request_.body ? http::verb::post : http::verb::get, url.target, 11,
                request_.body.value_or("")};
    message_.set(http::field::host, url.authority);
    for (const auto& [name, value] : request_.headers) message_.set(name, value);
    message_.keep_alive(false);
    message_.prepare_payload();
    check(await([&](auto done) { http::async_write(stream, message_, done); }));
    std::string received;
    for (std::array<char, 16'384> piece{};;) {
      const error_code failure =
          await([&](auto done) { stream.async_read_some(asio::buffer(piece), done); });
      if (failure != asio::error::eof) check(failure);
      received.append(piece.data(), transferred_);
      if (auto answer = read_answer(received, failure.failed(), request_.most_body_bytes))
        return std::move(*answer);
    }
  }

  const HttpRequest& request_;
  const std::stop_token& stop_;
  http::request<http::string_body> message_;  // an unfinished write refers to it until it is gone
  asio::io_context context_{1};
  SteadyClock::time_point give_up_at_;
  std::deque<tcp::socket> attempts_;
  std::optional<size_t> connected_;
  size_t failed_ = 0;
  error_code failure_;
  size_t transferred_ = 0;
};

}  // namespace

std::optional<Url> Url::parse(std::string_view text) {
  static const std::regex form(
      R"(http(s?)://((?:([\w.-]+)|\[([0-9a-fA-F:.]+)\])(?::([1-9]\d{0,4}))?)(/[!"$-~]*)?)");
  std::match_results<std::string_view::const_iterator> part;
  if (text.size() > kMostUrlBytes || !std::regex_match(text.begin(), text.end(), part, form))
    return std::nullopt;
  const bool is_secure = part.length(1) > 0;
  const int usual_port = is_secure ? 443 : 80;
  const int port = part[5].matched ? std::stoi(part.str(5)) : usual_port;
  if (port > UINT16_MAX) return std::nullopt;
  return Url{is_secure,
             part.str(2),
             {part.str(3) + part.str(4), static_cast<uint16_t>(port)},
             part[6].matched ? part.str(6) : "/"};
}

std::optional<HttpAnswer> read_answer(std::string_view received, bool is_closed,
                                      size_t most_body_bytes) {
  const bool is_too_long = received.size() > kMostHeaderBytes + most_body_bytes;
  for (;;) {
    AnswerParser parser;
    parser.header_limit(kMostHeaderBytes);
    parser.skip(most_body_bytes == 0);
    if (most_body_bytes > 0) parser.body_limit(most_body_bytes);
    error_code error;
    while (!error && !parser.is_done() && !received.empty())
      received.remove_prefix(parser.put(asio::buffer(received), error));
    if (error != http::error::need_more) check(error);
    if (!parser.is_done()) {
      if (is_too_long) throw std::runtime_error("its answer is too long");
      if (!is_closed) return std::nullopt;
      if (!parser.is_header_done()) throw std::runtime_error("it closed the connection");
      parser.put_eof(error);
      check(error);
    }
    if (parser.answer.status / 100 != 1) return std::move(parser.answer);
  }
}

HttpAnswer ask_site(const HttpRequest& request, const std::stop_token& stop) {
  constexpr unsigned kFirstStatusOfAFault = 500;
  std::optional<HttpAnswer> answer;
  std::string failure = kTooLate;
  for (auto addresses = resolve(request.url.site); !addresses.empty() && !stop.stop_requested();) {
    try {
      answer = Exchange(request, stop).run(addresses);
      if (answer->status < kFirstStatusOfAFault) break;
    } catch (const std::runtime_error& error) {
      failure = error.what();
    }
  }
  if (!answer) throw std::runtime_error(failure);
  return std::move(*answer);
}

}  // namespace lanternhall
