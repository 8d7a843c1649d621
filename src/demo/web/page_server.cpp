#include "demo/web/page_server.h"

#include <fmt/format.h>
#include <httplib.h>

#include "demo/web/page_files.h"

namespace lanternhall::demo {
namespace {

constexpr const char* kLoopback = "127.0.0.1";
constexpr size_t kMaxBodyBytes = 256;
constexpr int kAccepted = 202;
constexpr int kForbidden = 403;

httplib::Server::Handler file(std::string_view text, const char* type) {
  return [=](const httplib::Request&, httplib::Response& response) {
    response.set_content(text.data(), text.size(), type);
  };
}

}  // namespace

PageServer::PageServer(uint16_t port, const OnPress& on_press)
    : server_(std::make_unique<httplib::Server>()), port_(port) {
  // The library's default would let two demos share one port.
  server_->set_socket_options([](socket_t socket) {
    const int on = 1;
    setsockopt(socket, SOL_SOCKET, SO_REUSEADDR, &on, sizeof on);
  });
  server_->set_payload_max_length(kMaxBodyBytes);
  server_->set_keep_alive_max_count(1);
  server_->set_keep_alive_timeout(1);
  server_->set_default_headers(
      {{"Content-Security-Policy", "default-src 'self'; img-src data:; frame-ancestors 'none'"},
       {"X-Content-Type-Options", "nosniff"},
       {"Cache-Control", "no-store"}});
  server_->set_pre_routing_handler([](const auto& request, httplib::Response& response) {
    if (is_from_the_page(request)) return httplib::Server::HandlerResponse::Unhandled;
    response.status = kForbidden;
    return httplib::Server::HandlerResponse::Handled;
  });
  server_->Get("/", file(kPageHtml, "text/html; charset=utf-8"));
  server_->Get("/page.css", file(kPageCss, "text/css"));
  server_->Get("/page.js", file(kPageJs, "text/javascript; charset=utf-8"));
  server_->Get("/state", [this](const httplib::Request&, httplib::Response& response) {
    const std::lock_guard lock(mutex_);
    response.set_content(state_json_, "application/json");
  });
  server_->Post("/(kill|fibre|loss)",
                [on_press](const httplib::Request& request, httplib::Response& response) {
                  on_press(request.matches[1], request.body);
                  response.status = kAccepted;
                });

  if (port == 0) port_ = server_->bind_to_any_port(kLoopback);
  if (port_ < 0 || (port != 0 && !server_->bind_to_port(kLoopback, port))) {
    throw std::runtime_error(fmt::format("cannot listen on {}:{}", kLoopback, port));
  }
  thread_ = std::jthread([this] { server_->listen_after_bind(); });
  // A stop() that came before this would be missed.
  while (!server_->is_running()) std::this_thread::yield();
}

PageServer::~PageServer() { server_->stop(); }

void PageServer::publish(std::string state_json) {
  const std::lock_guard lock(mutex_);
  state_json_ = std::move(state_json);
}

std::string PageServer::url() const { return fmt::format("http://{}:{}/", kLoopback, port_); }

// The port is not compared, so that the page works through a forwarded one.
bool PageServer::is_from_the_page(const httplib::Request& request) {
  const std::string host = request.get_header_value("Host");
  const std::string name = host.substr(0, host.find(':'));
  if (name != kLoopback && name != "localhost") return false;
  return request.method == "GET" || request.get_header_value("Origin") == "http://" + host;
}

}  // namespace lanternhall::demo
