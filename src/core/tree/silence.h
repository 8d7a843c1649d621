#pragma once

#include "core/link/transport.h"

namespace lanternhall::tree {

// A parent is suspected only after it has missed this many datagrams, unless its feed is steady.
inline constexpr int kFewestMissed = 3;
// Wi-Fi leaves its channel for a tenth of a second to scan, and a busy machine pauses as long.
inline constexpr Duration kScan = 100ms;
inline constexpr Duration kLongestLimit = 2s;

// The time between two of a parent's datagrams.
struct Pause {
  Duration length{};
  uint32_t lost = 0;      // datagrams
  bool own = false;       // it may have been this peer's own link
  bool foretold = false;  // the parent had asked for patience
};

// Works out how long a parent may be silent before loss, jitter and stalls no longer explain that.
// The link measures the rate of loss. This class keeps what only the times of arrival can show,
// which is the length of bursts and stalls.
class SilenceGauge {
 public:
  // Call for each of the parent's datagrams.
  void observe(const Pause& pause, Time now);
  // Call this instead of observe() in an idle call, whose pauses mean nothing.
  void skip(Duration length, Time now);
  // A parent that was given up for dead has been heard again. That counts for more if it was a
  // root.
  void on_false_alarm(const Pause& pause, bool took_over, Time now);
  // The silence limit for a parent that sends something at least once in `interval`. It is never
  // below `least`.
  Duration limit(const Contact& parent, Duration interval, Duration least, Time now) const;
  // The pause that a living parent may make although nothing is wrong. It is the length of a Wi-Fi
  // scan, until this peer's feeds have been steadier than that for a long time.
  Duration hiccup(Time now) const;
  // How much of the feed has been lost in bursts lately. No single burst counts for much, and a
  // short one alone counts for nothing.
  Duration lost_in_bursts(Time now) const;
  Duration limit_for_bursts(Time now) const;
  // There have been no more bursts and stalls than any Wi-Fi or mobile link has now and then.
  bool is_calm(Time now) const;
  // The patience that stalls alone call for. It is zero unless they recur, or one has caused a
  // change of root.
  Duration patience(Time now) const;

 private:
  void note_pause(Duration length, Time now);
  void note_stall(Duration length, bool convincing, Time now);
  void note_burst(const Pause& pause, Time now);

  Duration spacing_ = 25ms;  // the mean between datagrams, lost ones included
  Time steady_from_ = kNever;
  Duration longest_pause_{};  // the longest pause of any kind, which decays over time
  Time longest_pause_at_ = kLongAgo;
  Duration lost_in_bursts_{};
  Time lost_at_ = kLongAgo;
  // Decaying sums over the pauses that bursts of loss have made.
  double bursts_ = 0;
  double recent_bursts_ = 0;  // decays faster
  double excess_ms_ = 0;
  Duration longest_burst_{};
  Time burst_at_ = kLongAgo;
  // The same sums for pauses in which nothing was lost.
  double stalls_ = 0;
  Duration longest_stall_{};
  Time stalled_at_ = kLongAgo;
};

}  // namespace lanternhall::tree
