#include "demo/web/web_demo.h"

#include <fmt/format.h>

#include <charconv>

#include "demo/call/call.h"
#include "demo/web/page_server.h"

namespace lanternhall::demo {
namespace {

constexpr Duration kRefreshInterval = 100ms;
constexpr Duration kGapWindow = 10s;
constexpr ptrdiff_t kMaxLivingPeers = 24;
constexpr int kMaxLossPercent = 30;

bool can_add_peer(const Call& call) {
  return std::ranges::count(call.records(), true, &Record::alive) < kMaxLivingPeers;
}

Json describe(const Call& call, const Member& member, Time now) {
  const Record& record = member.record;
  Json peer{{"name", record.name},
            {"access", member.access.name},
            {"region", member.region},
            {"state", record.state},
            {"host", record.hosts()},
            {"term", record.term},
            {"parent", record.edge().parent},
            {"generation", to_string(record.edge().generation)},
            {"standby", record.stats.value("standby", Json())},
            {"voter", record.stats.value("voter", false)},
            {"speaking", &record == call.speaker()}};
  const Reception& reception = record.reception;
  if (&record != call.speaker() && reception.first_heard() <= now) {
    const Time from = std::max(now - kGapWindow, reception.first_heard());
    peer["gap_ms"] = to_ms(reception.longest_gap(from, now));
    peer["silent_ms"] = to_ms(now - reception.last_heard());
  }
  return peer;
}

Json describe(const Call& call, Time now) {
  Json peers = Json::array();
  const Records records = call.records();
  std::map<std::string, std::string> visitors;  // who joined with the invite, and under whom
  for (const Member& member : call.members()) {
    if (!member.record.alive) continue;
    peers.push_back(describe(call, member, now));
    for (const Json& child : member.record.stats.value("children", Json::array())) {
      if (std::ranges::count(records, child.get<std::string>(), &Record::name) == 0) {
        visitors[child] = member.record.name;
      }
    }
  }
  for (const auto& [name, parent] : visitors) {
    peers.push_back({{"name", name}, {"parent", parent}, {"visitor", true}});
  }
  return {{"peers", peers}, {"loss_percent", call.loss_percent()}, {"can_add", can_add_peer(call)}};
}

void press(Call& call, std::string_view button, std::string_view value) {
  if (button == "kill" && find_alive(call.records(), value) != nullptr) {
    call.kill(value);
  } else if (button == "fibre" && can_add_peer(call)) {
    call.add_fibre_peer();
  } else if (button == "loss") {
    int percent = call.loss_percent();
    std::from_chars(value.begin(), value.end(), percent);
    call.set_loss(std::clamp(percent, 0, kMaxLossPercent));
  }
}

}  // namespace

void run_web_demo(uint16_t port) try {
  Call call;
  PageServer server(port, [&call](std::string button, std::string value) {
    call.loop().post([&call, button = std::move(button), value = std::move(value)] {
      press(call, button, value);
    });
  });
  call.open();
  fmt::print("Open {}\nTo join the call yourself: lanternhall join {}\nCtrl-C ends it.\n",
             server.url(), call.invite());
  std::fflush(stdout);
  for (;; call.wait(kRefreshInterval)) server.publish(describe(call, call.loop().now()).dump());
} catch (const Interrupted&) {
  // The way that this demo is meant to end.
}

}  // namespace lanternhall::demo
