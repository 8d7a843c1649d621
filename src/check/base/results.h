#pragma once

#include <array>
#include <map>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "check/base/histogram.h"
#include "core/base/time.h"

namespace lanternhall::check {

enum class Violation : uint8_t {
  kTwoParents,
  kStaleForward,
  kLoop,
  kOverbooked,
  kRevived,
  kTwoHosts,
  kOrphaned,
  kSilentFailure,
  kAckedLost,
  kOrder,
  kGap,
  kDuplicate,
  kWrongMedia,
  kOutsider,
  kHands,
};

inline constexpr std::array<std::string_view, 15> kViolationNames = {
    "two_parents", "stale_forward", "loop",           "overbooked", "revived",
    "two_hosts",   "orphaned",      "silent_failure", "acked_lost", "order",
    "gap",         "duplicate",     "wrong_media",    "outsider",   "hands"};

struct Example {
  uint64_t call = 0;
  int64_t at_us = 0;  // from the start of the measured time, like a scenario's at_s
  std::string reason;
  friend auto operator<=>(const Example&, const Example&) = default;
};

struct ViolationTally {
  static constexpr size_t kExamples = 4;

  uint64_t count = 0;
  std::vector<Example> examples;  // the first of each of the lowest-numbered calls

  void keep(const Example& example);
  void merge(const ViolationTally& other);
};

// Counts by index, grown on demand.
struct Series {
  std::vector<uint64_t> values;

  void add(size_t index, uint64_t amount = 1) {
    if (index >= values.size()) values.resize(index + 1);
    values[index] += amount;
  }
  void merge(const Series& other);
  uint64_t at(size_t index) const { return index < values.size() ? values[index] : 0; }
};

struct GroupResults {
  uint64_t frames_due = 0;
  uint64_t frames_on_time = 0;
  uint64_t audio_due = 0;
  uint64_t audio_on_time = 0;
  uint64_t frozen_us = 0;
  uint64_t live_us = 0;
  uint64_t talker_seconds = 0;  // of each listener and floor
  uint64_t talker_seconds_seen = 0;
  uint64_t saver_seconds = 0;  // the same two for those with the data saver
  uint64_t saver_seconds_seen = 0;
  uint64_t talker_bytes = 0;
  uint64_t tile_seconds = 0;    // of each listener
  uint64_t tiles_seen_ppm = 0;  // the sum of those seconds' shares
  uint64_t layer_changes = 0;

  void merge(const GroupResults& other);
};

struct WorstGap {
  uint64_t gap_us = 0;
  uint64_t call = 0;
  std::string peer;
};

struct EventResults {
  static constexpr size_t kWorstGaps = 5;
  // The series below count in steps of kStep, from kLead before each call's strike.
  static constexpr Duration kStep = 100ms;
  static constexpr Duration kLead = 5s;

  uint64_t victims = 0;
  uint64_t affected = 0;
  Histogram gap_us;
  Histogram video_gap_us;
  Histogram contenders;
  uint64_t packets_due = 0;
  uint64_t packets_got = 0;
  // Affected peers that are not excused as cut off, and how many of them noticed each fault.
  uint64_t listeners = 0;
  uint64_t lost_sound = 0;
  uint64_t missed_sound = 0;
  uint64_t concealed = 0;  // only pages
  uint64_t froze = 0;
  uint64_t disconnected = 0;
  uint64_t cut_off = 0;
  // Affected peers that are alive 6 s after the strike, and what they then lack.
  uint64_t alive = 0;
  uint64_t hostless = 0;
  uint64_t without_media = 0;
  Histogram hostless_us;
  uint64_t bulk_bytes = 0;
  uint64_t bulk_capacity_bytes = 0;
  uint64_t parent_changes = 0;
  uint64_t control_peak = 0;
  Series control;                    // datagrams that survivors received
  Series silent;                     // affected peers in a media gap longer than kStep
  Series swaps;                      // parent changes
  std::vector<WorstGap> worst_gaps;  // longest first, one from a call

  void keep(const WorstGap& gap);
};

// Grows a vector on demand.
template <class T>
T& grown(std::vector<T>& items, size_t index) {
  if (index >= items.size()) [[unlikely]]
    items.resize(index + 1);
  return items[index];
}

// How well one machine kept up with real time.
struct MachineHealth {
  uint32_t index = 0;
  uint64_t peers = 0;
  uint64_t busy_us = 0;  // CPU time of its busiest thread, in the measured time
  uint64_t cpu_us = 0;   // and of all its threads
  uint64_t lag_p99_us = 0;
  uint64_t lag_max_us = 0;
  uint64_t disk_wait_max_us = 0;
  uint64_t overdue_p99_us = 0;  // how long after the link model's time datagrams really came
  uint64_t socket_drops = 0;
  uint64_t clock_error_us = 0;
  uint64_t beats_heard = 0;  // from other machines: a sample of the real network's loss
  uint64_t beats_missed = 0;
  uint64_t bytes_sent = 0;  // in the measured time, IP and UDP headers included
  uint64_t datagrams_sent = 0;
  uint64_t packets_sent = 0;   // in which those were bundled
  std::set<uint32_t> unheard;  // machines that it did not hear for a second or more
  bool began_late = false;
  bool fell_behind = false;

  // Adds the counts, and keeps the worse of the rest.
  void merge(const MachineHealth& other);
  friend auto operator<=>(const MachineHealth&, const MachineHealth&) = default;
};

// Everything that a report is made from. Sums and maxima of whole numbers only, so the results of
// threads, shards and machines merge to the same bytes in any order.
struct Results {
  uint64_t calls = 0;
  uint64_t peers = 0;
  std::array<ViolationTally, kViolationNames.size()> violations;
  std::map<std::string, uint64_t> excused;  // how often less was demanded, by reason
  // Calls that failed in a way that is no violation, by their kind in `paths`.
  std::map<std::string, ViolationTally> failures;

  uint64_t media_packets = 0;
  uint64_t events_requested = 0;
  uint64_t events_acked = 0;
  uint64_t handoffs = 0;

  std::vector<GroupResults> groups;
  std::vector<EventResults> events;
  Histogram media_delay_us;
  Histogram ack_us;
  Histogram join_us;
  uint64_t bytes_sent = 0;
  uint64_t media_bytes_delivered = 0;
  uint64_t parent_changes = 0;
  uint64_t host_changes = 0;
  uint64_t root_changes = 0;
  uint64_t flaps = 0;
  uint64_t disconnected = 0;
  uint64_t cut_off = 0;

  // The driver adds to these itself.
  Series rendezvous_requests;             // by second of the measured time
  std::map<std::string, uint64_t> paths;  // how often each named path of the protocol ran
  std::vector<MachineHealth> machines;
  Histogram page_links;  // each page's connections, in each second
  Histogram leaf_page_links;
  Histogram phone_kb_per_hour;     // what each phone sent and received
  Histogram saver_kb_per_hour;     // the same for those with the data saver
  Histogram listener_kb_per_hour;  // and for those with sound alone
  uint64_t turn_bytes = 0;         // of bytes_sent

  void merge(const Results& other);
  uint64_t violation_count() const;
  bool has_failed() const { return violation_count() > 0 || !failures.empty(); }
};

}  // namespace lanternhall::check
