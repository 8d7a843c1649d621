#include "check/base/results.h"

#include <algorithm>
#include <tuple>

namespace lanternhall::check {
namespace {

// Keeps the first few in the given order, and only the first of each call.
template <class T, class Order>
void keep_first(std::vector<T>& kept, const T& item, size_t limit, Order before) {
  const auto same_call = std::ranges::find(kept, item.call, &T::call);
  if (same_call == kept.end()) {
    kept.push_back(item);
  } else if (before(item, *same_call)) {
    *same_call = item;
  }
  std::ranges::sort(kept, before);
  if (kept.size() > limit) kept.pop_back();
}

void merge_event(EventResults& into, const EventResults& other) {
  into.victims += other.victims;
  into.affected += other.affected;
  into.gap_us.merge(other.gap_us);
  into.video_gap_us.merge(other.video_gap_us);
  into.contenders.merge(other.contenders);
  into.packets_due += other.packets_due;
  into.packets_got += other.packets_got;
  into.listeners += other.listeners;
  into.lost_sound += other.lost_sound;
  into.missed_sound += other.missed_sound;
  into.concealed += other.concealed;
  into.froze += other.froze;
  into.disconnected += other.disconnected;
  into.cut_off += other.cut_off;
  into.alive += other.alive;
  into.hostless += other.hostless;
  into.without_media += other.without_media;
  into.hostless_us.merge(other.hostless_us);
  into.bulk_bytes += other.bulk_bytes;
  into.bulk_capacity_bytes += other.bulk_capacity_bytes;
  into.parent_changes += other.parent_changes;
  into.control_peak = std::max(into.control_peak, other.control_peak);
  into.control.merge(other.control);
  into.silent.merge(other.silent);
  into.swaps.merge(other.swaps);
  for (const WorstGap& gap : other.worst_gaps) into.keep(gap);
}

}  // namespace

void ViolationTally::keep(const Example& example) {
  keep_first(examples, example, kExamples, std::less<>{});
}

void ViolationTally::merge(const ViolationTally& other) {
  count += other.count;
  for (const Example& example : other.examples) keep(example);
}

void EventResults::keep(const WorstGap& gap) {
  if (worst_gaps.size() == kWorstGaps && gap.gap_us < worst_gaps.back().gap_us) return;
  keep_first(worst_gaps, gap, kWorstGaps, [](const WorstGap& a, const WorstGap& b) {
    return std::tie(b.gap_us, a.call, a.peer) < std::tie(a.gap_us, b.call, b.peer);
  });
}

void Series::merge(const Series& other) {
  for (size_t i = 0; i < other.values.size(); ++i) add(i, other.values[i]);
}

void GroupResults::merge(const GroupResults& other) {
  frames_due += other.frames_due;
  frames_on_time += other.frames_on_time;
  audio_due += other.audio_due;
  audio_on_time += other.audio_on_time;
  frozen_us += other.frozen_us;
  live_us += other.live_us;
  saver_seconds += other.saver_seconds;
  saver_seconds_seen += other.saver_seconds_seen;
  talker_seconds += other.talker_seconds;
  talker_seconds_seen += other.talker_seconds_seen;
  talker_bytes += other.talker_bytes;
  tile_seconds += other.tile_seconds;
  tiles_seen_ppm += other.tiles_seen_ppm;
  layer_changes += other.layer_changes;
}

void MachineHealth::merge(const MachineHealth& other) {
  using Health = MachineHealth;
  for (const auto total :
       {&Health::peers, &Health::socket_drops, &Health::beats_heard, &Health::beats_missed,
        &Health::bytes_sent, &Health::datagrams_sent, &Health::packets_sent, &Health::cpu_us}) {
    this->*total += other.*total;
  }
  for (const auto worst :
       {&Health::busy_us, &Health::lag_p99_us, &Health::lag_max_us, &Health::disk_wait_max_us,
        &Health::overdue_p99_us, &Health::clock_error_us}) {
    this->*worst = std::max(this->*worst, other.*worst);
  }
  unheard.insert(other.unheard.begin(), other.unheard.end());
  began_late |= other.began_late;
  fell_behind |= other.fell_behind;
}

void Results::merge(const Results& other) {
  for (const auto total :
       {&Results::calls, &Results::peers, &Results::media_packets, &Results::events_requested,
        &Results::events_acked, &Results::handoffs, &Results::bytes_sent,
        &Results::media_bytes_delivered, &Results::parent_changes, &Results::host_changes,
        &Results::root_changes, &Results::flaps, &Results::disconnected, &Results::cut_off,
        &Results::turn_bytes}) {
    this->*total += other.*total;
  }
  for (size_t i = 0; i < violations.size(); ++i) violations[i].merge(other.violations[i]);
  for (size_t i = 0; i < other.groups.size(); ++i) grown(groups, i).merge(other.groups[i]);
  for (size_t i = 0; i < other.events.size(); ++i) merge_event(grown(events, i), other.events[i]);
  media_delay_us.merge(other.media_delay_us);
  ack_us.merge(other.ack_us);
  join_us.merge(other.join_us);
  page_links.merge(other.page_links);
  leaf_page_links.merge(other.leaf_page_links);
  phone_kb_per_hour.merge(other.phone_kb_per_hour);
  saver_kb_per_hour.merge(other.saver_kb_per_hour);
  listener_kb_per_hour.merge(other.listener_kb_per_hour);
  rendezvous_requests.merge(other.rendezvous_requests);
  for (const auto& [kind, tally] : other.failures) failures[kind].merge(tally);
  for (const auto& [reason, count] : other.excused) excused[reason] += count;
  for (const auto& [path, count] : other.paths) paths[path] += count;
  machines.insert(machines.end(), other.machines.begin(), other.machines.end());
  std::ranges::sort(machines);
}

uint64_t Results::violation_count() const {
  uint64_t count = 0;
  for (const ViolationTally& tally : violations) count += tally.count;
  return count;
}

}  // namespace lanternhall::check
