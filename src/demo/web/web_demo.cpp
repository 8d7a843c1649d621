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
constexpr size_t kChatsShown = 3;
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
            {"repairs", record.stats.value("retransmittedPacketsSent", uint64_t{0}) +
                            record.stats.value("packetsRebuilt", uint64_t{0})},
            {"speaking", &record == call.speaker()}};
  const Reception& reception = record.reception;
  if (&record != call.speaker() && reception.first_heard() <= now) {
    const Time from = std::max(now - kGapWindow, reception.first_heard());
    peer["gap_ms"] = to_ms(reception.longest_gap(from, now));
    peer["silent_ms"] = to_ms(now - reception.last_heard());
  }
  return peer;
}

// Those who joined with the invite. All that is known of them is what the demo's own peers report.
Json describe_visitors(const Records& records, const Record& viewer) {
  Json visitors = Json::array();
  for (const Json& member : viewer.stats.value("members", Json::array())) {
    const std::string name = member.at("name");
    if (std::ranges::count(records, name, &Record::name) > 0) continue;
    const auto parent = std::ranges::find_if(records, [&](const Record* record) {
      const Json children = record->stats.value("children", Json::array());
      return record->alive && std::count(children.begin(), children.end(), name) > 0;
    });
    visitors.push_back({{"name", name},
                        {"parent", parent == records.end() ? "" : (*parent)->name},
                        {"host", viewer.stats.at("host") == name},
                        {"term", viewer.term},
                        {"visitor", true}});
  }
  return visitors;
}

Json latest_chats(const Record& viewer) {
  Json chats = Json::array();
  for (auto event = viewer.applied.rbegin();
       event != viewer.applied.rend() && chats.size() < kChatsShown; ++event) {
    if (event->at("kind") == "chat") chats.insert(chats.begin(), *event);
  }
  return chats;
}

Json describe(const Call& call, Time now) {
  Json state{{"peers", Json::array()},
             {"chats", Json::array()},
             {"loss_percent", call.loss_percent()},
             {"can_add", can_add_peer(call)}};
  for (const Member& member : call.members()) {
    if (member.record.alive) state["peers"].push_back(describe(call, member, now));
  }
  const Records records = call.records();
  if (const auto viewer = std::ranges::find(records, true, &Record::alive);
      viewer != records.end()) {
    for (const Json& visitor : describe_visitors(records, **viewer)) {
      state["peers"].push_back(visitor);
    }
    state["chats"] = latest_chats(**viewer);
  }
  return state;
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
