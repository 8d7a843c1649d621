#include "core/keeper/server/calendar.h"

#include <algorithm>
#include <limits>
#include <utility>

namespace lanternhall::keeper {
namespace {

constexpr Duration kLeastStep = 1min;
constexpr Duration kClocksAgreeWithin = 1s;

bool is_stated(const Stop& stop) { return stop.lasted.has_value(); }
Duration stated_length(const Stop& stop) { return stop.lasted.value_or(Duration{}); }

}  // namespace

Duration Calendar::age_of(Duration stamp, RowId row) const {
  Duration age = since(stamp);
  for (const Stop& stop : stops_) {
    if (row <= stop.last_row) age += stated_length(stop);
  }
  for (const DatedStop& stop : dated_stops_) {
    if (row <= last_dated_row_) age -= std::clamp(stop.ended - stamp, {}, stop.unproven);
  }
  return age;
}

std::optional<Duration> Calendar::end_of_run_at(Duration stamp) const {
  const auto end = std::ranges::lower_bound(ends_, stamp);
  return end == ends_.begin() || end == ends_.end() ? std::nullopt : std::optional(*end);
}

void Calendar::start(Duration date, Duration boot_clock, RowId last_row, uint32_t id) {
  if (last_dated_row_ == 0) discount_doubts_of_store_3(last_row);
  if (ends_.size() == kMostEnds) ends_.erase(ends_.begin());
  ends_.push_back(now_);
  const Duration seems = date - std::exchange(date_, date).value_or(date);
  const Duration timed = boot_clock - std::exchange(boot_clock_, boot_clock);
  // The boot clock of another boot or machine counts from another moment. It is the same clock as
  // before only if it has moved just as far as the date.
  if (timed >= Duration{} && std::chrono::abs(seems - timed) <= kClocksAgreeWithin) {
    now_ += timed;
    return;
  }
  untimed_ = now_;
  // A partner could not tell how the time divides between two stops.
  for (Witness& witness : witnesses_.of) {
    if (witness.run == 0 || std::exchange(witness.stop, id) != 0) witness = {};
  }
  if (last_row == 0) return;
  drop_shortest_unstated_stop();
  stops_.push_back({.id = id, .seems = std::max(seems, {}), .last_row = last_row});
  last_stop_seems_ = seems;
}

void Calendar::advance(Duration time) {
  now_ += time;
  boot_clock_ += time;
  if (date_) *date_ += time;
}

bool Calendar::set_date(Duration date) {
  const Duration step = date - std::exchange(date_, date).value_or(date);
  if (std::chrono::abs(step) < kLeastStep) return false;
  // A machine often gets the right date only after it has started the server.
  if (last_stop_seems_) stops_.back().seems = std::max(*last_stop_seems_ += step, {});
  return true;
}

void Calendar::state_stop(uint32_t id, Duration length) {
  const auto stop = std::ranges::find(stops_, id, &Stop::id);
  if (stop == stops_.end()) return;
  stop->lasted = length;
  if (std::cmp_greater(std::ranges::count_if(stops_, is_stated), kMostStated)) merge_two_stops();
}

// Only one run's uptime is compared, since that is read from one boot clock whatever has happened
// to the partner's date or disk. A slow message can only make the stop seem shorter.
bool Calendar::hear_partner(size_t server, Run run, Duration uptime,
                            std::optional<Duration> delay) {
  const Witness before = witnesses_.of[server];
  if (delay) witnesses_.of[server] = {run, uptime, now_ - *delay};
  if (before.run != run || before.stop == 0) return false;
  const Duration uncounted = uptime - before.uptime - since(before.stamp);
  const auto stop = std::ranges::find(stops_, before.stop, &Stop::id);
  if (stop == stops_.end() || stop->lasted || uncounted < kLeastStep) return false;
  state_stop(before.stop, uncounted);
  return true;
}

void Calendar::drop_shortest_unstated_stop() {
  if (stops_.size() - std::ranges::count_if(stops_, is_stated) < kMostUnstated) return;
  stops_.erase(std::ranges::min_element(
      stops_, {}, [](const Stop& stop) { return std::pair(is_stated(stop), stop.seems); }));
}

// Merges two stops into the earlier one, so the rows between them lose the later stop's length from
// their age. It picks the pair for which that is the smallest share of those rows' age. The last
// stop is left alone, since set_date() may still change it.
void Calendar::merge_two_stops() {
  Stop* later = nullptr;
  std::pair<Stop*, Stop*> best;
  double least_share = std::numeric_limits<double>::infinity();
  Duration age = 1s + stated_length(stops_.back());
  for (auto stop = std::next(stops_.rbegin()); stop != stops_.rend(); ++stop) {
    if (!is_stated(*stop)) continue;
    if (later) {
      const double share = 1.0 * (stated_length(*stop) + stated_length(*later)) / age;
      if (share < least_share) best = {&*stop, later};
      least_share = std::min(least_share, share);
    }
    later = &*stop;
    age += stated_length(*stop);
  }
  const Duration both = stated_length(*best.first) + stated_length(*best.second);
  *best.first = {.lasted = std::min(both, Stop::kLongest), .last_row = best.first->last_row};
  stops_.erase(stops_.begin() + (best.second - stops_.data()));
}

// Release 0.5.1 doubted only its latest stops of over 25 hours.
void Calendar::discount_doubts_of_store_3(RowId last_row) {
  for (auto stop = dated_stops_.rbegin(); stop != dated_stops_.rend(); ++stop) {
    if (stop->length < 25h) continue;
    const Duration part = std::min(doubted_, stop->length - stop->unproven);
    stop->unproven += part;
    doubted_ -= part;
  }
  std::erase_if(dated_stops_, [&](const DatedStop& stop) {
    return last_row == 0 || stop.unproven == Duration{};
  });
  last_dated_row_ = last_row;
}

}  // namespace lanternhall::keeper
