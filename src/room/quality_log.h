#pragma once

#include <nlohmann/json.hpp>

#include "room/quality/diagnosis.h"
#include "room/wall_clock.h"

namespace lanternhall::room {

// How good this member's call is and has been. It holds figures and members' names, and nothing
// that anyone wrote, no address and no secret.
class QualityLog {
 public:
  static constexpr size_t kMostSamples = 1080;  // three hours
  static constexpr size_t kMostTroubles = 200;
  static constexpr size_t kMostChanges = 500;

  explicit QualityLog(std::string self) : symptoms_{.self = std::move(self)} {}

  void on_event(Time now, const CallEvent& event);
  // Once a second.
  void read(Time now, const CallStats& stats);

  bool is_fine() const { return verdict_.is_fine(); }
  // What the page's panel shows.
  nlohmann::json summary(const WallClock& clock) const;
  nlohmann::json record(const WallClock& clock) const;

 private:
  struct Trouble {
    Verdict verdict;
    Time from;
    Time until;
  };
  using Dated = std::deque<std::pair<Time, nlohmann::json>>;

  void note_trouble(Time now);
  nlohmann::json sample_of(const CallStats& stats) const;
  nlohmann::json troubles(const WallClock& clock, size_t most) const;

  std::deque<double> frozen_totals_;
  Symptoms symptoms_;
  Verdict verdict_;
  nlohmann::json latest_;
  size_t readings_ = 0;
  Dated samples_;
  Dated changes_;
  std::deque<Trouble> troubles_;
};

}  // namespace lanternhall::room
