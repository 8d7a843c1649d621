#pragma once

#include "core/media/switchboard.h"

namespace lanternhall::media {

// The parent's side of the tree's edges: where each feed starts, and whether it carries video.
class Feeds {
 public:
  Feeds(Context& context, Streams& streams, Outlet& outlet, Pictures& pictures,
        Switchboard& switchboard, const CallRate& call_rate)
      : context_(context),
        streams_(streams),
        outlet_(outlet),
        pictures_(pictures),
        switchboard_(switchboard),
        call_rate_(call_rate) {}

  void open(MemberId child, ByteView cursors);
  void allow_video(MemberId child, bool video);
  void on_report(MemberId child, Reader& body);
  // Pauses video to a child whose own downlink is the bottleneck.
  void review();

 private:
  void replay_audio(Hop& hop, Stream& stream, ByteView cursors);
  bool can_replay(const Stream& stream, Number from) const;
  void replay_video(Hop& hop, Stream& stream, ByteView cursors);
  void echo_open_frames(Hop& hop);
  void on_video_switched(Hop& hop);

  Context& context_;
  Streams& streams_;
  Outlet& outlet_;
  Pictures& pictures_;
  Switchboard& switchboard_;
  const CallRate& call_rate_;
};

}  // namespace lanternhall::media
