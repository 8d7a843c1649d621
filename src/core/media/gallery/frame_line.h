#pragma once

#include <functional>

#include "core/media/gallery/lineup.h"
#include "core/media/store/stream.h"

namespace lanternhall::media {

// Merges the lanes of one layered source into one sequence of whole frames, each of which can be
// decoded.
class FrameLine {
 public:
  using Play = std::function<void(Stream&, const Stream::Slot&)>;

  void note(Stream& stream);
  // Null for a lane that has not come.
  Stream* stream(Lane lane) const;
  // Plays the frames that are ready, and changes towards the `wanted` level at a keyframe. Returns
  // true if it played any.
  bool advance(Time now, Level wanted, const Play& play);
  // The next frame will be a keyframe.
  void interrupt() { size_.reset(); }
  std::optional<size_t> size() const { return size_; }
  // Droppable frames are wanted and are arriving, but none of them has been a point at which to
  // start.
  bool lacks_sync(Time now) const;

 private:
  struct Jump {
    size_t size = 0;
    const Stream::Slot* keyframe = nullptr;
  };

  std::optional<Jump> find_jump(Time now, Level wanted) const;
  bool play_next(Time now, Level wanted, Time before, const Play& play);
  bool play_droppable(const Stream& base, Time before, const Play& play);
  Number play_frame(Stream& stream, Number first, Number end, const Play& play);

  std::array<Stream*, kLanes> streams_{};
  StreamName name_;
  std::optional<size_t> size_;
  Number next_droppable_ = 0;  // only its low bits, as a Mark has them
  bool in_sync_ = false;       // the last droppable frame was played
  Time last_captured_ = kLongAgo;
  Time last_played_ = kLongAgo;
  Time unsynced_since_ = kNever;
  Time waiting_since_ = kNever;  // for a droppable frame
  Time first_way_out_ = kNever;  // when the first keyframe after a hole was captured
};

}  // namespace lanternhall::media
