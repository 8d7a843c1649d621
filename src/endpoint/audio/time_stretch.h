#pragma once

#include <cstddef>

#include "endpoint/audio/samples.h"

// Changes how long sound lasts but not its pitch, by dropping or repeating one of its periods.
namespace lanternhall::endpoint {

struct Period {
  ptrdiff_t length = 0;  // 0 if the sound is too short to hold two
  float likeness = 0;    // the correlation of the first two, up to 1
  bool quiet = false;    // so that no change to it is heard
};

Period find_period(SoundView sound);
// Both leave the sound's two ends as they are, so it still joins its neighbours.
void drop_period(Sound& sound, const Period& period);
void repeat_period(Sound& sound, const Period& period);

}  // namespace lanternhall::endpoint
