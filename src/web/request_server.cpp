#include "web/request_server.h"

#include <poll.h>
#include <strings.h>

#include <boost/beast/http/empty_body.hpp>
#include <boost/beast/http/parser.hpp>
#include <boost/beast/websocket/rfc6455.hpp>
#include <optional>

namespace lanternhall::web {
namespace {

constexpr std::string_view kCookie = "cookie:";
constexpr size_t kMaxRequestBytes = 1 << 20;
constexpr size_t kMaxHeadBytes = 32 << 10;  // without its cookies

class WithoutCookies final : public httplib::Stream {
 public:
  explicit WithoutCookies(Stream& inner) : inner_(inner) {}

  // False if it breaks off, or is too long.
  bool read_head() {
    std::string line;
    char byte = 0;
    while (head_.size() < kMaxHeadBytes && read_more(&byte, 1) == 1) {
      line += byte;
      if (byte != '\n') continue;
      if (strncasecmp(line.c_str(), kCookie.data(), kCookie.size()) != 0) head_ += line;
      if (line == "\r\n") return true;
      line.clear();
    }
    return false;
  }

  const std::string& head() const { return head_; }

  ssize_t read(char* to, size_t size) override {
    if (taken_ == head_.size()) return read_more(to, size);
    const size_t copied = head_.copy(to, size, taken_);
    taken_ += copied;
    return static_cast<ssize_t>(copied);
  }
  bool is_readable() const override { return taken_ < head_.size() || inner_.is_readable(); }
  bool is_writable() const override { return inner_.is_writable(); }
  ssize_t write(const char* from, size_t size) override { return inner_.write(from, size); }
  void get_remote_ip_and_port(std::string& ip, int& port) const override {
    inner_.get_remote_ip_and_port(ip, port);
  }
  void get_local_ip_and_port(std::string& ip, int& port) const override {
    inner_.get_local_ip_and_port(ip, port);
  }
  socket_t socket() const override { return inner_.socket(); }

 private:
  ssize_t read_more(char* to, size_t size) {
    const ssize_t count = room_ == 0 ? -1 : inner_.read(to, std::min(size, room_));
    if (count > 0) room_ -= count;
    return count;
  }

  Stream& inner_;
  size_t room_ = kMaxRequestBytes;
  std::string head_;
  size_t taken_ = 0;
};

// A browser opens connections in advance, and each would hold a thread.
bool request_comes(socket_t socket) {
  constexpr int kWaitMs = 1000;
  pollfd waiting{.fd = socket, .events = POLLIN};
  return poll(&waiting, 1, kWaitMs) > 0;
}

std::optional<httplib::Request> as_upgrade(std::string_view head) {
  namespace beast = boost::beast;
  beast::http::request_parser<beast::http::empty_body> parser;
  beast::error_code error;
  parser.put(boost::asio::buffer(head), error);
  if (error || !beast::websocket::is_upgrade(parser.get())) return std::nullopt;
  httplib::Request request;
  const std::string target = parser.get().target();
  request.method = parser.get().method_string();
  request.path = target.substr(0, target.find('?'));
  httplib::detail::parse_query_text(target.substr(target.find('?') + 1), request.params);
  for (const auto& field : parser.get()) request.set_header(field.name_string(), field.value());
  return request;
}

}  // namespace

bool RequestServer::process_and_close_socket(socket_t socket) {
  const auto serve = [this, socket](httplib::Stream& stream) {
    WithoutCookies request(stream);
    if (!request.read_head()) return false;
    const std::optional<httplib::Request> upgrade = as_upgrade(request.head());
    if (upgrade && upgrade_ && upgrade_(*upgrade, request.head(), socket)) return true;
    bool closed = false;
    return process_request(request, true, closed, nullptr);
  };
  const bool served = request_comes(socket) && httplib::detail::process_client_socket(
                                                   socket, read_timeout_sec_, read_timeout_usec_,
                                                   write_timeout_sec_, write_timeout_usec_, serve);
  shutdown(socket, SHUT_RDWR);
  close(socket);
  return served;
}

}  // namespace lanternhall::web
