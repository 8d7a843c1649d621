#include "sim/search/random_scenario.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <span>
#include <utility>
#include <vector>

#include "scenario/director/incidents.h"
#include "scenario/file/words.h"

namespace lanternhall::sim {
namespace {

using scenario::Action;

constexpr double kAudioKbpsOnTheWire = 80;
// With the longest path that is drawn, this makes a round trip of a second. An election takes up to
// four, so 6 s cannot be promised on much longer ones.
constexpr int kMostAddedDelayMs = 360;

struct Disturbance {
  double from_s = 0;
  double until_s = 0;
  int delay_ms = 0;
};

// Most calls are small, short and light, because faults find bugs and media only costs time.
class Author {
 public:
  Author(uint64_t seed, CouncilPolicy council, Clients clients)
      : random_(seed),
        lean_(scenario::derive(seed, {1})),
        chair_(scenario::derive(seed, {4})),
        council_(council),
        has_pages_(clients == Clients::kWithPages),
        has_turn_(has_pages_ && lean_.chance(0.5)) {}

  std::string write() {
    if (is_kept()) servers_ = one_of({1, 3, 3});
    regions_ = one_of({1, 1, 2, 3, 3, 5});
    for (int region = 0; region < regions_; ++region) {
      table("regions");
      text("name", fmt::format("r{}", region));
      key("weight", 1);
    }
    write_call();
    for (int link = 0, links = one_of({1, 2, 3, 4}); link < links; ++link) write_link(link);
    double at_s = between(0, 1);
    for (int left = one_of({1, 2, 3, 4, 5, 6, 8, 12}); left > 0; --left) {
      write_event(at_s);
      // Half of the faults land in the middle of the recovery from the one before.
      at_s += random_.chance(0.5) ? between(0, 0.8) : between(0.8, 4);
    }
    const std::string tables = std::exchange(out_, {});
    write_top();
    return out_ + tables;
  }

 private:
  bool is_kept() const { return council_ == CouncilPolicy::kServers; }
  template <class T>
  T one_of(std::initializer_list<T> choices) {
    return choices.begin()[random_.below(choices.size())];
  }
  template <class T>
  T lean_one_of(std::initializer_list<T> choices) {
    return choices.begin()[lean_.below(choices.size())];
  }
  double between(double low, double high) {
    return std::round(scenario::Range{low, high}.draw(random_) * 1e3) / 1e3;
  }
  void table(std::string_view name) { out_ += fmt::format("\n[[{}]]\n", name); }
  void key(std::string_view name, const auto& value) {
    out_ += fmt::format("{} = {}\n", name, value);
  }
  void text(std::string_view name, std::string_view value) {
    key(name, fmt::format("{:?}", value));
  }
  void range(std::string_view name, double low, double high) {
    key(name, fmt::format("[{}, {}]", low, high));
  }

  void write_top() {
    text("name", "drawn");
    text("council", word_for(council_));
    key("servers", servers_);
    key("seed", random_.next() >> 1);
    if (has_pages_) key("turn", has_turn_);
    if (has_turn_) key("turn_regions", 1 + random_.below(3));
    key("warm_up_s", one_of({2, 4, 4, 8}));
    key("duration_s", std::ceil(healed_at_s_ + one_of({0.5, 2.0, 7.0})));
    range("rtt_same_region_ms", 1, one_of({4, 16, 40}));
    range("rtt_cross_region_ms", 10, one_of({40, 80, 80, 160}));
    key("clock_drift_ppm", one_of({0, 100, 100, 1000, 4000}));
    range("fsync_ms", 0.1, one_of({2, 10, 10, 40, 150}));
    key("told", one_of({"[]", "[]", "['region']", "['uplink']", "['region', 'uplink']"}));
  }

  void write_call() {
    // Only in calls of over 13 do pages leave links out.
    const double kind = has_pages_ && lean_.chance(0.3) ? between(0.94, 0.994) : random_.unit();
    const auto [least, most] = kind < 0.62   ? std::pair(2, 7)
                               : kind < 0.94 ? std::pair(8, 13)
                               : kind < 0.99 ? std::pair(14, 30)
                                             : std::pair(31, 60);
    const int speakers = one_of({1, 1, 1, 1, 2, 3});
    int video_kbps = one_of({0, 0, 0, 0, 100, 100, 250, 900 / speakers});
    const bool meeting = most <= 13 && lean_.chance(0.04);
    if (meeting) video_kbps = lean_one_of({600, 1300});
    audio_kbps_ = speakers * kAudioKbpsOnTheWire;
    media_kbps_ = speakers * (video_kbps + kAudioKbpsOnTheWire);
    table("calls");
    text("name", "drawn");
    key("count", 1);
    range("size", least, most);
    key("home_share", one_of({0.3, 0.7, 1.0}));
    key("speakers", speakers);
    if (has_pages_) write_pages();
    key("speaker_change_s", one_of({0, 2, 10}));
    if (meeting) {
      write_meeting(video_kbps, least, most);
    } else {
      write_video(video_kbps, most);
    }
    key("max_children", most > 13 ? one_of({4, 8}) : one_of({2, 2, 3, 4, 8}));
    key("chat_per_min", most > 13 ? one_of({6, 60, 240, 1200}) : one_of({6, 60, 240}));
    key("orders_per_min", one_of({0, 0, 6, 30}));
    const bool is_chaired = chair_.chance(0.25);
    if (is_chaired) {
      key("chairing_per_min", chair_.chance(0.5) ? 120 : 400);
      key("first_invite", chair_.chance(0.7));
    }
    key("joins_per_min", one_of({0, 0, 0, 6}) + (is_chaired ? 15 : 0));
    for (const char* churn : {"leaves_per_min", "crashes_per_min"}) {
      key(churn, one_of({0, 0, 0, 6}));
    }
  }

  void write_pages() {
    key("pages", lean_one_of({0.3, 0.8, 1.0, 1.0}));
    key("phones", lean_one_of({0.0, 0.3, 0.3, 1.0}));
    key("hidden", lean_one_of({0.0, 0.0, 0.2}));
  }

  // Nearly every camera is on, and everybody watches them all.
  void write_meeting(int kbps, int least_members, int most_members) {
    key("layers_kbps", fmt::format("[{}, {}, {}]", kbps / 10, kbps / 3, kbps));
    range("cameras", least_members, most_members);
    key("tiles", most_members);
    key("packet_bytes", 1200);
  }

  void write_video(int kbps, int most_members) {
    const bool layered = kbps > 0 && random_.chance(0.5);
    if (layered) {
      const std::vector<int> all{kbps / 8, kbps / 3, kbps};
      const std::span layers = std::span(all).last(one_of({1, 2, 3, 3}));
      key("layers_kbps", fmt::format("[{}]", fmt::join(layers, ", ")));
    } else {
      key("video_kbps", kbps);
    }
    if (kbps == 0) return;
    key("fps", one_of({10, 15, 30}));
    key("packet_bytes", one_of({200, 1100, 1100, 1200, 1472, 1500}));
    key("keyframe_ratio", one_of({1, 5, 5, 20}));
    const int tiles = one_of({0, 1, 4, 9, 9, 9, 49});
    key("tiles", tiles);
    if (!random_.chance(layered ? 0.7 : 0.3)) return;
    range("cameras", 1, std::min(most_members, 12));
    key("pins", std::min(tiles, one_of({0, 0, 1, 2})));
  }

  // The same number of chances in each ms but for one gap, so that the mean rate is `kbps`. The
  // queue outlasts the gap: a trace never heals, so it must not lose more than the promises cover.
  void write_trace(std::string_view name, double kbps, double queue_ms) {
    const double period_ms = between(700, 1500);
    const double gap_ms = between(0, std::min(queue_ms, 250.0));
    const double chances = std::ceil(kbps * period_ms / 8 / scenario::DeliveryTrace::kBytes);
    std::vector<long> times_ms;
    for (int chance = 1; chance <= chances; ++chance) {
      times_ms.push_back(std::lround(gap_ms + (period_ms - gap_ms) * chance / chances));
    }
    key(name, fmt::format("[{}]", fmt::join(times_ms, ",")));
  }

  void write_home(double up_kbps, double down_kbps) {
    constexpr double kFastestTraceKbps = 8000;  // the file lists each packet's time
    const double queue_ms = one_of({30, 100, 100, 250, 500});
    key("queue_ms", queue_ms);
    if (random_.chance(0.25)) key("mtu", one_of({has_pages_ ? 1280 : 1200, 1280, 1400, 1492}));
    if (random_.chance(0.2)) range("household", 1, one_of({2, 4}));
    if (random_.chance(0.25)) {
      const int shallow_kb = one_of({16, 64, 256});
      key("burst_kb", lean_.chance(0.3) ? lean_one_of({1500, 4000}) : shallow_kb);
    } else if (random_.chance(0.2)) {
      if (up_kbps <= kFastestTraceKbps) write_trace("trace_up", up_kbps, queue_ms);
      if (down_kbps <= kFastestTraceKbps) write_trace("trace_down", down_kbps, queue_ms);
    }
  }

  void write_loss(double most) {
    key("loss", between(0, most));
    if (random_.chance(0.2)) key("burst", one_of({2, 4}));
    if (random_.chance(0.2)) key("burst_ms", one_of({15, 50, 200}));
  }

  // The first kind of link is a good one, so that most calls have room for everyone.
  void write_link(int link) {
    const bool good = link == 0;
    table("links");
    text("name", fmt::format("l{}", link));
    key("weight", good ? 2 : 1);
    const double up_kbps = 1000 + media_kbps_ * (good ? one_of({16, 100}) : one_of({2, 4, 8, 16}));
    double down_kbps = 5000 + media_kbps_ * one_of({4, 40});
    // Room for the audio, and perhaps not for the video.
    if (!good && lean_.chance(0.15)) down_kbps = audio_kbps_ + lean_one_of({700, 1200, 2500});
    key("up_kbps", up_kbps);
    key("down_kbps", down_kbps);
    write_home(up_kbps, down_kbps);
    if (random_.chance(0.4)) range("claim", 0.5, one_of({1.5, 4.0}));
    key("delay_ms", one_of({0, 2, 8, 20}));
    key("jitter_ms", one_of({0, 1, 4, 12}));
    if (random_.chance(0.4)) write_loss(0.03);
    if (random_.chance(0.3)) {
      key("stalls_per_min", one_of({1, 6}));
      range("stall_ms", 50, one_of({200, 600}));
      key("stall_holds", random_.chance(0.7));
    }
    text("nat", good ? one_of({"none", "none", "cone"})
                     : one_of({"none", "none", "cone", "cone", "cone", "symmetric"}));
  }

  double write_length(std::string_view name) {
    const double length_s = between(0.05, one_of({0.5, 2.0, 2.0, 9.0}));
    key(name, length_s);
    return length_s;
  }

  double write_kill(bool of_one) {
    // One bad disk is the most that the promises cover, unless the servers keep the log.
    const bool covered = is_kept() || (of_one && !has_bad_disk_);
    if (covered && random_.chance(0.4)) {
      has_bad_disk_ = true;
      text("disk", one_of({"old", "empty"}));
    }
    return random_.chance(0.7) ? write_length("restart_after_s") : 0;
  }

  double write_server_outage() {
    if (is_kept() && servers_ == 3) {
      const int stopped = one_of({1, 1, 1, 2, 3});
      key("servers", stopped);
      // One bad disk of three is the most that the promises cover.
      if (stopped == 1 && random_.chance(0.5) && !std::exchange(has_bad_server_, true))
        text("disk", one_of({"old", "empty"}));
    }
    return write_length("for_s");
  }

  int room_for_delay_ms() const {
    int room_ms = kMostAddedDelayMs;
    for (const Disturbance& earlier : disturbances_) {
      if (earlier.until_s >= disturbances_.back().from_s) room_ms -= earlier.delay_ms;
    }
    return room_ms;
  }

  double write_impairment() {
    if (random_.chance(0.8)) write_loss(one_of({0.1, 0.2, 0.2, 0.4}));
    if (random_.chance(0.3)) {
      disturbances_.back().delay_ms = std::min(one_of({20, 60, 300}), room_for_delay_ms());
      key("delay_ms", disturbances_.back().delay_ms);
    }
    if (random_.chance(0.3)) key("duplicate", between(0, 0.3));
    if (random_.chance(0.2)) key("up_kbps", 300 + media_kbps_ * one_of({1, 2, 4}));
    return write_length("for_s");
  }

  // Returns how long the event lasts.
  double write_own_keys(Action action, bool of_one) {
    switch (action) {
      case Action::kKill:
        return write_kill(of_one);
      case Action::kImpair:
        return write_impairment();
      case Action::kPartition:
        key("one_way", random_.chance(0.4));
        if (is_kept() && random_.chance(0.5)) {
          key("keeps_servers", true);
          if (servers_ == 3) key("servers", lean_one_of({1, 2, 3, 3}));
        }
        return write_length("for_s");
      case Action::kPause:
      case Action::kRoam:
        key("told", random_.chance(0.4));
        return to_seconds(scenario::Incidents::kNoticeOfSleep) + write_length("for_s");
      case Action::kRendezvousDown:
        return write_server_outage();
      case Action::kTurnDown:
        return write_length("for_s");
      case Action::kBulk:
        text("direction", one_of({"up", "down"}));
        return write_length("for_s");
      case Action::kMove:
        text("to", one_of({"any", "newest"}));
        return 0;
      case Action::kSabotage:
        return 3;
      case Action::kChat:
        key("messages", one_of({1, 5, 20}));
        return 0;
      default:
        return 0;
    }
  }

  void write_event(double at_s) {
    Action action = one_of({Action::kKill,         Action::kKill,           Action::kKill,
                            Action::kPause,        Action::kPause,          Action::kLeave,
                            Action::kJoin,         Action::kImpair,         Action::kImpair,
                            Action::kPartition,    Action::kPartition,      Action::kRoam,
                            Action::kTransferHost, Action::kTransferHost,   Action::kMove,
                            Action::kMove,         Action::kSabotage,       Action::kSabotage,
                            Action::kChat,         Action::kRendezvousDown, Action::kBulk});
    if (is_kept() && random_.chance(0.1)) action = Action::kRendezvousDown;
    if (has_turn_ && random_.chance(0.05)) action = Action::kTurnDown;
    std::string_view who = one_of({"host", "host", "host", "relay", "relay", "leaf", "speaker",
                                   "voter", "voter", "any", "any", "all"});
    if (action == Action::kImpair && random_.chance(0.5)) who = "all";
    if (action == Action::kLeave && who == "all") who = "any";
    const int count = one_of({1, 1, 1, 1, 2, 3});
    const double over_s = one_of({0.0, 0.0, 0.3, 1.0});
    table("events");
    key("at_s", fmt::format("{:.3f}", at_s));
    text("do", word(scenario::kActionWords, action));
    text("who", who);
    key("count", count);
    key("over_s", over_s);
    if (who == "all" && random_.chance(0.5)) {
      text("region", fmt::format("r{}", random_.below(regions_)));
    }
    Disturbance& added = disturbances_.emplace_back(Disturbance{.from_s = at_s});
    added.until_s = at_s + over_s + write_own_keys(action, count == 1 && who != "all");
    healed_at_s_ = std::max(healed_at_s_, added.until_s);
  }

  Random random_;
  Random lean_;  // for thin downlinks, deep buckets and meetings
  Random chair_;
  CouncilPolicy council_;
  bool has_pages_;
  bool has_turn_;
  std::string out_;
  int regions_ = 1;
  int servers_ = 3;
  double audio_kbps_ = 0;
  double media_kbps_ = 0;
  std::vector<Disturbance> disturbances_;  // the last is being written
  double healed_at_s_ = 0;
  bool has_bad_disk_ = false;
  bool has_bad_server_ = false;
};

}  // namespace

std::string random_scenario(uint64_t seed, std::optional<CouncilPolicy> council, Clients clients) {
  // By a stream of its own, so that naming the council that a call drew gives the same call.
  const bool seats_members = Random(scenario::derive(seed, {3})).below(3) == 0;
  const CouncilPolicy drawn = seats_members ? CouncilPolicy::kMembers : CouncilPolicy::kServers;
  return Author(seed, council.value_or(drawn), clients).write();
}

}  // namespace lanternhall::sim
