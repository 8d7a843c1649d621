#pragma once

#include <vector>

#include "core/keeper/wire/encoding.h"

namespace lanternhall::keeper {

// The clock by which a server ages what it stores. It counts the time that the server runs, and
// asks the date only how long each stop was. A date may be wrong, and what is erased cannot be
// brought back, so a stop counts for the least that any later reading has made it.
class Calendar {
 public:
  Calendar() = default;
  // That of store 2, whose stamps were dates.
  explicit Calendar(Duration date) : now_(date), date_(date) {}

  // A stamp. It never falls, and means nothing to another disk.
  Duration now() const { return now_; }
  Duration since(Duration stamp) const;
  // The stamp that has that age.
  Duration ago(Duration age) const;
  // Nothing for a stamp of this run, or of many runs ago.
  std::optional<Duration> end_of_run_at(Duration stamp) const;
  // False if the server has since started with its date behind, after a stop of unknown length.
  bool has_dated(Duration stamp) const { return stamp > undated_; }
  // The boot clock has borne out the length of every stop since, so the machine did not restart.
  bool has_timed(Duration stamp) const { return stamp > untimed_; }
  // How much of this run has passed while the server was frozen or its machine slept.
  Duration slept() const { return slept_; }

  // A machine may boot with any date. This much of the latest long stops may yet be disproved,
  // since NTP has not had time to set the clock, or no other clock has borne them out.
  Duration doubted() const { return doubted_; }
  // Of that much of it, what lies after the stamp.
  Duration doubted_since(Duration stamp, Duration at_most = Duration::max()) const;
  // A new disk has had no stop, but what it copies has lain through its partner's.
  void share_doubt(Duration length);
  Duration date() const { return date_.value_or(Duration{}); }

  void start(Duration date, Duration boot_clock);
  // A doubt shrinks to what other clocks have `disputed` for kDateIsSetWithin. With none, it stays.
  void advance(Duration time, Duration asleep, std::optional<Duration> disputed);
  // False if the date is as expected.
  bool set_date(Duration date);

  static void fields(auto& self, auto& codec) {
    codec(self.now_, self.date_, self.set_back_, self.doubted_, self.undated_, self.untimed_,
          self.boot_clock_);
    list(codec, self.stops_, kMostStops);
    list(codec, self.ends_, kMostEnds);
  }
  static constexpr size_t kMostBytes = 672;
  static constexpr Duration kDateIsSetWithin = 100s;

 private:
  static constexpr size_t kMostStops = 16;
  static constexpr size_t kMostEnds = 12;

  struct Stop {
    Duration ended{};
    Duration length{};
    Duration disproved{};  // of that

    static void fields(auto& self, auto& codec) { codec(self.ended, self.length, self.disproved); }
  };

  void go_back(Duration step);

  Duration now_ = 30 * 365 * 24h;  // so that what is copied from a partner can be older
  std::optional<Duration> date_;
  Duration set_back_{};  // how far the date is behind where it has been
  Duration doubted_{};
  Duration undisputed_{};
  Duration most_disputed_{};  // meanwhile
  bool is_disputed_ = false;
  Duration undated_{};
  Duration untimed_{};
  Duration boot_clock_{};
  Duration slept_{};
  std::vector<Stop> stops_;     // the longest, in their order
  std::vector<Duration> ends_;  // of the latest runs, as far as they were written
};

}  // namespace lanternhall::keeper
