#include "meet/server/page_server.h"

#include <sodium.h>

#include <array>
#include <charconv>

#include "meet/server/page_files.h"

namespace meet {
namespace {

using httplib::Request;
using httplib::Response;

constexpr size_t kMaxBodyBytes = 256 << 10;
// A closed page is noticed by a write that fails.
constexpr std::chrono::milliseconds kPulseEvery{150};
constexpr std::string_view kPulse = "retry: 200\n\n";
constexpr const char* kPlainText = "text/plain; charset=utf-8";
constexpr const char* kNotUnderstood = "lanternhall-meet did not understand the page. Reload it.";
constexpr int kDefaultPort = 80;
constexpr int kBadRequest = 400;
constexpr int kForbidden = 403;
constexpr int kNotFound = 404;
constexpr int kConflict = 409;

std::string secret_path() {
  if (sodium_init() < 0) throw std::runtime_error("there is no source of randomness");
  std::array<uint8_t, 16> secret{};
  randombytes_buf(secret.data(), secret.size());
  std::array<char, 2 * secret.size() + 1> text{};
  return std::string("/") + sodium_bin2hex(text.data(), text.size(), secret.data(), secret.size()) +
         "/";
}

const char* type_of(std::string_view name) {
  if (name.ends_with(".js")) return "text/javascript; charset=utf-8";
  return name.ends_with(".css") ? "text/css" : "text/html; charset=utf-8";
}

uint64_t number(const Request& request, const char* name) {
  const std::string text = request.get_param_value(name);
  uint64_t value = 0;
  if (std::from_chars(text.data(), text.data() + text.size(), value).ec != std::errc()) {
    throw std::invalid_argument(kNotUnderstood);
  }
  return value;
}

// For the page that was opened last. What `answer` throws goes back as the cause.
httplib::Server::Handler for_current_page(SharedRoom& room, httplib::Server::Handler answer) {
  return [&room, answer = std::move(answer)](const Request& request, Response& response) {
    try {
      if (!room.is_current(number(request, "page"))) {
        response.status = kConflict;
        return;
      }
      answer(request, response);
    } catch (const std::exception& error) {
      response.status = kBadRequest;
      response.set_content(error.what(), kPlainText);
    }
  };
}

httplib::Server::Handler driving(SharedRoom& room,
                                 std::function<std::string(const Request&)> answer) {
  return for_current_page(room,
                          [answer = std::move(answer)](const Request& request, Response& response) {
                            response.set_content(answer(request), kPlainText);
                          });
}

// A stream of no events, which lasts as long as the page does. Unlike a heartbeat from the page's
// script, it goes on while that is busy or shows a dialog.
void attend(SharedRoom& room, uint64_t page, Response& response) {
  room.arrive();
  response.set_chunked_content_provider(
      "text/event-stream",
      [&room, page](size_t /*offset*/, httplib::DataSink& sink) {
        std::this_thread::sleep_for(kPulseEvery);
        return room.is_current(page) && sink.write(kPulse.data(), kPulse.size());
      },
      [&room](bool /*finished*/) { room.depart(); });
}

}  // namespace

PagePort::PagePort(uint16_t number) : number_(number) {
  // The library's default, SO_REUSEPORT, would let another process share the port.
  server_.set_socket_options([](int fd) {
    const int on = 1;
    setsockopt(fd, SOL_SOCKET, SO_REUSEADDR, &on, sizeof on);
  });
  if (number == 0) number_ = server_.bind_to_any_port("127.0.0.1");
  if (number_ < 0 || (number != 0 && !server_.bind_to_port("127.0.0.1", number))) {
    throw std::system_error(errno, std::generic_category(), "cannot serve the page");
  }
}

PageServer::PageServer(PagePort& port, SharedRoom& room, Gateway& gateway)
    : base_(secret_path()), port_(port.number()), server_(port.server()) {
  server_.set_payload_max_length(kMaxBodyBytes);
  server_.set_default_headers(
      {{"Content-Security-Policy", "default-src 'self'; img-src data:; frame-ancestors 'none'"},
       {"X-Content-Type-Options", "nosniff"},
       {"Referrer-Policy", "same-origin"},
       {"Cache-Control", "no-store"}});
  server_.set_pre_routing_handler([this](const Request& request, Response& response) {
    if (admits(request)) return httplib::Server::HandlerResponse::Unhandled;
    response.status = kForbidden;
    return httplib::Server::HandlerResponse::Handled;
  });
  add_routes(room, gateway);
  thread_ = std::jthread([this] { server_.listen_after_bind(); });
  // A server that is not yet running ignores stop().
  while (!server_.is_running()) std::this_thread::yield();
}

bool PageServer::admits(const Request& request) const {
  const std::string host = request.get_header_value("Host");
  const auto is_own = [&](const std::string& name) {
    // Browsers leave out the default port.
    return host == name + ":" + std::to_string(port_) || (port_ == kDefaultPort && host == name);
  };
  const bool only_reads = request.method == "GET" && !request.has_header("Origin");
  return request.path.size() >= base_.size() &&
         sodium_memcmp(request.path.data(), base_.data(), base_.size()) == 0 &&
         (is_own("127.0.0.1") || is_own("localhost")) &&
         (only_reads || request.get_header_value("Origin") == "http://" + host);
}

void PageServer::add_routes(SharedRoom& room, Gateway& gateway) {
  server_.Get(base_ + "preview", [&room](const Request&, Response& response) {
    response.set_content(room.preview(), kPlainText);
  });
  server_.Post(base_ + "open", [&room](const Request&, Response& response) {
    response.set_content(std::to_string(room.open_page()), "text/plain");
  });
  server_.Get(base_ + "attend",
              for_current_page(room, [&room](const Request& request, Response& response) {
                attend(room, number(request, "page"), response);
              }));
  server_.Get(base_ + "view", driving(room, [&room](const Request& request) {
                return room.view(number(request, "version"), number(request, "line"));
              }));
  server_.Post(base_ + "do",
               for_current_page(room, [&room](const Request& request, Response& response) {
                 const auto answer = room.receive(number(request, "page"), request.body);
                 if (!answer) response.status = kConflict;
                 response.set_content(answer.value_or(""), kPlainText);
               }));
  server_.Post(base_ + "send", driving(room, [&gateway](const Request& request) {
                 return gateway.connect_sender(request.body);
               }));
  server_.Post(base_ + "receive", driving(room, [&gateway](const Request& request) {
                 return gateway.connect_bank(number(request, "bank"), request.body);
               }));
  // The page reaches its room through this file. Here the room is not in a Worker.
  server_.Get(base_ + "backend.js", [](const Request&, Response& response) {
    response.set_content(R"(export * from "./program/backend.js";)", type_of(".js"));
  });
  server_.Get(base_ + "(.*)", [](const Request& request, Response& response) {
    const std::string name = request.matches[1];
    const auto file = kPageFiles.find(name.empty() ? "index.html" : name);
    if (file == kPageFiles.end()) {
      response.status = kNotFound;
    } else {
      response.set_content(file->second.data(), file->second.size(), type_of(file->first));
    }
  });
}

}  // namespace meet
