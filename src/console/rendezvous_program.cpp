#include "console/rendezvous_program.h"

#include <fmt/format.h>

#include <fstream>

#include "console/metrics.h"
#include "console/signals.h"
#include "core/gateway/protocol.h"
#include "core/gateway/stun.h"
#include "json/json_events.h"
#include "runtime/os/entropy.h"
#include "session/groups.h"
#include "web/listening.h"
#include "web/site.h"

namespace lanternhall {
namespace {

constexpr Duration kSweepEvery = 1s;

std::string metrics_of(const RendezvousCounters& total) {
  constexpr uint32_t kParts = Release::kParts;
  const uint32_t release = this_release().after_first + Release::kFirst;
  const std::array figures{
      figure("", "version_major", "The first number of the release that runs",
             release / kParts / kParts),
      figure("", "version_minor", "The second", release / kParts % kParts),
      figure("", "version_patch", "The third", release % kParts),
      figure("", "calls", "Calls held", total.calls),
      figure("", "requests_total", "Datagrams received", total.requests),
      figure("", "lookups_total", "Searches for a call", total.lookups),
      figure("", "refreshes_total", "Renewals of a member's entry", total.refreshes),
      figure("", "introductions_total", "Newcomers introduced", total.introductions),
      figure("", "malformed_datagrams_total", "Datagrams that did not parse",
             total.malformed_dropped),
      figure("", "refused_total", "New calls refused for want of room", total.refused_full),
      figure("", "shed_total", "Newcomers put off while it was overloaded", total.shed),
      figure("", "received_bytes_total", "UDP payload received", total.bytes_received),
      figure("", "sent_bytes_total", "UDP payload sent", total.bytes_sent),
  };
  return exposition("lanternhall_rendezvous_", figures);
}

std::string metrics_of(const web::ServerCounters& total) {
  const std::array figures{
      figure("", "pages", "Pages connected by WebSocket", total.pages),
      figure("", "http_connections_total", "Connections accepted", total.connections),
      figure("", "http_requests_total", "HTTP requests", total.requests),
      figure("", "http_refused_total", "Connections refused for want of room", total.refused_full),
      figure("", "http_shed_total", "Connections closed because they had waited too long for TLS",
             total.shed),
      figure("", "foreign_origins_total", "WebSockets refused to pages of other sites",
             total.refused_origin),
      figure("", "page_messages_total", "Messages received from pages", total.messages),
      figure("", "page_received_bytes_total", "WebSocket payload received", total.bytes_received),
      figure("", "page_sent_bytes_total", "WebSocket payload sent", total.bytes_sent),
      figure("", "signals_total", "Messages passed between a page and another member",
             total.signals),
      figure("", "page_messages_dropped_total", "Messages dropped at a full queue", total.dropped),
      figure("", "malformed_page_messages_total", "Messages that did not parse", total.malformed),
  };
  return exposition("lanternhall_rendezvous_", figures);
}

std::string statistics_of(const web::ServerCounters& total) {
  using enum gateway::Statistic::Kind;
  const auto count = [&](auto... kinds) {
    return (total.statistics[static_cast<size_t>(kinds)] + ...);
  };
  const std::array figures{
      figure("", "joins_total", "Pages that got into their meeting", count(kJoined)),
      figure("", "joins_refused_total", "Pages that were refused", count(kJoinRefused)),
      figure("", "joins_failed_total", "Pages that could not connect within 5 s of joining",
             count(kJoinFailed)),
      figure("", "gaps_total", "Times that a page lost its meeting",
             count(kShortGap, kGapOver1s, kGapOver5s, kGapOver30s)),
      figure("", "gaps_over_1s_total", "Of those, for over 1 s",
             count(kGapOver1s, kGapOver5s, kGapOver30s)),
      figure("", "gaps_over_5s_total", "Of those, for over 5 s", count(kGapOver5s, kGapOver30s)),
      figure("", "gaps_over_30s_total", "Of those, for over 30 s", count(kGapOver30s)),
  };
  return exposition("lanternhall_rendezvous_page_", figures);
}

std::vector<std::string> allowed_origins_of(const RendezvousOptions& options) {
  std::vector<std::string> origins;
  for (const std::string& url : options.allowed_origins) {
    if (gateway::host_in(origins.emplace_back(as_origin(url)))) continue;
    throw std::runtime_error(
        "--allow-origin takes whole origins such as https://app.example or http://localhost:5173, "
        "with no path and no wildcard");
  }
  return origins;
}

web::Greeting greeting_of(const RendezvousOptions& options, const Address& bound,
                          const KeeperProgram& keeper) {
  web::Greeting greeting{.udp_port = bound.port,
                         .wants_token = keeper.wants_token(),
                         .wants_statistics = !options.no_statistics,
                         .urls = options.urls,
                         .place = keeper.place(),
                         .page_url = as_origin(options.page_url),
                         .turn_urls = options.turn_urls};
  if (!options.keeper.servers.empty()) {
    for (const HostPort& server : parse_host_ports(options.keeper.servers)) {
      if (std::ranges::count(greeting.servers, to_string(server)) == 0)
        greeting.servers.push_back(to_string(server));
    }
  }
  for (std::string& url : greeting.urls) url = as_origin(url);
  if (greeting.page_url.empty() && greeting.urls.size() == 1) greeting.page_url = greeting.urls[0];
  std::string& secret = greeting.turn_secret;
  if (!options.turn_secret_file.empty())
    std::getline(std::ifstream(options.turn_secret_file), secret);
  secret.resize(secret.find_last_not_of(" \t\r") + 1);
  greeting.check();
  if (!options.https.empty() && greeting.page_url.starts_with("http:"))
    throw std::runtime_error("with --https, --page-url and --urls must begin with https://");
  greeting.locate_turn();
  return greeting;
}

std::optional<web::Sites::Archive> page_archive_of(const KeeperProgram& keeper) {
  if (!keeper.finalised()) return std::nullopt;
  return web::Sites::Archive{std::filesystem::path(keeper.folder()) / "pages",
                             [&keeper] { return keeper.finalised().value_or(this_release()); }};
}

web::ServerOptions gateway_options(const RendezvousOptions& options, const web::Greeting& greeting,
                                   const KeeperProgram& keeper) {
  return {.certificate = options.certificate,
          .challenge_folder = options.challenge_dir,
          .socket = options.http_socket,
          .page_folder =
              options.page_dir.empty() ? web::default_page_folder().string() : options.page_dir,
          .groups_file = options.groups_file,
          .page_archive = page_archive_of(keeper),
          .greeting = greeting,
          .allowed_origins = allowed_origins_of(options),
          .max_connections = options.max_connections,
          .max_connections_per_address = options.max_connections_per_address,
          .threads = options.threads,
          .trouble = [&keeper] { return keeper.trouble(); },
          .tell =
              [](const std::string& words) {
                std::fputs(("lanternhall: " + words + '\n').c_str(), stderr);
              }};
}

// The service may bind low ports, and gives that right up before it reads from any.
std::optional<web::Ports> take_ports(const RendezvousOptions& options) {
  constexpr uint16_t kFirstHighPort = 1024;
  std::optional<web::Ports> ports;
  if (!options.http.empty()) {
    ports.emplace(parse_address(options.http), options.https.empty()
                                                   ? std::nullopt
                                                   : std::optional(parse_address(options.https)));
  }
  const auto is_low = [](const std::string& address) {
    const uint16_t port = address.empty() ? 0 : parse_host_port(address).port;
    return port > 0 && port < kFirstHighPort;
  };
  // These two are bound only once threads are running.
  if (!is_low(options.listen) && !is_low(options.metrics)) web::give_up_low_ports();
  return ports;
}

class RendezvousProgram {
 public:
  RendezvousProgram(const RendezvousOptions& options, const std::optional<web::Ports>& ports)
      : threads_(parse_address(options.listen), options.threads),
        server_(real_suite(), random_secret(), threads_.of_shard(0), options.max_calls, kShards),
        keeper_(loop_, threads_, options.keeper, parse_host_port(options.listen).port == 0,
                {options.page_url, options.urls}) {
    if (ports) {
      const web::Greeting greeting = greeting_of(options, threads_.address(), keeper_);
      web_.emplace(
          *ports, gateway_options(options, greeting, keeper_),
          [this](const Address& page, const Address& source, ByteView datagram) {
            return threads_.of(datagram).post(page, source, datagram);
          },
          [this](const Address& to, ByteView datagram) {
            return threads_.of_shard(to.port).post_to_send(to, datagram);
          });
      // Without HTTPS, a browser runs the page only from its own machine.
      if (is_loopback(web_->address())) url_ = "http://" + to_string(web_->address());
      if (!greeting.url_for_links().empty()) url_ = greeting.url_for_links();
    }
    if (options.metrics.empty()) return;
    metrics_.emplace(
        loop_, parse_address(options.metrics), [this, counts = !options.no_statistics] {
          std::string text = metrics_of(server_.counters()) + keeper_.metrics();
          if (web_) text += metrics_of(web_->counters());
          if (web_ && counts) text += statistics_of(web_->counters());
          if (const auto expiry = web_ ? web_->certificate_expiry() : std::nullopt) {
            text += exposition("lanternhall_rendezvous_",
                               std::array{figure("", "certificate_expiry_timestamp_seconds",
                                                 "When its certificate expires", *expiry / 1s)});
          }
          return text;
        });
  }

  void announce(bool json) const {
    Json line{{"event", "listening"}, {"address", to_string(threads_.address())}};
    std::string words = "listening on " + to_string(threads_.address());
    if (metrics_) {
      line["metrics"] = to_string(metrics_->address());
      words += fmt::format(", with metrics at http://{}/metrics", to_string(metrics_->address()));
    }
    if (web_) {
      line["http"] = to_string(web_->address());
      const std::optional<Address>& secure = web_->https_address();
      if (secure) line["https"] = to_string(*secure);
      words += fmt::format("\nthe page is at {}://{}/", secure ? "https" : "http",
                           to_string(secure.value_or(web_->address())));
    }
    line["state_dir"] = keeper_.folder();
    std::fputs((json ? line_of(line) : words + '\n').c_str(), stdout);
    std::fflush(stdout);
  }

  RendezvousProgram(const RendezvousProgram&) = delete;
  ~RendezvousProgram() { threads_.set_handlers({}); }

  void run() {
    threads_.set_handlers({std::bind_front(&RendezvousProgram::handle, this),
                           [this](const Address& page, ByteView datagram) {
                             if (web_) web_->send(page, datagram);
                           }});
    sweep();
    loop_.run();
    keeper_.retire();
  }

 private:
  void sweep() {
    server_.forget_ended_calls(loop_.now());
    sweeper_.set(loop_.now() + kSweepEvery);
  }

  // What only a native member or a browser's ICE agent sends. False if it is none of that.
  bool handle_for_gateway(ServerThread& thread, const Address& from, ByteView datagram) const {
    if (const auto answer = gateway::answer_stun(datagram, from)) {
      thread.send(from, *answer);
    } else if (const auto ask = gateway::read_datagram<gateway::PageAsk>(datagram)) {
      thread.send(from, gateway::as_datagram(gateway::PageAnswer{ask->nonce, url_}));
    } else if (const auto signal = gateway::read_datagram<gateway::Signal>(datagram);
               signal && gateway::is_page(signal->other)) {
      thread.send(signal->other, gateway::as_datagram(gateway::Signal{from, signal->bytes}));
    } else {
      return false;
    }
    return true;
  }

  void handle(ServerThread& thread, const ServerThread::Arrival& arrival) {
    const auto& [from, source, datagram, pace] = arrival;
    if (keeper::is_keeper_datagram(datagram)) return keeper_.handle(arrival);
    if (!gateway::is_page(from) && handle_for_gateway(thread, from, datagram)) return;
    server_.handle_datagram(thread.loop().now(), from, datagram, thread, pace);
  }

  EventLoop loop_;
  StopSignals signals_{loop_, [this] { loop_.stop(); }};
  Timer sweeper_{loop_, [this] { sweep(); }};
  ServerThreads threads_;
  RendezvousServer server_;
  KeeperProgram keeper_;
  std::string url_;  // of its page
  std::optional<web::Server> web_;
  std::optional<MetricsServer> metrics_;
};

}  // namespace

void run_rendezvous(const RendezvousOptions& options) {
  if (options.keeper.restore) return order_restore(options.keeper, parse_address(options.listen));
  if (options.keeper.moved) return accept_move(options.keeper, parse_address(options.listen));
  ignore_hangup_without_terminal();
  RendezvousProgram program(options, take_ports(options));
  program.announce(options.json);
  program.run();
}

}  // namespace lanternhall
