#include "meet/server/page_server.h"

#include <sodium.h>

#include <array>
#include <charconv>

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

PageServer::PageServer(PagePort& port, const lanternhall::web::Site& site, SharedRoom& room,
                       MediaSocket& media)
    : base_(secret_path()), port_(port.number()), server_(port.server()), media_(media) {
  server_.set_payload_max_length(kMaxBodyBytes);
  server_.set_default_headers(
      {{"Content-Security-Policy",
        "default-src 'self' blob: 'wasm-unsafe-eval'; img-src data:; frame-ancestors 'none'"},
       {"X-Content-Type-Options", "nosniff"},
       {"Referrer-Policy", "same-origin"},
       {"Cache-Control", "no-store"}});
  server_.set_pre_routing_handler([this](const Request& request, Response& response) {
    if (admits(request)) return httplib::Server::HandlerResponse::Unhandled;
    response.status = kForbidden;
    return httplib::Server::HandlerResponse::Handled;
  });
  add_routes(room);
  add_files(site);
  thread_ = std::jthread([this] { server_.listen_after_bind(); });
  // A server that is not yet running ignores stop().
  while (!server_.is_running()) std::this_thread::yield();
}

PageServer::~PageServer() {
  media_.close();
  server_.stop();
}

bool PageServer::admits(const Request& request) const {
  const std::string host = request.get_header_value("Host");
  const auto is_own = [&](const std::string& name) {
    // Browsers leave out the default port.
    return host == name + ":" + std::to_string(port_) || (port_ == kDefaultPort && host == name);
  };
  const bool only_reads =
      request.method == "GET" && !request.has_header("Origin") && !request.has_header("Upgrade");
  return request.path.size() >= base_.size() &&
         sodium_memcmp(request.path.data(), base_.data(), base_.size()) == 0 &&
         (is_own("127.0.0.1") || is_own("localhost")) &&
         (only_reads || request.get_header_value("Origin") == "http://" + host);
}

void PageServer::add_routes(SharedRoom& room) {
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
  server_.set_upgrade_handler([this, &room](const Request& request, auto head, int socket) {
    const uint64_t page = std::strtoull(request.get_param_value("page").c_str(), nullptr, 10);
    const auto is_current = [&] { return page > 0 && room.is_current(page); };
    if (!admits(request) || request.path != base_ + "media" || !is_current()) return false;
    media_.serve(socket, head, is_current);
    return true;
  });
}

void PageServer::add_files(const lanternhall::web::Site& site) {
  // The page reaches its room through this file. Here the room is not in a Worker.
  server_.Get(base_ + "backend.js", [](const Request&, Response& response) {
    response.set_content(R"(export * from "./program/backend.js";)", "text/javascript");
  });
  server_.Get(base_ + "(.*)", [&site](const Request& request, Response& response) {
    if (const auto* file = site.find("/" + request.matches.str(1))) {
      // The library would compress a plain body at each request, which takes longer than loopback.
      response.set_content_provider(file->plain.size(), std::string(file->type),
                                    [file](size_t at, size_t size, httplib::DataSink& sink) {
                                      return sink.write(file->plain.data() + at, size);
                                    });
    } else {
      response.status = kNotFound;
    }
  });
}

}  // namespace meet
