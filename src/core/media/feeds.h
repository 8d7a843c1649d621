#pragma once

#include "core/media/switchboard.h"

namespace lanternhall::media {

// The parent's side of the tree's edges. When a feed opens, this decides where each stream starts,
// and replays what the child's cursors show it to lack.
class Feeds {
 public:
  Feeds(Context& context, Streams& streams, Outlet& outlet, Pictures& pictures,
        Switchboard& switchboard)
      : context_(context),
        streams_(streams),
        outlet_(outlet),
        pictures_(pictures),
        switchboard_(switchboard) {}

  void open(MemberId child, ByteView cursors, bool was_fed);
  void on_report(MemberId child, Reader& body);
  // Call a few times a second.
  void review();

 private:
  void replay_audio(Hop& hop, Stream& stream, ByteView cursors, bool was_fed);
  bool can_replay(const Stream& stream, Number from) const;
  void start_stranger(Hop& hop, Stream& stream);
  void replay_video(Hop& hop, Stream& stream, ByteView cursors);
  void echo_open_frames(Hop& hop);

  Context& context_;
  Streams& streams_;
  Outlet& outlet_;
  Pictures& pictures_;
  Switchboard& switchboard_;
};

}  // namespace lanternhall::media
