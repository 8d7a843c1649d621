#include "web/post.h"

#include <boost/asio/ip/tcp.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http/empty_body.hpp>
#include <boost/beast/http/read.hpp>
#include <boost/beast/http/string_body.hpp>
#include <boost/beast/http/write.hpp>
#include <deque>
#include <regex>

#include "web/stream.h"

namespace lanternhall::web {
namespace {

namespace http = boost::beast::http;
using asio::ip::tcp;

constexpr Duration kAnswerWithin = 15s;
constexpr Duration kNextAddressAfter = 250ms;  // see RFC 8305
constexpr uint32_t kMostHeaderBytes = 256 * 1024;

using Deadline = std::chrono::steady_clock::time_point;

// An address that is silent must not hide one that works, so the attempts overlap.
Socket connect(asio::io_context& context, const Url& url, Deadline give_up_at,
               const std::stop_token& stop) {
  error_code failure;
  const auto addresses = tcp::resolver(context).resolve(url.host, url.port, failure);
  std::deque<Socket> attempts;
  Socket* connected = nullptr;
  size_t failed = 0;
  const auto wait_until = [&](Deadline deadline) {
    context.restart();
    while (!connected && failed < attempts.size() && !stop.stop_requested() &&
           context.run_one_until(std::min(deadline, give_up_at)) > 0)
      continue;
  };
  for (auto next = addresses.begin(); next != addresses.end() && !connected; ++next) {
    Socket& socket = attempts.emplace_back(context);
    socket.async_connect(next->endpoint(), [&, own = &socket](error_code error) {
      if (!error) return void(connected = own);
      failure = error;
      ++failed;
    });
    wait_until(std::chrono::steady_clock::now() + kNextAddressAfter);
  }
  wait_until(give_up_at);
  if (!connected) {
    throw std::runtime_error(failed < attempts.size() ? "it did not answer in time"
                                                      : failure.message());
  }
  Socket socket = std::move(*connected);
  // The other attempts refer to this function's variables, so they must end here.
  for (Socket& other : attempts) other.close(failure);
  context.restart();
  context.poll();
  return socket;
}

TlsSession session_with(const std::string& host) {
  static const std::shared_ptr<SSL_CTX> context = [] {
    std::shared_ptr<SSL_CTX> made(SSL_CTX_new(TLS_client_method()), SSL_CTX_free);
    SSL_CTX_set_min_proto_version(made.get(), TLS1_2_VERSION);
    SSL_CTX_set_default_verify_paths(made.get());
    SSL_CTX_set_verify(made.get(), SSL_VERIFY_PEER, nullptr);
    return made;
  }();
  TlsSession session(SSL_new(context.get()));
  if (!session || SSL_set1_host(session.get(), host.c_str()) != 1)
    throw std::runtime_error("TLS cannot be set up");
  error_code is_name;
  asio::ip::make_address(host, is_name);
  if (is_name) SSL_set_tlsext_host_name(session.get(), host.c_str());
  SSL_set_connect_state(session.get());
  return session;
}

}  // namespace

std::optional<Url> Url::parse(const std::string& text) {
  const std::regex form(
      R"(http(s?)://((?:([\w.-]+)|\[([0-9a-fA-F:.]+)\])(?::([1-9]\d{0,4}))?)(/[!"$-~]*)?)");
  std::smatch part;
  if (!std::regex_match(text, part, form)) return std::nullopt;
  const bool is_secure = part.length(1) > 0;
  const std::string usual_port = is_secure ? "443" : "80";
  const std::string port = part[5].matched ? part.str(5) : usual_port;
  if (std::stoi(port) > UINT16_MAX) return std::nullopt;
  return Url{is_secure, part.str(2), part.str(3) + part.str(4), port,
             part[6].matched ? part.str(6) : "/"};
}

unsigned post(const Url& url, const Headers& headers, const std::string& body,
              const std::stop_token& stop) {
  asio::io_context context(1);
  const std::stop_callback on_stop(stop, [&] { context.stop(); });
  const auto give_up_at = std::chrono::steady_clock::now() + kAnswerWithin;
  std::optional<error_code> outcome;
  const auto note = [&](error_code error, const auto&...) { outcome = error; };
  // Runs the operation that was just begun, and is true if it has succeeded.
  const auto finish = [&] {
    context.restart();
    while (!outcome && !stop.stop_requested() && context.run_one_until(give_up_at) > 0) continue;
    if (!outcome) throw std::runtime_error("it did not answer in time");
    return *std::exchange(outcome, std::nullopt);
  };

  Socket socket = connect(context, url, give_up_at, stop);
  TlsSession tls = url.is_secure ? session_with(url.host) : nullptr;
  const SSL* const session = tls.get();
  Stream stream(std::move(socket), std::move(tls));
  http::request<http::string_body> request(http::verb::post, url.target, 11, body);
  request.set(http::field::host, url.authority);
  for (const auto& [name, value] : headers) request.set(name, value);
  request.keep_alive(false);
  request.prepare_payload();
  http::async_write(stream, request, note);
  error_code failure = finish();
  if (session != nullptr && SSL_get_verify_result(session) != X509_V_OK) {
    throw std::runtime_error(std::string("its certificate is not trusted: ") +
                             X509_verify_cert_error_string(SSL_get_verify_result(session)));
  }
  if (failure) throw std::runtime_error(failure.message());

  // Any number of interim answers may come first, even unasked. See RFC 9110, section 15.2.
  for (boost::beast::flat_buffer buffer;;) {
    http::response_parser<http::empty_body> answer;
    answer.skip(true);
    answer.header_limit(kMostHeaderBytes);
    http::async_read_header(stream, buffer, answer, note);
    if ((failure = finish())) throw std::runtime_error(failure.message());
    if (const unsigned status = answer.get().result_int(); status / 100 != 1) return status;
  }
}

}  // namespace lanternhall::web
