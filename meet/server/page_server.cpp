#include "meet/server/page_server.h"

#include <netinet/in.h>
#include <sodium.h>

#include <array>
#include <charconv>

namespace meet {
namespace {

using lanternhall::web::Port;
using Exchange = lanternhall::web::SimpleServer::Exchange;

constexpr size_t kMaxBodyBytes = 256 << 10;
// A closed page is noticed by a write that fails.
constexpr std::chrono::milliseconds kPulseEvery{150};
constexpr std::string_view kPulse = "retry: 200\n\n";
constexpr const char* kPlainText = "text/plain; charset=utf-8";
constexpr const char* kNotUnderstood = "lanternhall-meet did not understand the page. Reload it.";
constexpr int kDefaultPort = 80;
constexpr int kOk = 200;
constexpr int kBadRequest = 400;
constexpr int kForbidden = 403;
constexpr int kConflict = 409;

std::string secret_path() {
  if (sodium_init() < 0) throw std::runtime_error("there is no source of randomness");
  std::array<uint8_t, 16> secret{};
  randombytes_buf(secret.data(), secret.size());
  std::array<char, 2 * secret.size() + 1> text{};
  return std::string("/") + sodium_bin2hex(text.data(), text.size(), secret.data(), secret.size()) +
         "/";
}

uint64_t number(const Exchange& request, const char* name) {
  const std::string text = request.parameter(name);
  uint64_t value = 0;
  if (std::from_chars(text.data(), text.data() + text.size(), value).ec != std::errc()) {
    throw std::invalid_argument(kNotUnderstood);
  }
  return value;
}

// A stream of no events, which lasts as long as the page does. Unlike a heartbeat from the page's
// script, it goes on while that is busy or shows a dialog.
void attend(SharedRoom& room, uint64_t page, Exchange& exchange) {
  room.arrive();
  exchange.begin_stream("text/event-stream");
  do {
    std::this_thread::sleep_for(kPulseEvery);
  } while (room.is_current(page) && exchange.stream(kPulse));
  room.depart();
}

}  // namespace

Port take_page_port(uint16_t number) {
  return {lanternhall::Address::v4(INADDR_LOOPBACK, number), "cannot serve the page"};
}

PageServer::PageServer(Port port, const lanternhall::web::Site& site, SharedRoom& room,
                       MediaSocket& media)
    : base_(secret_path()),
      port_(port.address().port),
      site_(site),
      room_(room),
      media_(media),
      server_(
          std::move(port),
          {kMaxBodyBytes,
           {{"Content-Security-Policy",
             "default-src 'self' blob: 'wasm-unsafe-eval'; img-src data:; frame-ancestors 'none'"},
            {"X-Content-Type-Options", "nosniff"},
            {"Referrer-Policy", "same-origin"},
            {"Cache-Control", "no-store"}}},
          std::bind_front(&PageServer::answer, this)) {}

PageServer::~PageServer() { media_.close(); }

bool PageServer::admits(const Exchange& request) const {
  const std::string host = request.header("host");
  const auto is_own = [&](const std::string& name) {
    // Browsers leave out the default port.
    return host == name + ":" + std::to_string(port_) || (port_ == kDefaultPort && host == name);
  };
  const bool only_reads = request.method == "GET" && request.header("origin").empty() &&
                          request.header("upgrade").empty();
  return request.path.size() >= base_.size() &&
         sodium_memcmp(request.path.data(), base_.data(), base_.size()) == 0 &&
         (is_own("127.0.0.1") || is_own("localhost")) &&
         (only_reads || request.header("origin") == "http://" + host);
}

void PageServer::answer(Exchange& exchange) {
  if (!admits(exchange)) return exchange.answer(kForbidden);
  const std::string name = exchange.path.substr(base_.size());
  const std::string route = exchange.method + ' ' + name;
  if (route == "GET preview") return exchange.answer(kOk, kPlainText, room_.preview());
  if (route == "POST open")
    return exchange.answer(kOk, "text/plain", std::to_string(room_.open_page()));
  if (route == "GET attend" || route == "GET view" || route == "POST do")
    return answer_current_page(route, exchange);
  if (route == "GET media" && !exchange.header("upgrade").empty()) {
    const uint64_t page = std::strtoull(exchange.parameter("page").c_str(), nullptr, 10);
    const auto is_current = [&] { return page > 0 && room_.is_current(page); };
    if (is_current()) media_.serve(exchange.take_socket(), exchange.head, is_current);
    return;
  }
  // The page reaches its room through this file. Here the room is not in a Worker.
  if (route == "GET backend.js")
    return exchange.answer(kOk, "text/javascript", R"(export * from "./program/backend.js";)");
  // The bundle has the other backend built in.
  if (route == "GET bundle/page.js")
    return exchange.answer(kOk, "text/javascript", R"(import "../page.js";)");
  const auto* file = exchange.method == "GET" ? site_.find_original('/' + name) : nullptr;
  if (file != nullptr) exchange.answer(kOk, file->type, file->plain);
}

// Only the page that was opened last is answered. What the room throws goes back as the cause.
void PageServer::answer_current_page(const std::string& route, Exchange& exchange) try {
  const uint64_t page = number(exchange, "page");
  if (!room_.is_current(page)) return exchange.answer(kConflict);
  if (route == "GET attend") return attend(room_, page, exchange);
  const std::optional<std::string> text =
      route == "GET view" ? room_.view(number(exchange, "version"), number(exchange, "line"))
                          : room_.receive(page, exchange.body);
  exchange.answer(text ? kOk : kConflict, kPlainText, text.value_or(""));
} catch (const std::exception& error) {
  exchange.answer(kBadRequest, kPlainText, error.what());
}

}  // namespace meet
