#pragma once

#include "core/flow/rate_meter.h"
#include "core/media/gallery/keyframes.h"
#include "core/media/outlet.h"
#include "core/membership/call_view.h"

namespace lanternhall::media {

// The speaker's side: sends this peer's own packets to the root, and its audio to
// the backup root. It does the same for a child that cannot reach the root itself.
class Uploads {
 public:
  Uploads(Context& context, Transport& transport, const CallView& call, const Streams& streams,
          Outlet& outlet, KeyframeRequests& keyframes)
      : context_(context),
        transport_(transport),
        call_(call),
        streams_(streams),
        outlet_(outlet),
        keyframes_(keyframes) {}

  // Holds this peer's own packet in `stream`, and sends it.
  const Stream::Slot* publish(Stream& stream, const Packet& packet);
  void send(Stream& stream, const Stream::Slot& slot);
  // Opens and closes hops to follow the root.
  void retarget();
  // Whether the root's packets have stopped, though this peer's own link works.
  void doubt_root(bool in_doubt);
  // Call a few times a second.
  void review();
  // What the upload to the root takes of this peer's uplink. Keyframes, repair and larger sizes are
  // left out, since those give way to children.
  uint32_t kbps() const { return kbps_; }
  void on_report(MemberId root, Reader& body);

 private:
  bool goes_by_parent() const;
  bool standby_outlives_parent() const;
  bool root_shares_video() const;
  bool hedges(MemberId root) const;
  void offer_unechoed(Hop& hop, MediaKind kind);
  void weigh_backlog(Hop& hop);
  void replay(Hop& hop, Stream& stream, ByteView cursors, Time until);

  Context& context_;
  Transport& transport_;
  const CallView& call_;
  const Streams& streams_;
  Outlet& outlet_;
  KeyframeRequests& keyframes_;
  std::array<MemberId, 2> targets_{};
  std::array<Onward, 2> onwards_{};
  Time last_published_ = kLongAgo;
  flow::RateMeter sent_;
  Time counting_since_ = kLongAgo;
  uint32_t kbps_ = 0;
};

}  // namespace lanternhall::media
