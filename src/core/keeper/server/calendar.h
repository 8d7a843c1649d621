#pragma once

#include <vector>

#include "core/keeper/server/storage.h"
#include "core/keeper/wire/encoding.h"
#include "core/keeper/wire/types.h"

namespace lanternhall::keeper {

// A stop of the server that the boot clock could not time, as after a reboot.
struct Stop {
  static constexpr Duration kLongest = 36500 * 24h;

  uint32_t id = 0;   // the same in all shards. 0 for several that were merged
  Duration seems{};  // its length according to the date, which is only shown to the operator
  std::optional<Duration> lasted;  // its length as the operator or a partner has stated it
  RowId last_row = 0;              // it ages the rows up to this one

  static void fields(auto& self, auto& codec) {
    codec(self.id, self.seems, self.lasted, self.last_row);
  }
};

// The clock by which a server ages chat and idle calls.
//
// Erased chat cannot be brought back, and any date may be wrong. So this clock counts only proven
// time: the time while the server runs, and any stop during which the machine's boot clock kept
// running. Any other stop counts for nothing until the operator states its length, or a partner
// that ran all through it has timed it.
//
// A stated stop ages the rows that were stored before it, going by their numbers. It cannot go by
// their stamps, because a line that is copied from a partner later gets an earlier stamp, and its
// age already includes the stop.
class Calendar {
 public:
  static constexpr size_t kMostBytes = 2000;

  Calendar() = default;
  // Makes the calendar of a store in format 2, whose stamps were dates.
  explicit Calendar(Duration date) : now_(date), date_(date) {}

  // The present stamp. It never falls, and means nothing on another disk.
  Duration now() const { return now_; }
  // The time since that stamp, not counting the stops that the operator has stated.
  Duration since(Duration stamp) const { return now_ - stamp; }
  Duration ago(Duration age) const { return std::max(now_ - age, {}); }
  // The whole proven age of what that row stored under that stamp, including stated stops.
  Duration age_of(Duration stamp, RowId row) const;

  // When the run that made that stamp ended. Returns nothing for this run, or for one of long ago.
  std::optional<Duration> end_of_run_at(Duration stamp) const;
  // Whether the boot clock has timed every stop since that stamp.
  bool has_timed(Duration stamp) const { return stamp > untimed_; }
  Duration date() const { return date_.value_or(Duration{}); }

  // Oldest first.
  const std::vector<Stop>& stops() const { return stops_; }
  // Sets the length of that stop, replacing any earlier statement.
  void state_stop(uint32_t id, Duration length);

  // A partner had been running for `uptime` when it wrote a message, at most `delay` ago. Returns
  // true if that has given a stop its length.
  bool hear_partner(size_t server, Run run, Duration uptime, std::optional<Duration> delay);

  // `id` names the stop that this start ends, in case it must be listed.
  void start(Duration date, Duration boot_clock, RowId last_row, uint32_t id);
  void advance(Duration time);
  // Returns false if the date is what the calendar expected.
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
  static auto witnesses_extension(auto& self) { return extension<90>(self.witnesses_); }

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

  // A partner's clock beside this one, when that partner was last heard.
  struct Witness {
    Run run = 0;
    Duration uptime{};
    Duration stamp{};   // no later than the moment of that uptime
    uint32_t stop = 0;  // the one stop since then that the boot clock could not time

    friend bool operator==(const Witness&, const Witness&) = default;
    static void fields(auto& self, auto& codec) {
      codec(self.run, self.uptime, self.stamp, self.stop);
    }
  };

  struct Witnesses {
    std::array<Witness, kMaxServers> of{};

    friend bool operator==(const Witnesses&, const Witnesses&) = default;
    static void fields(auto& self, auto& codec) { codec(self.of[0], self.of[1], self.of[2]); }
  };

  void discount_doubts_of_store_3(RowId last_row);
  void drop_shortest_unstated_stop();
  void merge_two_stops();

  Duration now_ = 30 * 365 * 24h;  // so that what is copied from a partner can be older
  std::optional<Duration> date_;
  Duration untimed_{};
  Duration boot_clock_{};
  std::vector<Duration> ends_;  // when the latest runs ended, as far as that was written
  Stops stops_;
  Witnesses witnesses_;
  // The apparent length of the stop before this run, if it is listed. It is negative if the date
  // was behind.
  std::optional<Duration> last_stop_seems_;

  // These are set only in a store that release 0.5.1 has written.
  Duration doubted_{};
  std::vector<DatedStop> dated_stops_;
  RowId last_dated_row_ = 0;
};

}  // namespace lanternhall::keeper
