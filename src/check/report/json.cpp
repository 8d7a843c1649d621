#include <nlohmann/json.hpp>

#include "check/report/figures.h"

namespace lanternhall::check {
namespace {

using Json = nlohmann::ordered_json;

constexpr double kMicrosPerMilli = 1000;

Json json_of(Figure figure) { return figure ? Json(*figure) : Json(nullptr); }

Json spread(const Histogram& histogram, double unit = kMicrosPerMilli) {
  const auto at = [&](double share) { return histogram.quantile(share) / unit; };
  return {{"n", histogram.count()},
          {"p50", at(0.5)},
          {"p99", at(0.99)},
          {"p999", at(0.999)},
          {"max", at(1)}};
}

Json quality_json(const GroupResults& group) {
  const Quality quality = quality_of(group);
  return {{"frames_on_time", json_of(quality.frames_on_time)},
          {"audio_on_time", json_of(quality.audio_on_time)},
          {"freeze_s_per_peer_hour", quality.freeze_s_per_peer_hour.value_or(0)},
          {"talker_seen", json_of(quality.talker_seen)},
          {"talker_kbps", json_of(quality.talker_kbps)},
          {"savers_talker_seen", json_of(ratio(group.saver_seconds_seen, group.saver_seconds))},
          {"tiles_seen", json_of(quality.tiles_seen)},
          {"layer_changes_per_peer_minute", json_of(quality.layer_changes_per_peer_minute)}};
}

Json event_json(const EventResults& event) {
  Json worst = Json::array();
  for (const WorstGap& gap : event.worst_gaps) {
    worst.push_back({{"call", gap.call}, {"peer", gap.peer}, {"gap_ms", to_millis(gap.gap_us)}});
  }
  return {{"victims", event.victims},
          {"affected", event.affected},
          {"gap_ms", spread(event.gap_us)},
          {"video_gap_ms", spread(event.video_gap_us)},
          {"lost_media", lost_media(event).value_or(0)},
          {"lost_sound", json_of(ratio(event.lost_sound, event.listeners))},
          {"concealed", json_of(ratio(event.concealed, event.listeners))},
          {"missed_sound", json_of(ratio(event.missed_sound, event.listeners))},
          {"froze", json_of(ratio(event.froze, event.listeners))},
          {"disconnected", event.disconnected},
          {"cut_off", event.cut_off},
          {"hostless", event.hostless},
          {"hostless_share", json_of(ratio(event.hostless, event.alive))},
          {"hostless_ms", spread(event.hostless_us)},
          {"without_media", event.without_media},
          {"without_media_share", json_of(ratio(event.without_media, event.alive))},
          {"bulk_share", json_of(ratio(event.bulk_bytes, event.bulk_capacity_bytes))},
          {"control_peak", event.control_peak},
          {"control_peak_ratio", control_peak_ratio(event).value_or(0)},
          {"parent_changes", event.parent_changes},
          {"contenders", spread(event.contenders, 1)},
          {"worst_gaps", worst}};
}

void add_violations(Json& report, const Results& results) {
  Json counts;
  Json examples = Json::object();
  for (size_t i = 0; i < kViolationNames.size(); ++i) {
    const std::string name{kViolationNames[i]};
    counts[name] = results.violations[i].count;
    for (const Example& example : results.violations[i].examples) {
      examples[name].push_back({{"call", example.call},
                                {"at_s", static_cast<double>(example.at_us) / 1e6},
                                {"reason", example.reason}});
    }
  }
  report["violations"] = counts;
  report["examples"] = examples;
  report["excused"] = results.excused;
}

Json machines_json(const Run& run) {
  const MachineHealth all = all_machines(run.results);
  return {
      {"count", run.plan.shares},
      {"lost", missing_shares(run)},
      {"began_late", machines_that(&MachineHealth::began_late, run.results)},
      {"unheard", machines_unheard(run)},
      {"fell_behind", machines_that(&MachineHealth::fell_behind, run.results)},
      {"busiest_thread", json_of(busiest_thread(run))},
      {"cpu_ms_per_peer_s", json_of(ratio(to_millis(all.cpu_us), all.peers * run.plan.duration_s))},
      {"worst_lag_p99_ms", to_millis(all.lag_p99_us)},
      {"worst_lag_ms", to_millis(all.lag_max_us)},
      {"worst_disk_wait_ms", to_millis(all.disk_wait_max_us)},
      {"worst_overdue_p99_ms", to_millis(all.overdue_p99_us)},
      {"worst_clock_error_ms", to_millis(all.clock_error_us)},
      {"real_loss", real_loss(all).value_or(0)},
      {"socket_drops", all.socket_drops},
      {"udp_datagrams_s", json_of(ratio(all.datagrams_sent, run.plan.duration_s))},
      {"udp_packets_s", json_of(ratio(all.packets_sent, run.plan.duration_s))},
      {"udp_gbit_s", json_of(udp_gbit_s(run))}};
}

}  // namespace

std::string report_json(const Run& run) {
  const Results& results = run.results;
  Json report = {{"mode", run.plan.mode},
                 {"scenario", run.plan.scenario},
                 {"seed", run.plan.seed},
                 {"scale", run.plan.scale},
                 {"calls", results.calls},
                 {"peers", results.peers},
                 {"duration_s", run.plan.duration_s},
                 {"wall_s", run.cost.wall_s},
                 {"cpu_s", run.cost.cpu_s},
                 {"peak_rss_mb", run.cost.peak_rss_mb}};
  add_violations(report, results);
  report["checked"] = {{"media_packets", results.media_packets},
                       {"events_requested", results.events_requested},
                       {"events_acked", results.events_acked},
                       {"handoffs", results.handoffs}};
  report.update(quality_json(all_groups(results)));
  report["media_delay_ms"] = spread(results.media_delay_us);
  report["ack_ms"] = spread(results.ack_us);
  report["join_ms"] = spread(results.join_us);
  if (results.page_links.count() > 0) {
    report["page_links"] = spread(results.page_links, 1);
    report["leaf_page_links"] = spread(results.leaf_page_links, 1);
    report["turn_share"] = json_of(ratio(results.turn_bytes, results.bytes_sent));
  }
  for (const auto& [name, kb] : {std::pair("all", &results.phone_kb_per_hour),
                                 std::pair("savers", &results.saver_kb_per_hour),
                                 std::pair("listeners", &results.listener_kb_per_hour)}) {
    if (kb->count() > 0) report["phone_mb_per_hour"][name] = spread(*kb, 1000);
  }
  report["wire_ratio"] = json_of(wire_ratio(results));
  report["parent_changes_per_peer_hour"] = json_of(parent_changes_per_peer_hour(results));
  report["host_changes_per_call_hour"] = json_of(per_call_hour(results.host_changes, run));
  report["root_changes_per_call_hour"] = json_of(per_call_hour(results.root_changes, run));
  report["flaps"] = results.flaps;
  report["disconnected"] = results.disconnected;
  report["cut_off"] = results.cut_off;
  const std::vector<uint64_t>& requests = results.rendezvous_requests.values;
  report["rendezvous_peak_rps"] = requests.empty() ? 0 : std::ranges::max(requests);

  report["groups"] = Json::object();
  for (size_t i = 0; i < run.plan.groups.size(); ++i) {
    report["groups"][run.plan.groups[i]] = quality_json(group_at(run, i));
  }
  report["events"] = Json::object();
  for (size_t i = 0; i < run.plan.events.size(); ++i) {
    report["events"][run.plan.events[i]] = event_json(event_at(run, i));
  }
  report["paths"] = results.paths;
  if (results.machines.empty()) {
    report["missing_shards"] = missing_shares(run);
  } else {
    report["machines"] = machines_json(run);
  }
  return report.dump(2, ' ', false, Json::error_handler_t::replace) + "\n";
}

}  // namespace lanternhall::check
