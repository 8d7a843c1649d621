#pragma once

#include <deque>

#include "endpoint/audio/samples.h"

namespace lanternhall::endpoint {

// Notices that the microphone still hears the loudspeaker, after whatever the browser and the
// device do against echo. No API says whether their cancellers get what the page plays.
//
// It keeps the loudness of what was played and of what was recorded, in steps of 32 ms. Echo is a
// recording whose loudness follows the played one's at some delay, several times in a row.
class EchoWatch {
 public:
  // The mean square of what has just gone to the sound card.
  void on_played(double power) { playing_ = power; }
  // True if that shows echo. It then begins afresh.
  bool on_recorded(SoundView sound, uint32_t device_hz);

 private:
  struct Step {
    double played = 0;
    double recorded = 0;
  };

  bool follows_at(size_t delay) const;

  double playing_ = 0;  // the mean square of the latest sound
  Step energy_;         // of the step under way
  Samples gathered_ = 0;
  std::deque<Step> steps_;  // as root mean squares
  size_t steps_since_look_ = 0;
  size_t sightings_ = 0;
};

}  // namespace lanternhall::endpoint
