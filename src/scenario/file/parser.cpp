#include "scenario/file/parser.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <fstream>
#include <sstream>
#include <system_error>
#include <utility>

#include "core/base/ids.h"
#include "core/boundary/gallery.h"
#include "scenario/draws.h"
#include "scenario/file/mahimahi.h"
#include "scenario/file/table.h"
#include "scenario/file/words.h"
#include "scenario/media/frame_sizes.h"

namespace lanternhall::scenario {
namespace {

constexpr double kDay = 86'400;
constexpr Limits kShare{0, 1};
constexpr Limits kWeight{0, 1e9};
constexpr Limits kSeconds{0, kDay};
constexpr Limits kMilliseconds{0, 60'000};
constexpr Limits kPerMinute{0, 60'000};
constexpr Limits kKbps{1, 1e9};
constexpr double kShortestPeriodSeconds = 0.01;
constexpr double kMaxScale = 1e6;
constexpr size_t kMostScenarioMib = 1;
constexpr size_t kMostTraceMib = 64;

std::string read_file(const std::filesystem::path& file, std::string_view what, size_t most_mib) {
  std::ifstream in(file, std::ios::binary);
  std::string text;
  std::array<char, 1 << 16> chunk{};
  while (in && text.size() <= most_mib << 20) {
    in.read(chunk.data(), chunk.size());
    text.append(chunk.data(), in.gcount());
  }
  if (!in.is_open() || in.bad()) {
    throw std::system_error(errno, std::generic_category(), file.string());
  }
  if (text.size() > most_mib << 20) {
    throw std::runtime_error(
        fmt::format("{}: {} is at most {} MiB", file.string(), what, most_mib));
  }
  return text;
}

template <class Item>
std::vector<std::string_view> names(const std::vector<Item>& items) {
  std::vector<std::string_view> all;
  all.reserve(items.size());
  for (const Item& item : items) all.push_back(item.name);
  return all;
}

template <class Item>
void read_name(Table& table, std::string& name, const std::vector<Item>& earlier) {
  table.read("name", name);
  if (std::ranges::find(earlier, name, &Item::name) != earlier.end()) {
    table.fail("name", fmt::format("repeats {:?}", name));
  }
}

template <class Item>
bool any_weight(const std::vector<Item>& items) {
  return std::ranges::any_of(items, [](const Item& item) { return item.weight > 0; });
}

// 0 turns a period off, and a tiny one would never let the run advance.
void read_period(Table& table, std::string_view key, double& seconds) {
  table.read(key, seconds, kSeconds);
  if (seconds > 0 && seconds < kShortestPeriodSeconds) {
    table.fail(key, fmt::format("must be 0 or at least {}", kShortestPeriodSeconds));
  }
}

// More than a call can hold means all of it.
void read_members(Table& table, std::string_view key, uint32_t& members) {
  table.read(key, members, {1, 1e9});
  members = std::min<uint32_t>(members, kMaxMembers);
}

void read_whole_range(Table& table, std::string_view key, Range& range, Limits limits) {
  table.read(key, range, limits);
  if (std::trunc(range.low) != range.low || std::trunc(range.high) != range.high) {
    table.fail(key, "must be in whole numbers");
  }
}

std::shared_ptr<const DeliveryTrace> read_trace(Table& table, std::string_view key) {
  if (table.has_list(key)) {
    std::vector<double> times_ms;
    table.read_list(key, times_ms, 1'000'000, {0, kDay * 1e3});
    const auto is_whole = [](double ms) { return std::trunc(ms) == ms; };
    if (!std::ranges::is_sorted(times_ms) || !std::ranges::all_of(times_ms, is_whole) ||
        times_ms.back() == 0) {
      table.fail(key, "must list whole ms in order, and end above 0");
    }
    return std::make_shared<DeliveryTrace>(std::vector<uint32_t>(times_ms.begin(), times_ms.end()));
  }
  std::string name;
  table.read(key, name);
  if (name.empty()) return nullptr;
  const std::filesystem::path file = std::filesystem::path(table.file()).parent_path() / name;
  try {
    return std::make_shared<DeliveryTrace>(
        parse_mahimahi(read_file(file, "a trace", kMostTraceMib)));
  } catch (const std::runtime_error& error) {
    table.fail(key, fmt::format("must name a Mahimahi trace, but: {}", error.what()));
  }
}

void read_loss(Table& table, Loss& loss) {
  table.read("loss", loss.share, kShare);
  table.read("burst", loss.burst, {1, 1e6});
  table.read("burst_ms", loss.burst_ms, kMilliseconds);
}

Told read_told(Table& top) {
  std::vector<size_t> told{0, 1};
  top.read_list("told", told, kToldWords);
  return {.region = std::ranges::count(told, 0) > 0, .uplink = std::ranges::count(told, 1) > 0};
}

Region read_region(Table& table, const Scenario& scenario) {
  Region region;
  read_name(table, region.name, scenario.regions);
  table.read("weight", region.weight, kWeight);
  table.finish();
  table.require({"name", "weight"});
  return region;
}

LinkKind read_link(Table& table, const Scenario& scenario) {
  LinkKind link;
  read_name(table, link.name, scenario.links);
  table.read("weight", link.weight, kWeight);
  table.read("up_kbps", link.up_kbps, kKbps);
  table.read("down_kbps", link.down_kbps, kKbps);
  table.read("claim", link.claim, {0, 1000});
  table.read("queue_ms", link.queue_ms, kMilliseconds);
  table.read("delay_ms", link.delay_ms, kMilliseconds);
  table.read("jitter_ms", link.jitter_ms, kMilliseconds);
  read_loss(table, link.loss);
  table.read("stalls_per_min", link.stalls_per_min, kPerMinute);
  table.read("stall_ms", link.stall_ms, kMilliseconds);
  table.read("stall_holds", link.stall_holds);
  table.read("nat", link.nat, kNatWords);
  table.read("nat_ports", link.nat_ports, kNatPortsWords);
  table.read("burst_kb", link.burst_kb, {0, 1e6});
  table.read("mtu", link.mtu, {68, 65'535});
  read_whole_range(table, "household", link.household, {1, kMaxMembers});
  link.trace_up = read_trace(table, "trace_up");
  link.trace_down = read_trace(table, "trace_down");
  if (link.trace_up && link.burst_kb > 0) {
    table.fail("burst_kb", R"(needs a rate, which "trace_up" replaces)");
  }
  table.finish();
  table.require({"name", "weight", "up_kbps", "down_kbps"});
  return link;
}

void read_media(Table& table, CallGroup& group) {
  table.read("audio_kbps", group.audio_kbps, {1, 510});
  table.read("video_kbps", group.video_kbps, {0, 50'000});
  table.read("fps", group.fps, {1, 240});
  table.read("keyframe_s", group.keyframe_s, {kShortestPeriodSeconds, kDay});
  table.read("packet_bytes", group.packet_bytes, {2 * check::kStampBytes, kMaxPayloadBytes});
  table.read("keyframe_ratio", group.keyframe_ratio, {1, 1000});
  table.read_list("layers_kbps", group.layers_kbps, kMaxLayers, {1, 50'000});
  if (table.has("layers_kbps") && table.has("video_kbps")) {
    table.fail("layers_kbps", R"(takes the place of "video_kbps", so give only one)");
  }
  if (!std::ranges::is_sorted(group.layers_kbps))
    table.fail("layers_kbps", "must give the lowest first");
  for (const double kbps : group.encodings_kbps()) {
    if (FrameSizes(group, kbps).keyframe <= double{UINT16_MAX} * group.packet_bytes) continue;
    table.fail(table.has("keyframe_ratio") ? "keyframe_ratio" : "packet_bytes",
               fmt::format("makes a keyframe of over {} packets", UINT16_MAX));
  }
}

void read_gallery(Table& table, CallGroup& group) {
  read_whole_range(table, "cameras", group.cameras, {0, 1e9});
  table.read("tiles", group.tiles, {0, kMaxTiles});
  table.read("pins", group.pins, {0, static_cast<double>(group.tiles)});
  if (group.cameras.high > 0 && group.encodings_kbps().empty()) {
    table.fail("cameras", R"(needs video, but "video_kbps" is 0)");
  }
  if (group.pins > 0 && group.cameras.high == 0)
    table.fail("pins", R"(needs "cameras" to draw from)");
}

CallGroup read_group(Table& table, const Scenario& scenario) {
  CallGroup group;
  read_name(table, group.name, scenario.groups);
  table.read("count", group.count, {0, 1e9});
  read_whole_range(table, "size", group.size, {2, kMaxMembers});
  table.read("home_share", group.home_share, kShare);
  table.read_list("links", group.links, names(scenario.links));
  const auto drawable = [&](size_t link) { return scenario.links[link].weight > 0; };
  if (table.has("links") && std::ranges::none_of(group.links, drawable)) {
    table.fail("links", "must name a link whose weight is above 0");
  }
  table.read("speakers", group.speakers, {1, 8});
  read_period(table, "speaker_change_s", group.speaker_change_s);
  read_media(table, group);
  read_gallery(table, group);
  table.read("pages", group.pages, kShare);
  table.read("phones", group.phones, kShare);
  table.read("hidden", group.hidden, kShare);
  table.read("stolen", group.stolen, {0, 0.5});
  table.read("savers", group.savers, kShare);
  table.read("listeners", group.listeners, kShare);
  if (group.savers + group.listeners > 1)
    table.fail("listeners", "and 'savers' must not add up to more than 1");
  read_members(table, "max_children", group.max_children);
  table.read("chat_per_min", group.chat_per_min, kPerMinute);
  table.read("orders_per_min", group.orders_per_min, kPerMinute);
  table.read("chairing_per_min", group.chairing_per_min, kPerMinute);
  table.read("first_invite", group.first_invite);
  table.read("joins_per_min", group.joins_per_min, kPerMinute);
  table.read("leaves_per_min", group.leaves_per_min, kPerMinute);
  table.read("crashes_per_min", group.crashes_per_min, kPerMinute);
  table.finish();
  table.require({"name", "count", "size"});
  return group;
}

bool lasts(Action action) {
  return action == Action::kPause || action == Action::kImpair || action == Action::kPartition ||
         action == Action::kRoam || action == Action::kRendezvousDown || action == Action::kBulk ||
         action == Action::kTurnDown;
}

void read_own_keys(Table& table, Incident& incident, const Scenario& scenario) {
  if (lasts(incident.action)) table.read("for_s", incident.for_s, kSeconds);
  switch (incident.action) {
    case Action::kKill:
      table.read("restart_after_s", incident.restart_after_s, kSeconds);
      table.read("disk", incident.disk, kDiskWords);
      table.read("spare_lone_voter", incident.spare_lone_voter);
      break;
    case Action::kPause:
    case Action::kRoam:
      table.read("told", incident.told);
      break;
    case Action::kJoin:
      table.read("link", incident.link, names(scenario.links));
      break;
    case Action::kImpair:
      read_loss(table, incident.impairment.loss);
      table.read("delay_ms", incident.impairment.delay_ms, kMilliseconds);
      table.read("duplicate", incident.impairment.duplicate, kShare);
      table.read("up_kbps", incident.impairment.up_kbps, kKbps);
      table.read("shared_kbps", incident.impairment.shared_kbps, kKbps);
      break;
    case Action::kPartition:
      table.read("one_way", incident.one_way);
      table.read("keeps_servers", incident.keeps_servers);
      if (incident.keeps_servers && scenario.servers == 3)
        table.read("servers", incident.servers.emplace(scenario.servers), {1, 3});
      break;
    case Action::kRendezvousDown:
      table.read("servers", incident.servers.emplace(scenario.servers),
                 {1, static_cast<double>(scenario.servers)});
      table.read("disk", incident.disk, kDiskWords);
      break;
    case Action::kMove:
      table.read("to", incident.to, kMoveTargetWords);
      break;
    case Action::kSabotage:
      table.read("phase", incident.phase, kPhaseWords);
      table.read("strike", incident.strike, kBlowWords);
      break;
    case Action::kBulk:
      table.read("direction", incident.direction, kDirectionWords);
      break;
    case Action::kChat:
      table.read("messages", incident.messages, {1, 10'000});
      break;
    default:
      break;
  }
}

Incident read_incident(Table& table, const Scenario& scenario) {
  Incident incident{.label = std::to_string(scenario.incidents.size())};
  table.require({"do"});
  table.read("do", incident.action, kActionWords);
  table.read("label", incident.label);
  const auto& earlier = scenario.incidents;
  if (std::ranges::find(earlier, incident.label, &Incident::label) != earlier.end()) {
    table.fail("label", fmt::format("repeats {:?}", incident.label));
  }
  table.read("at_s", incident.at_s, {0, scenario.duration_s});
  table.read("over_s", incident.over_s, kSeconds);
  read_period(table, "every_s", incident.every_s);
  table.read("group", incident.group, names(scenario.groups));
  table.read("share", incident.share, kShare);
  table.read("who", incident.who, kWhoWords);
  read_members(table, "count", incident.count);
  table.read("region", incident.region, names(scenario.regions));
  read_own_keys(table, incident, scenario);
  table.finish(fmt::format(" with do = {:?}", word(kActionWords, incident.action)));
  table.require({"at_s"});
  if (lasts(incident.action)) table.require({"for_s"});
  if (incident.action == Action::kTurnDown && !scenario.turn) table.fail("do", "needs turn = true");
  if (incident.action == Action::kBulk) table.require({"direction"});
  return incident;
}

Scenario read_scenario(Table& top) {
  Scenario scenario;
  top.read("name", scenario.name);
  top.read("seed", scenario.seed, {0, 0x1p63});
  top.read("warm_up_s", scenario.warm_up_s, kSeconds);
  top.read("calls_begin_over_s", scenario.calls_begin_over_s, {0, scenario.warm_up_s});
  top.read("duration_s", scenario.duration_s, {kShortestPeriodSeconds, kDay});
  top.read("rtt_same_region_ms", scenario.rtt_same_region_ms, kMilliseconds);
  top.read("rtt_cross_region_ms", scenario.rtt_cross_region_ms, kMilliseconds);
  top.read("clock_drift_ppm", scenario.clock_drift_ppm, {0, 10'000});
  top.read("fsync_ms", scenario.fsync_ms, kMilliseconds);
  scenario.told = read_told(top);
  top.read("council", scenario.council, kCouncilPolicyWords);
  top.read("servers", scenario.servers, {1, 3});
  top.read("turn", scenario.turn);
  top.read("turn_regions", scenario.turn_regions, {1, kMostTurnServers});
  if (top.has("turn_regions") && !scenario.turn) top.fail("turn_regions", "needs turn = true");
  std::vector<Table> regions = top.tables("regions");
  std::vector<Table> links = top.tables("links");
  std::vector<Table> groups = top.tables("calls");
  std::vector<Table> incidents = top.tables("events");
  top.finish();
  top.require({"name", "seed", "duration_s", "links", "calls"});

  for (Table& table : regions) scenario.regions.push_back(read_region(table, scenario));
  if (regions.empty()) scenario.regions.push_back({"everywhere"});
  if (!any_weight(scenario.regions)) top.fail("regions", "needs a weight above 0");
  for (Table& table : links) scenario.links.push_back(read_link(table, scenario));
  if (!any_weight(scenario.links)) top.fail("links", "needs a weight above 0");
  for (Table& table : groups) scenario.groups.push_back(read_group(table, scenario));
  if (groups.empty()) top.fail("calls", "needs at least one group");
  for (Table& table : incidents) scenario.incidents.push_back(read_incident(table, scenario));
  return scenario;
}

// Printed afresh, so that remarks and layout do not count.
uint64_t digest_of(const toml::table& document, const Scenario& scenario) {
  std::ostringstream text;
  text << document;
  uint64_t digest = digest_with(0, text.str());
  for (const LinkKind& link : scenario.links) {
    for (const auto& trace : {link.trace_up, link.trace_down}) {
      if (trace) digest = digest_with(digest, trace->times_ms());
    }
  }
  return digest;
}

// What looks like a comment may be the last line of a long string, with keys after it.
bool holds_no_key(absl::string_view line) {
  return absl::StartsWith(absl::StripLeadingAsciiWhitespace(line), "#") &&
         !absl::StrContains(line, R"(""")") && !absl::StrContains(line, "'''");
}

// The TOML library recurses once for each part of a dotted key. It bounds only the nesting of
// values, at 256, so a few dots on each line are harmless.
void refuse_deep_keys(std::string_view toml, const std::string& file_name) {
  constexpr ptrdiff_t kFreeDotsInALine = 8;
  ptrdiff_t spare_dots = 2000;
  size_t number = 0;
  for (const absl::string_view line :
       absl::StrSplit(absl::string_view(toml.data(), toml.size()), '\n')) {
    ++number;
    if (holds_no_key(line)) continue;
    spare_dots -= std::max<ptrdiff_t>(std::ranges::count(line, '.') - kFreeDotsInALine, 0);
    if (spare_dots < 0) {
      throw std::runtime_error(fmt::format(
          "{}:{}: too many dots: no key of a scenario has so many parts", file_name, number));
    }
  }
}

}  // namespace

Scenario parse(std::string_view toml, const std::string& file_name) {
  refuse_deep_keys(toml, file_name);
  try {
    const toml::table document = toml::parse(toml);
    Table top(document, file_name, "the top level");
    Scenario scenario = read_scenario(top);
    scenario.digest = digest_of(document, scenario);
    return scenario;
  } catch (const toml::parse_error& error) {
    std::istringstream lines{std::string(toml)};
    std::string line;
    for (uint32_t n = 0; n < error.source().begin.line; ++n) std::getline(lines, line);
    throw std::runtime_error(fmt::format("{}:{}: {} (in the UTF-8 line {:?})", file_name,
                                         error.source().begin.line, error.description(),
                                         line.substr(0, 80)));
  }
}

Scenario load(const std::filesystem::path& file) {
  return parse(read_file(file, "a scenario", kMostScenarioMib), file.string());
}

void leave_untold(Scenario& scenario) {
  constexpr Told kNothing{.region = false, .uplink = false};
  if (std::exchange(scenario.told, kNothing) != kNothing) scenario.name += " (untold)";
}

void set_council(Scenario& scenario, CouncilPolicy council) {
  if (std::exchange(scenario.council, council) != council)
    scenario.name += fmt::format(" (council {})", word_for(council));
}

void set_turn_regions(Scenario& scenario, uint32_t regions) {
  if (!scenario.turn) throw std::runtime_error("--turn-regions needs a scenario with turn = true");
  if (std::exchange(scenario.turn_regions, regions) != regions)
    scenario.name += fmt::format(" (TURN in {} regions)", regions);
}

void scale(Scenario& scenario, double factor) {
  if (!(factor > 0 && factor <= kMaxScale)) {
    throw std::runtime_error(fmt::format("the scale must be above 0 and at most {}", kMaxScale));
  }
  for (CallGroup& group : scenario.groups) {
    if (group.count == 0) continue;
    group.count = std::max(1LL, std::llround(static_cast<double>(group.count) * factor));
  }
}

}  // namespace lanternhall::scenario
