#pragma once

#include <vector>

#include "core/keeper/server/storage.h"
#include "core/keeper/wire/encoding.h"

namespace lanternhall::keeper {

// A stop of the server that the boot clock could not time, as after a reboot.
struct Stop {
  static constexpr Duration kLongest = 36500 * 24h;

  uint32_t id = 0;                 // the same in all shards. 0 for several that were merged
  Duration seems{};                // by the date. It is only shown to the operator
  std::optional<Duration> lasted;  // by the operator's word
  RowId last_row = 0;              // it ages the rows up to this one

  static void fields(auto& self, auto& codec) {
    codec(self.id, self.seems, self.lasted, self.last_row);
  }
};

// The clock by which a server ages chat and idle calls. What is erased cannot be brought back, and
// any date may be wrong, so it counts only time that is proven: while the server runs, and through
// a stop during which its machine's boot clock kept running. Any other stop counts for nothing
// until the operator states its length. It then ages the rows that were stored before it. Stamps
// would not do for that, since a line that is copied from a partner later has an earlier stamp, and
// an age that already includes the stop.
class Calendar {
 public:
  static constexpr size_t kMostBytes = 2000;

  Calendar() = default;
  // That of store 2, whose stamps were dates.
  explicit Calendar(Duration date) : now_(date), date_(date) {}

  // A stamp. It never falls, and means nothing to another disk.
  Duration now() const { return now_; }
  // Without the stops that the operator has stated.
  Duration since(Duration stamp) const { return now_ - stamp; }
  Duration ago(Duration age) const { return std::max(now_ - age, {}); }
  // All the proven age of what that row stored under that stamp.
  Duration age_of(Duration stamp, RowId row) const;

  // Nothing for a stamp of this run, or of many runs ago.
  std::optional<Duration> end_of_run_at(Duration stamp) const;
  // The boot clock has timed every stop since.
  bool has_timed(Duration stamp) const { return stamp > untimed_; }
  Duration date() const { return date_.value_or(Duration{}); }

  // Oldest first.
  const std::vector<Stop>& stops() const { return stops_; }
  // Replaces any earlier word on that stop.
  void state_stop(uint32_t id, Duration length);

  // `id` names the stop that this ends, if it must be listed.
  void start(Duration date, Duration boot_clock, RowId last_row, uint32_t id);
  void advance(Duration time);
  // False if the date is as expected.
  bool set_date(Duration date);

  static void fields(auto& self, auto& codec) {
    Duration retired{};
    codec(self.now_, self.date_, retired, self.doubted_, retired, self.untimed_, self.boot_clock_);
    list(codec, self.dated_stops_, kMostDatedStops);
    list(codec, self.ends_, kMostEnds);
  }
  // Added in store 4, so Meta stores them among its extensions.
  static auto stops_extension(auto& self) { return extension<1>(self.stops_); }
  static auto dated_rows_extension(auto& self) { return extension<2>(self.last_dated_row_); }

 private:
  static constexpr size_t kMostStated = 24;
  static constexpr size_t kMostUnstated = 8;
  static constexpr size_t kMostDatedStops = 16;
  static constexpr size_t kMostEnds = 12;

  // Store 3 moved its stamps on by the date, and noted how much of that was later found wrong.
  struct DatedStop {
    Duration ended{};
    Duration length{};
    Duration unproven{};

    static void fields(auto& self, auto& codec) { codec(self.ended, self.length, self.unproven); }
  };

  struct Stops : std::vector<Stop> {
    static void fields(auto& self, auto& codec) { list(codec, self, kMostStated + kMostUnstated); }
  };

  void discount_doubts_of_store_3(RowId last_row);
  void drop_shortest_unstated_stop();
  void merge_two_stops();

  Duration now_ = 30 * 365 * 24h;  // so that what is copied from a partner can be older
  std::optional<Duration> date_;
  Duration untimed_{};
  Duration boot_clock_{};
  std::vector<Duration> ends_;  // of the latest runs, as far as they were written
  Stops stops_;
  // Of the stop before this run, if that is listed. It is negative if the date was behind.
  std::optional<Duration> last_stop_seems_;

  // These are set only in a store that release 0.5.1 has written.
  Duration doubted_{};
  std::vector<DatedStop> dated_stops_;
  RowId last_dated_row_ = 0;
};

}  // namespace lanternhall::keeper
