#include <fmt/format.h>

#include "check/report/figures.h"

namespace lanternhall::check {
namespace {

// Names come from a scenario file, and must not steer the terminal.
std::string inert(const std::string& text) {
  constexpr unsigned char kC1Lead = 0xc2;
  std::string safe;
  for (size_t i = 0; i < text.size(); ++i) {
    const auto byte = static_cast<unsigned char>(text[i]);
    const bool c1 = byte == kC1Lead && static_cast<unsigned char>(text[i + 1]) < 0xa0;
    safe += c1 || byte == 0x7f || (byte < ' ' && byte != '\n') ? '?' : text[i];
    if (c1) ++i;
  }
  return safe;
}

std::string millis(const Histogram& histogram, double share) {
  return histogram.count() == 0 ? "-" : text_of(to_millis(histogram.quantile(share)), 0);
}

std::string summary(const Run& run) {
  const Results& results = run.results;
  const Quality quality = quality_of(all_groups(results));
  return fmt::format(
      "{} {} (seed {}): {} calls, {} peers, {} s measured; took {:.1f} s, {:.1f} CPU s, {:.0f} MB\n"
      "on time: frames {}, audio {}; frozen {} s a peer-hour; wire ratio {}\n"
      "p50/p99 ms: delay {}/{}, ack {}/{}, join {}/{}; {} of {} requests acknowledged\n"
      "changes: {} parents a peer-hour, {} roots and {} hosts a call-hour, {} flaps; "
      "{} disconnected, {} of them cut off\n",
      run.plan.mode, run.plan.scenario, run.plan.seed, results.calls, results.peers,
      run.plan.duration_s, run.cost.wall_s, run.cost.cpu_s, run.cost.peak_rss_mb,
      text_of(quality.frames_on_time, 4), text_of(quality.audio_on_time, 4),
      text_of(quality.freeze_s_per_peer_hour, 1), text_of(wire_ratio(results), 2),
      millis(results.media_delay_us, 0.5), millis(results.media_delay_us, 0.99),
      millis(results.ack_us, 0.5), millis(results.ack_us, 0.99), millis(results.join_us, 0.5),
      millis(results.join_us, 0.99), results.events_acked, results.events_requested,
      text_of(parent_changes_per_peer_hour(results), 2),
      text_of(per_call_hour(results.root_changes, run), 2),
      text_of(per_call_hour(results.host_changes, run), 2), results.flaps, results.disconnected,
      results.cut_off);
}

std::string group_rows(const Run& run) {
  constexpr auto kRow = "{:<14.14}{:>8}{:>8}{:>13}{:>8}{:>12}{:>19}\n";
  std::string rows = "\n" + fmt::format(kRow, "group", "frames", "audio", "talker seen", "kbit/s",
                                        "tiles seen", "layer changes/min");
  for (size_t i = 0; i < run.plan.groups.size(); ++i) {
    const Quality quality = quality_of(group_at(run, i));
    rows += fmt::format(kRow, run.plan.groups[i], text_of(quality.frames_on_time, 4),
                        text_of(quality.audio_on_time, 4), text_of(quality.talker_seen, 4),
                        text_of(quality.talker_kbps, 0), text_of(quality.tiles_seen, 4),
                        text_of(quality.layer_changes_per_peer_minute, 1));
  }
  return rows;
}

std::string event_rows(const Run& run) {
  if (run.plan.events.empty()) return {};
  constexpr auto kRow = "{:<14.14}{:>8}{:>8}{:>8}{:>6}{:>7}{:>7}{:>10}{:>7}{:>7}{:>8}{:>11}\n";
  std::string rows = "\n";
  rows += fmt::format(kRow, "event", "victims", "samples", "gap p50", "p99", "p99.9", "max",
                      "video p99", "lost", "disc.", "cut off", "worst call");
  for (size_t i = 0; i < run.plan.events.size(); ++i) {
    const EventResults event = event_at(run, i);
    rows += fmt::format(
        kRow, run.plan.events[i], event.victims, event.gap_us.count(), millis(event.gap_us, 0.5),
        millis(event.gap_us, 0.99), millis(event.gap_us, 0.999), millis(event.gap_us, 1),
        millis(event.video_gap_us, 0.99), text_of(lost_media(event), 3), event.disconnected,
        event.cut_off, event.worst_gaps.empty() ? "-" : std::to_string(event.worst_gaps[0].call));
  }
  return rows;
}

std::string playout_rows(const Run& run) {
  if (run.plan.events.empty()) return {};
  constexpr auto kRow = "{:<14.14}{:>10}{:>14}{:>12}{:>8}{:>11}\n";
  std::string rows = "\n";
  rows +=
      fmt::format(kRow, "event", "listeners", "missed sound", "lost sound", "froze", "concealed");
  for (size_t i = 0; i < run.plan.events.size(); ++i) {
    const EventResults event = event_at(run, i);
    const auto share = [&](uint64_t count) { return text_of(ratio(count, event.listeners), 4); };
    rows += fmt::format(kRow, run.plan.events[i], event.listeners, share(event.missed_sound),
                        share(event.lost_sound), share(event.froze), share(event.concealed));
  }
  return rows;
}

// Only for events that cost some call its host, or left somebody without media.
std::string aftermath_rows(const Run& run) {
  constexpr auto kRow = "{:<14.14}{:>12}{:>10}{:>9}{:>18}{:>7}\n";
  std::string rows;
  for (size_t i = 0; i < run.plan.events.size(); ++i) {
    const EventResults event = event_at(run, i);
    if (event.hostless + event.without_media + event.hostless_us.count() == 0) continue;
    rows += fmt::format(kRow, run.plan.events[i], event.alive,
                        text_of(ratio(event.without_media, event.alive), 4),
                        text_of(ratio(event.hostless, event.alive), 4),
                        millis(event.hostless_us, 0.5), millis(event.hostless_us, 0.99));
  }
  if (rows.empty()) return {};
  const std::string heads =
      fmt::format(kRow, "event", "alive at 6 s", "no media", "no host", "hostless ms p50", "p99");
  return fmt::format("\n{}{}", heads, rows);
}

std::string warnings(const Run& run) {
  constexpr size_t kMostListed = 12;
  const auto list = [&](const std::vector<uint32_t>& all) {
    const std::span first{all.data(), std::min(all.size(), kMostListed)};
    return fmt::format("{}{}", fmt::join(first, ", "), all.size() > kMostListed ? ", ..." : "");
  };
  std::string lines;
  if (!run.results.machines.empty()) {
    const MachineHealth all = all_machines(run.results);
    lines += fmt::format(
        "real UDP: {} Gbit/s, {} datagrams/s, {} lost between machines\n"
        "worst machine: busy {}; ms: lag p99 {:.1f}, max {:.0f}, disk {:.0f}, overdue p99 {:.1f}, "
        "clock error {:.1f}\n",
        text_of(udp_gbit_s(run), 2), text_of(ratio(all.datagrams_sent, run.plan.duration_s), 0),
        text_of(real_loss(all).value_or(0), 4), text_of(busiest_thread(run), 2),
        to_millis(all.lag_p99_us), to_millis(all.lag_max_us), to_millis(all.disk_wait_max_us),
        to_millis(all.overdue_p99_us), to_millis(all.clock_error_us));
  }
  if (const auto late = machines_that(&MachineHealth::began_late, run.results); !late.empty()) {
    lines += fmt::format("{} of {} machines began late or restarted ({}).\n", late.size(),
                         run.plan.shares, list(late));
  }
  if (const auto unheard = machines_unheard(run); !unheard.empty()) {
    lines += fmt::format("{} of {} machines went unheard by another for a second or more ({}).\n",
                         unheard.size(), run.plan.shares, list(unheard));
  }
  if (const auto missing = missing_shares(run); !missing.empty()) {
    lines += fmt::format("No result from {} of {} {} ({}): their peers are not counted.\n",
                         missing.size(), run.plan.shares,
                         run.results.machines.empty() ? "shards" : "machines", list(missing));
  }
  if (const auto behind = machines_that(&MachineHealth::fell_behind, run.results);
      !behind.empty()) {
    lines += fmt::format(
        "OVERLOAD: {} of {} machines fell behind real time ({}). Timings measure them, not the "
        "protocol: lower --scale.\n",
        behind.size(), run.plan.shares, list(behind));
  }
  return lines;
}

std::string excuses(const Run& run) {
  std::string lines;
  for (const auto& [reason, count] : run.results.excused) {
    lines += fmt::format("Excused {}: {}\n", count, reason);
  }
  return lines;
}

// A merge has no other word of these.
std::string failures(const Run& run) {
  std::string lines;
  for (const auto& [kind, tally] : run.results.failures) {
    std::vector<uint64_t> calls;
    for (const Example& example : tally.examples) calls.push_back(example.call);
    lines += fmt::format("{} {} (call {}{})\n", tally.count, kind, fmt::join(calls, ", "),
                         tally.count > calls.size() ? ", ..." : "");
  }
  return lines;
}

std::string verdict(const Run& run) {
  const Results& results = run.results;
  if (results.violation_count() == 0) {
    return fmt::format("No violation in {} media packets and {} handoffs.\n", results.media_packets,
                       results.handoffs);
  }
  std::string lines;
  std::optional<uint64_t> first_call;
  for (size_t i = 0; i < kViolationNames.size(); ++i) {
    const ViolationTally& tally = results.violations[i];
    if (tally.count == 0) continue;
    lines += fmt::format("VIOLATION {}: {}\n", kViolationNames[i], tally.count);
    for (const Example& example : tally.examples) {
      lines += fmt::format("  {}\n", text_of(example));
      first_call = first_call.value_or(example.call);
    }
  }
  if (first_call && !run.plan.replay.empty()) {
    lines += fmt::format("Replay one call with its trace: {} {}\n", run.plan.replay, *first_call);
  }
  return lines;
}

}  // namespace

std::string report_table(const Run& run) {
  return inert(summary(run) + group_rows(run) + event_rows(run) + playout_rows(run) +
               aftermath_rows(run) + "\n" + warnings(run) + excuses(run) + verdict(run) +
               failures(run));
}

}  // namespace lanternhall::check
