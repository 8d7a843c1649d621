#include <fmt/core.h>
#include <zlib.h>

#include <cstring>
#include <memory>
#include <nlohmann/json.hpp>

#include "check/report/report.h"

namespace lanternhall::check {

// A count that an earlier release did not keep reads as nothing measured.
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Histogram, buckets, max)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Example, call, at_us, reason)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ViolationTally, count, examples)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Series, values)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(GroupResults, frames_due, frames_on_time, audio_due,
                                                audio_on_time, frozen_us, live_us, talker_seconds,
                                                talker_seconds_seen, saver_seconds,
                                                saver_seconds_seen, talker_bytes, tile_seconds,
                                                tiles_seen_ppm, layer_changes)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(WorstGap, gap_us, call, peer)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(EventResults, victims, affected, gap_us,
                                                video_gap_us, contenders, packets_due, packets_got,
                                                disconnected, cut_off, parent_changes, control_peak,
                                                control, silent, swaps, worst_gaps, alive, hostless,
                                                without_media, hostless_us, bulk_bytes,
                                                bulk_capacity_bytes, listeners, lost_sound,
                                                missed_sound, concealed, froze)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(MachineHealth, index, peers, busy_us, lag_p99_us,
                                                lag_max_us, disk_wait_max_us, overdue_p99_us,
                                                socket_drops, clock_error_us, beats_heard,
                                                beats_missed, bytes_sent, datagrams_sent, unheard,
                                                began_late, fell_behind, cpu_us, packets_sent)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Results, calls, peers, violations, media_packets,
                                                events_requested, events_acked, handoffs, groups,
                                                events, media_delay_us, ack_us, join_us, bytes_sent,
                                                media_bytes_delivered, parent_changes, host_changes,
                                                flaps, disconnected, cut_off, rendezvous_requests,
                                                paths, machines, root_changes, excused, failures,
                                                page_links, leaf_page_links, phone_kb_per_hour,
                                                saver_kb_per_hour, listener_kb_per_hour, turn_bytes)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(RunPlan, mode, scenario, seed, scale, duration_s, groups, events,
                                   replay, shares, release, inputs)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(RunCost, wall_s, cpu_s, peak_rss_mb)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Run, plan, shares, cost, results)

namespace {

constexpr int kFormatVersion = 2;
constexpr size_t kMostBytes = 64 << 20;

using GzipFile = std::unique_ptr<gzFile_s, decltype(&gzclose)>;

[[noreturn]] void fail(const std::filesystem::path& file, std::string_view cause) {
  throw std::runtime_error(fmt::format("{}: {}", file.string(), cause));
}

GzipFile open_gzip(const std::filesystem::path& file, const char* mode) {
  GzipFile stream(gzopen(file.c_str(), mode), gzclose);
  if (!stream) fail(file, std::strerror(errno));
  return stream;
}

}  // namespace

void write_partial(const Run& run, const std::filesystem::path& file) {
  const nlohmann::json document = {{"lanternhall_partial", kFormatVersion}, {"run", run}};
  const std::string text = document.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
  GzipFile stream = open_gzip(file, "wb9");
  if (gzfwrite(text.data(), text.size(), 1, stream.get()) != 1 ||
      gzclose(stream.release()) != Z_OK) {
    fail(file, std::strerror(errno));
  }
}

Run read_partial(const std::filesystem::path& file) {
  const GzipFile stream = open_gzip(file, "rb");
  std::string text;
  std::array<char, 1 << 16> chunk{};
  int size = 0;
  while (text.size() < kMostBytes &&
         (size = gzread(stream.get(), chunk.data(), chunk.size())) > 0) {
    text.append(chunk.data(), size);
  }
  int status = Z_OK;
  gzerror(stream.get(), &status);
  if (status == Z_ERRNO) fail(file, std::strerror(errno));
  try {
    auto document = nlohmann::json::parse(text);
    const int version = document.at("lanternhall_partial");
    if (version > kFormatVersion) fail(file, "written by a later version of lanternhall");
    if (status != Z_OK) fail(file, "damaged");
    // Releases up to 0.3 wrote neither, and nothing tells a file of 0.2 from one of 0.3.
    document.at("run").at("plan").emplace("release", version == 1 ? "0.1.0" : "");
    document.at("run").at("plan").emplace("inputs", 0);
    auto& tallies = document.at("run").at("results").at("violations");
    while (tallies.is_array() && tallies.size() < kViolationNames.size())
      tallies.push_back(ViolationTally{});
    Run run = document.at("run").get<Run>();
    // In that release the host was always the root.
    if (version == 1) run.results.root_changes = run.results.host_changes;
    return run;
  } catch (const nlohmann::json::exception&) {
    fail(file, "not a whole partial result, as --partial writes");
  }
}

}  // namespace lanternhall::check
