#include "console/rendezvous_program.h"

#include <fmt/format.h>

#include "console/json_events.h"
#include "console/metrics.h"
#include "console/signals.h"
#include "runtime/net/udp_socket.h"
#include "runtime/os/entropy.h"

namespace lanternhall {
namespace {

std::string metrics_of(const RendezvousCounters& total) {
  const std::array figures{
      figure("", "calls", "Calls held", total.calls),
      figure("", "requests_total", "Datagrams received", total.requests),
      figure("", "lookups_total", "Searches for a call", total.lookups),
      figure("", "refreshes_total", "Renewals of a member's entry", total.refreshes),
      figure("", "introductions_total", "Newcomers introduced", total.introductions),
      figure("", "malformed_datagrams_total", "Datagrams that did not parse",
             total.malformed_dropped),
      figure("", "refused_total", "New calls refused for want of room", total.refused_full),
      figure("", "received_bytes_total", "UDP payload received", total.bytes_received),
      figure("", "sent_bytes_total", "UDP payload sent", total.bytes_sent),
  };
  return exposition("lanternhall_rendezvous_", figures);
}

class RendezvousProgram final : RendezvousServer::Output {
 public:
  explicit RendezvousProgram(const RendezvousOptions& options)
      : server_(real_suite(), random_secret(), *this, options.max_calls),
        socket_(buffers_, parse_address(options.listen),
                [this](const Address& from, ByteView datagram) {
                  server_.handle_datagram(loop_.now(), from, datagram);
                }) {
    socket_.answer_as_called();
    if (options.metrics.empty()) return;
    metrics_.emplace(loop_, parse_address(options.metrics), [this] {
      server_.forget_ended_calls(loop_.now());
      return metrics_of(server_.counters());
    });
  }

  void announce(bool json) const {
    Json line{{"event", "listening"}, {"address", to_string(socket_.address())}};
    std::string words = "listening on " + to_string(socket_.address());
    if (metrics_) {
      line["metrics"] = to_string(metrics_->address());
      words += fmt::format(", with metrics at http://{}/metrics", to_string(metrics_->address()));
    }
    std::fputs((json ? line_of(line) : words + '\n').c_str(), stdout);
    std::fflush(stdout);
  }

  void run() { loop_.run(); }

 private:
  void send(const Address& to, ByteView datagram) override { socket_.send(to, datagram); }

  EventLoop loop_;
  StopSignals signals_{loop_, [this] { loop_.stop(); }};
  UdpBuffers buffers_{loop_};
  RendezvousServer server_;
  UdpSocket socket_;
  std::optional<MetricsServer> metrics_;
};

}  // namespace

void run_rendezvous(const RendezvousOptions& options) {
  RendezvousProgram program(options);
  program.announce(options.json);
  program.run();
}

}  // namespace lanternhall
