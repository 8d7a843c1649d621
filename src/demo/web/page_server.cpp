#include "demo/web/page_server.h"

#include <fmt/format.h>

#include "demo/web/page_files.h"
#include "runtime/net/addresses.h"

namespace lanternhall::demo {
namespace {

constexpr size_t kMaxBodyBytes = 256;
constexpr int kOk = 200;
constexpr int kAccepted = 202;
constexpr int kForbidden = 403;

web::Port port_on_loopback(uint16_t number) {
  const Address address = Address::v4(INADDR_LOOPBACK, number);
  return {address, "cannot listen on " + to_string(address)};
}

// The port is not compared, so that the page works through a forwarded one.
bool is_from_the_page(const web::SimpleServer::Exchange& request) {
  const std::string host = request.header("host");
  const std::string name = host.substr(0, host.find(':'));
  if (name != "127.0.0.1" && name != "localhost") return false;
  return request.method == "GET" || request.header("origin") == "http://" + host;
}

}  // namespace

PageServer::PageServer(uint16_t port, const OnPress& on_press)
    : http_(port_on_loopback(port),
            {kMaxBodyBytes,
             {{"Content-Security-Policy",
               "default-src 'self'; img-src data:; frame-ancestors 'none'"},
              {"X-Content-Type-Options", "nosniff"},
              {"Cache-Control", "no-store"}}},
            std::bind_front(&PageServer::answer, this, on_press)) {}

void PageServer::answer(const OnPress& on_press, web::SimpleServer::Exchange& exchange) {
  if (!is_from_the_page(exchange)) return exchange.answer(kForbidden);
  const std::string& path = exchange.path;
  if (exchange.method == "POST" && (path == "/kill" || path == "/fibre" || path == "/loss")) {
    on_press(path.substr(1), exchange.body);
    return exchange.answer(kAccepted);
  }
  if (exchange.method != "GET") return;
  if (path == "/") return exchange.answer(kOk, "text/html; charset=utf-8", kPageHtml);
  if (path == "/page.css") return exchange.answer(kOk, "text/css", kPageCss);
  if (path == "/page.js") return exchange.answer(kOk, "text/javascript; charset=utf-8", kPageJs);
  if (path != "/state") return;
  std::unique_lock lock(mutex_);
  const std::string state = state_json_;
  lock.unlock();
  exchange.answer(kOk, "application/json", state);
}

void PageServer::publish(std::string state_json) {
  const std::lock_guard lock(mutex_);
  state_json_ = std::move(state_json);
}

std::string PageServer::url() const {
  return fmt::format("http://{}/", to_string(http_.address()));
}

}  // namespace lanternhall::demo
