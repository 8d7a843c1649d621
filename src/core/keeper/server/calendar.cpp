#include "core/keeper/server/calendar.h"

#include <algorithm>
#include <utility>

namespace lanternhall::keeper {
namespace {

// Stamps are stored in minutes.
constexpr Duration kLeastStep = 1min;
constexpr Duration kShortestDoubtedStop = 25h;  // a server may rest for a day

}  // namespace

Duration Calendar::since(Duration stamp) const {
  Duration age = now_ - stamp;
  for (const Stop& stop : stops_) age -= std::clamp(stop.ended - stamp, {}, stop.disproved);
  return age;
}

Duration Calendar::doubted_since(Duration stamp, Duration at_most) const {
  Duration left = std::min(doubted_, at_most);
  Duration later{};
  for (auto stop = stops_.rbegin(); stop != stops_.rend(); ++stop) {
    if (stop->length < kShortestDoubtedStop) continue;
    const Duration part = std::min(left, stop->length - stop->disproved);
    left -= part;
    later += std::clamp(stop->ended - stamp, {}, part);
  }
  return later + left;
}

Duration Calendar::ago(Duration age) const {
  Duration stamp = now_ - age;
  for (auto stop = stops_.rbegin(); stop != stops_.rend() && stamp < stop->ended; ++stop)
    stamp -= stop->disproved;
  return std::max(stamp, {});
}

std::optional<Duration> Calendar::end_of_run_at(Duration stamp) const {
  const auto end = std::ranges::lower_bound(ends_, stamp);
  return end == ends_.begin() || end == ends_.end() ? std::nullopt : std::optional(*end);
}

void Calendar::start(Duration date, Duration boot_clock) {
  if (ends_.size() == kMostEnds) ends_.erase(ends_.begin());
  ends_.push_back(now_);
  Duration length = date - std::exchange(date_, date).value_or(date);
  const Duration timed = boot_clock - std::exchange(boot_clock_, boot_clock);
  if (timed < Duration{} || std::chrono::abs(length - timed) > 1s) untimed_ = now_;
  if (length <= -kLeastStep) undated_ = now_;
  if (length < Duration{}) return go_back(-length);
  // A date that is nearer to the one from before it was set back has been put right.
  if (2 * length >= set_back_) {
    const Duration regained = std::min(length, set_back_);
    set_back_ -= regained;
    length -= regained;
  }
  now_ += length;
  if (length >= kShortestDoubtedStop) doubted_ += length;
  if (length >= kLeastStep) stops_.push_back({now_, length});
  if (stops_.size() > kMostStops) {
    stops_.erase(std::ranges::min_element(
        stops_.begin(), stops_.end() - 1, {},
        [](const Stop& one) { return std::pair(one.disproved / 1h, one.length); }));
  }
}

void Calendar::share_doubt(Duration length) {
  if (length == Duration{} || ends_.size() != 1 || !stops_.empty() ||
      undisputed_ >= kDateIsSetWithin)
    return;
  stops_.push_back({ends_.front(), length});
  doubted_ = length;
}

void Calendar::advance(Duration time, Duration asleep, std::optional<Duration> disputed) {
  now_ += time;
  boot_clock_ += time;
  slept_ += asleep;
  is_disputed_ = disputed > Duration{};
  if (doubted_ > Duration{} && disputed.value_or(doubted_) >= doubted_) {
    undisputed_ = most_disputed_ = {};
  } else {
    undisputed_ += time;
    most_disputed_ = std::max(most_disputed_, disputed.value_or(Duration{}));
  }
  if (undisputed_ >= kDateIsSetWithin) {
    doubted_ = std::min(doubted_, most_disputed_);
    if (doubted_ > Duration{}) undisputed_ = most_disputed_ = {};  // the rest is weighed anew
  }
  if (date_) *date_ += time;
}

bool Calendar::set_date(Duration date) {
  const Duration step = date - std::exchange(date_, date).value_or(date);
  if (std::chrono::abs(step) < kLeastStep) return false;
  if (step < Duration{}) {
    go_back(-step);
  } else {
    set_back_ -= std::min(step, set_back_);
  }
  return true;
}

void Calendar::go_back(Duration step) {
  // A stop that has only lacked a witness is more likely to be true than the step.
  const bool is_suspect =
      is_disputed_ || std::ranges::any_of(stops_, [this](const Stop& stop) {
        return stop.length >= kShortestDoubtedStop && now_ - stop.ended < kDateIsSetWithin;
      });
  const bool ends_a_leap = is_suspect && doubted_ > Duration{} && step <= doubted_ + kLeastStep;
  if (!ends_a_leap) set_back_ += step;
  doubted_ -= std::min(step, doubted_);
  for (auto stop = stops_.rbegin(); stop != stops_.rend(); ++stop) {
    const Duration part = std::min(step, stop->length - stop->disproved);
    stop->disproved += part;
    step -= part;
  }
}

}  // namespace lanternhall::keeper
