#include "demo/web/page_server.h"

#include <fmt/format.h>
#include <httplib.h>

#include "demo/web/page_files.h"

namespace lanternhall::demo {
namespace {

constexpr size_t kMaxBodyBytes = 256;
constexpr int kAccepted = 202;
constexpr int kForbidden = 403;

httplib::Server::Handler file(std::string_view text, const char* type) {
  return [=](const httplib::Request&, httplib::Response& response) {
    response.set_content(text.data(), text.size(), type);
  };
}

// The port is not compared, so that the page works through a forwarded one.
bool is_from_the_page(const httplib::Request& request) {
  const std::string host = request.get_header_value("Host");
  const std::string name = host.substr(0, host.find(':'));
  if (name != "127.0.0.1" && name != "localhost") return false;
  return request.method == "GET" || request.get_header_value("Origin") == "http://" + host;
}

}  // namespace

PageServer::PageServer(uint16_t port, const OnPress& on_press)
    : http_(Address::v4(INADDR_LOOPBACK, port),
            [&](httplib::Server& server) { add_routes(server, on_press); }) {}

void PageServer::add_routes(httplib::Server& server, const OnPress& on_press) {
  server.set_payload_max_length(kMaxBodyBytes);
  server.set_default_headers(
      {{"Content-Security-Policy", "default-src 'self'; img-src data:; frame-ancestors 'none'"},
       {"X-Content-Type-Options", "nosniff"},
       {"Cache-Control", "no-store"}});
  server.set_pre_routing_handler([](const auto& request, httplib::Response& response) {
    if (is_from_the_page(request)) return httplib::Server::HandlerResponse::Unhandled;
    response.status = kForbidden;
    return httplib::Server::HandlerResponse::Handled;
  });
  server.Get("/", file(kPageHtml, "text/html; charset=utf-8"));
  server.Get("/page.css", file(kPageCss, "text/css"));
  server.Get("/page.js", file(kPageJs, "text/javascript; charset=utf-8"));
  server.Get("/state", [this](const httplib::Request&, httplib::Response& response) {
    const std::lock_guard lock(mutex_);
    response.set_content(state_json_, "application/json");
  });
  server.Post("/(kill|fibre|loss)",
              [on_press](const httplib::Request& request, httplib::Response& response) {
                on_press(request.matches[1], request.body);
                response.status = kAccepted;
              });
}

void PageServer::publish(std::string state_json) {
  const std::lock_guard lock(mutex_);
  state_json_ = std::move(state_json);
}

std::string PageServer::url() const {
  return fmt::format("http://{}/", to_string(http_.address()));
}

}  // namespace lanternhall::demo
