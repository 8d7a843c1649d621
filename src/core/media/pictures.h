#pragma once

#include "core/media/gallery/keyframes.h"
#include "core/media/gallery/lineup.h"
#include "core/media/outlet.h"

namespace lanternhall::media {

// Gets a picture to a child that has none. A fresh keyframe is best, but many encoders ignore the
// request for one. So a parent also keeps each stream from its last keyframe on, and can send that
// faster than real time.
class Pictures {
 public:
  Pictures(Context& context, Streams& streams, Outlet& outlet, KeyframeRequests& keyframes)
      : context_(context), streams_(streams), outlet_(outlet), keyframes_(keyframes) {}

  // For a newcomer to the call.
  void start(Hop& hop, Stream& stream);
  // For a child that has missed more than can be replayed. It needs a new keyframe, because its
  // player will not go back in time.
  void restart(Hop& hop, Stream& stream);
  // For a child that has had the stream by another way until a moment ago.
  void resume(Hop& hop, Stream& stream);
  // Makes sure that no child is started on packets that the source's sender has withdrawn.
  void withdraw(const Source& source);
  // Call after packets were released.
  void advance() {
    if (catching_up_) advance_all();
  }
  // Call a few times a second.
  void review(bool hosting);

 private:
  const Stream::Slot* stored_keyframe(const Stream& stream) const;
  void advance_all();
  // True once the child has caught up.
  bool advance(Hop& hop, CatchUp& catch_up);

  Context& context_;
  Streams& streams_;
  Outlet& outlet_;
  KeyframeRequests& keyframes_;
  bool catching_up_ = false;
};

}  // namespace lanternhall::media
