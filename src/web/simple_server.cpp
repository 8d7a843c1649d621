#include "web/simple_server.h"

#include <fmt/format.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <sys/socket.h>

#include <boost/beast/http/basic_parser.hpp>
#include <boost/beast/http/status.hpp>
#include <future>

#include "runtime/os/event_loop.h"
#include "web/listening.h"

namespace lanternhall::web {
namespace {

namespace http = boost::beast::http;
using boost::beast::error_code;
using Text = boost::beast::string_view;

// Past this, connections wait in the kernel.
constexpr size_t kMostConnections = 128;
// A browser opens connections in advance, and each would hold a thread.
constexpr Duration kMostSilence = 1s;
constexpr Duration kRequestWithin = 5s;
constexpr timeval kProgressWithin{.tv_sec = 5};
constexpr uint32_t kMostHeaderBytes = 1 << 20;
constexpr Duration kLookAgainAfter = 10ms;
constexpr int kBadRequest = 400;
constexpr int kNotFound = 404;
constexpr int kTooLarge = 413;
constexpr int kServerError = 500;

}  // namespace

Port::Port(const Address& address, const std::string& failure)
    : socket_(listen_on(address, failure)), address_(address_of(socket_)) {}

// Beast's own container for headers cannot hold a cookie of over 64 kB.
class SimpleServer::Exchange::Parser final : public http::basic_parser<true> {
 public:
  explicit Parser(Exchange& exchange) : exchange_(exchange) {}

 private:
  void on_request_impl(http::verb verb, Text word, Text target, int, error_code&) override {
    exchange_.wants_only_head_ = verb == http::verb::head;
    exchange_.method = exchange_.wants_only_head_ ? "GET" : word;
    exchange_.path = target.substr(0, target.find('?'));
    exchange_.query_ = target.substr(std::min(exchange_.path.size() + 1, target.size()));
    exchange_.head = exchange_.method + ' ' + std::string(target) + " HTTP/1.1\r\n";
  }
  void on_field_impl(http::field field, Text name, Text value, error_code&) override {
    if (field == http::field::cookie) return;
    std::string key = name;
    for (char& letter : key) letter = static_cast<char>(std::tolower(static_cast<uint8_t>(letter)));
    exchange_.head += key + ": " + std::string(value) + "\r\n";
    exchange_.headers_.emplace(key, value);
  }
  void on_header_impl(error_code&) override { exchange_.head += "\r\n"; }
  size_t on_body_impl(Text part, error_code&) override {
    exchange_.body += part;
    return part.size();
  }
  size_t on_chunk_body_impl(uint64_t, Text part, error_code& error) override {
    return on_body_impl(part, error);
  }
  void on_response_impl(int, Text, int, error_code&) override {}
  void on_body_init_impl(const boost::optional<uint64_t>&, error_code&) override {}
  void on_chunk_header_impl(uint64_t, Text, error_code&) override {}
  void on_finish_impl(error_code&) override {}

  Exchange& exchange_;
};

bool SimpleServer::Exchange::read() {
  Parser parser(*this);
  parser.eager(true);
  parser.header_limit(kMostHeaderBytes);
  parser.body_limit(server_.options_.most_body_bytes);
  std::string unread;
  for (const Time end = boot_time() + kRequestWithin; !parser.is_done();) {
    const Duration wait = unread.empty() && head.empty() ? kMostSilence : end - boot_time();
    pollfd waiting{.fd = socket_, .events = POLLIN};
    if (wait <= 0s || unread.size() > kMostHeaderBytes) return false;
    if (poll(&waiting, 1, static_cast<int>(wait / 1ms)) == 0) return false;
    std::array<char, 16'384> part;
    const ssize_t count = recv(socket_, part.data(), part.size(), MSG_DONTWAIT);
    if (count < 0 && (errno == EAGAIN || errno == EINTR)) continue;
    if (count <= 0) return false;
    unread.append(part.data(), count);
    error_code error;
    unread.erase(0, parser.put(boost::asio::buffer(unread), error));
    if (!error || error == http::error::need_more) continue;
    answer(error == http::error::body_limit ? kTooLarge : kBadRequest);
    return false;
  }
  return true;
}

std::string SimpleServer::Exchange::header(const std::string& name) const {
  const auto found = headers_.find(name);
  return found == headers_.end() ? "" : found->second;
}

// Every parameter in use is a number, so nothing is unescaped.
std::string SimpleServer::Exchange::parameter(std::string_view name) const {
  const std::string key = fmt::format("&{}=", name);
  const size_t found = ('&' + query_).find(key);
  if (found == std::string::npos) return "";
  const std::string rest = query_.substr(found + key.size() - 1);
  return rest.substr(0, rest.find('&'));
}

bool SimpleServer::Exchange::send(std::string_view bytes) const {
  while (!bytes.empty()) {
    const ssize_t count = ::send(socket_, bytes.data(), bytes.size(), MSG_NOSIGNAL);
    if (count < 0 && errno != EINTR) return false;
    bytes.remove_prefix(std::max<ssize_t>(count, 0));
  }
  return true;
}

void SimpleServer::Exchange::send_head(int status, std::string_view type,
                                       std::optional<size_t> length) {
  is_answered_ = true;
  std::string text = fmt::format("HTTP/1.1 {} {}\r\nConnection: close\r\n", status,
                                 std::string(http::obsolete_reason(http::int_to_status(status))));
  if (!type.empty()) text += fmt::format("Content-Type: {}\r\n", type);
  if (length) text += fmt::format("Content-Length: {}\r\n", *length);
  for (const auto& [name, value] : server_.options_.headers)
    text += fmt::format("{}: {}\r\n", name, value);
  send(text + "\r\n");
}

void SimpleServer::Exchange::answer(int status, std::string_view type, std::string_view text) {
  if (is_answered_) return;
  send_head(status, type, text.size());
  if (!wants_only_head_) send(text);
}

void SimpleServer::Exchange::begin_stream(std::string_view type) {
  send_head(static_cast<int>(http::status::ok), type, std::nullopt);
}

bool SimpleServer::Exchange::stream(std::string_view text) {
  return !server_.is_stopping_ && !wants_only_head_ && send(text);
}

int SimpleServer::Exchange::take_socket() {
  is_answered_ = true;
  return socket_;
}

SimpleServer::SimpleServer(Port port, Options options, Handler handler)
    : port_(std::move(port)), options_(std::move(options)), handler_(std::move(handler)) {}

SimpleServer::~SimpleServer() {
  is_stopping_ = true;
  shutdown(port_.socket().get(), SHUT_RDWR);  // which wakes the thread
}

void SimpleServer::accept_all() {
  std::vector<std::future<void>> serving;
  const auto has_ended = [](const std::future<void>& one) {
    return one.wait_for(0s) == std::future_status::ready;
  };
  for (pollfd waiting{.fd = port_.socket().get(), .events = POLLIN}; !is_stopping_;) {
    poll(&waiting, 1, -1);
    std::erase_if(serving, has_ended);
    const auto socket = std::make_shared<Descriptor>(
        serving.size() < kMostConnections ? accept4(waiting.fd, nullptr, nullptr, SOCK_CLOEXEC)
                                          : -1);
    if (socket->get() < 0) {
      std::this_thread::sleep_for(kLookAgainAfter);
      continue;
    }
    // A future keeps its task, so the task closes the socket itself.
    const auto task = [this, socket] { serve(std::exchange(*socket, Descriptor())); };
    try {
      serving.push_back(std::async(std::launch::async, task));
    } catch (const std::system_error&) {
      task();  // there is no thread to be had
    }
  }
}

void SimpleServer::serve(const Descriptor& socket) const {
  const int on = 1;
  setsockopt(socket.get(), IPPROTO_TCP, TCP_NODELAY, &on, sizeof on);
  setsockopt(socket.get(), SOL_SOCKET, SO_SNDTIMEO, &kProgressWithin, sizeof kProgressWithin);
  Exchange exchange(*this, socket.get());
  try {
    if (!exchange.read()) return;
    handler_(exchange);
    exchange.answer(kNotFound);
  } catch (const std::exception&) {
    exchange.answer(kServerError);
  }
}

}  // namespace lanternhall::web
