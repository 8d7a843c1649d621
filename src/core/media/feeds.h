#pragma once

#include "core/media/keyframes.h"
#include "core/media/outlet.h"

namespace lanternhall::media {

// The parent's side of the tree's edges: where each feed starts, and whether it carries video.
class Feeds {
 public:
  Feeds(Context& context, Streams& streams, Outlet& outlet, KeyframeRequests& keyframes)
      : context_(context), streams_(streams), outlet_(outlet), keyframes_(keyframes) {}

  void open(MemberId child, ByteView cursors);
  void allow_video(MemberId child, bool video);
  void on_report(MemberId child, Reader& body);
  // Pauses video to a child whose own downlink is the bottleneck, and tries it again later.
  void review(const UplinkEvidence& evidence);

 private:
  void replay_audio(Hop& hop, Stream& stream, ByteView cursors);
  void replay_video(Hop& hop, Stream& stream, ByteView cursors);
  void start_picture(Hop& hop, Stream& stream);
  void on_video_switched(Hop& hop);

  Context& context_;
  Streams& streams_;
  Outlet& outlet_;
  KeyframeRequests& keyframes_;
};

}  // namespace lanternhall::media
