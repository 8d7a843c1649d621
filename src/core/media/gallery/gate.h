#pragma once

#include <vector>

#include "core/media/gallery/lineup.h"
#include "core/media/store/stream.h"

namespace lanternhall::media {

// Decides which video packets go out on a hop. A newly planned size begins at its next keyframe.
// Until then, the size that it replaces keeps flowing, or a smaller one if none was. Droppable
// frames, and streams with only one size, begin and end at once.
class Gate {
 public:
  struct Plan {
    Lanes lanes = 0;
    Lanes kept = 0;         // lanes that may go on if they are already flowing
    bool squeezed = false;  // there is no room to wait long for a keyframe
    bool overfull = false;  // there is no room to wait for a keyframe at all
    Lanes at_once = 0;      // need no keyframe
    bool paused = false;    // its encoder sends nothing, and will go on without a keyframe
  };

  // A source that no plan has named yet passes at its smallest, so that its first keyframe is not
  // lost. The encoder may not make another for many seconds.
  void welcome_strangers(bool welcome) { welcoming_ = welcome; }
  void plan(Time now, const SourceId& source, Plan plan);
  // Forgets the sources that no plan has named for a while.
  void sweep(Time now);

  // Call this with each new packet of video. Returns true if it is the keyframe that its lane has
  // been waiting for, so that the caller also sends any packets that overtook it.
  bool opens(Time now, const Stream& stream, const Stream::Slot& slot);
  bool passes(const Stream& stream, Number number) const;
  void open(Time now, const StreamName& stream, Number from);

  Lanes planned(const SourceId& source) const;
  Lanes flowing(const SourceId& source) const;
  // The planned sizes that wait for a keyframe, if it is time to ask for one (again).
  Lanes take_waiting(Time now, const SourceId& source);

 private:
  struct Passage {
    uint32_t run = 0;
    Number from = 0;
    Number end = 0;  // past the newest that was sent. Repairs still pass once the lane has closed
  };
  struct Entry {
    SourceId id;
    Plan plan;
    Lanes flowing = 0;
    Time planned_at;
    Time passed_at = kLongAgo;  // when its last packet passed
    Time substituting_since = kNever;
    Time next_ask = kLongAgo;
    std::array<Passage, kLanes> passages{};
  };

  Entry& entry(Time now, const SourceId& source);
  static bool replaces_stalled(Time now, const Entry& entry, const StreamName& name,
                               const Stream::Slot& slot);
  static void close_replaced(Time now, Entry& entry);

  std::vector<Entry> entries_;
  bool welcoming_ = true;
};

}  // namespace lanternhall::media
