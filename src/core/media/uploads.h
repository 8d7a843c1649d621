#pragma once

#include "core/media/keyframes.h"
#include "core/media/outlet.h"
#include "core/media/root_view.h"

namespace lanternhall::media {

// The speaker's side: names this peer's own packets and sends them to the root, and its audio to
// the backup root. It does the same for a child that cannot reach the root itself.
class Uploads {
 public:
  Uploads(Context& context, Transport& transport, const RootView& root, Outlet& outlet,
          KeyframeRequests& keyframes)
      : context_(context),
        transport_(transport),
        root_(root),
        outlet_(outlet),
        keyframes_(keyframes) {}

  StreamName own_name(MediaKind kind) const;
  // Holds the packet in `stream`, which has own_name(), and sends it.
  const Stream::Slot* publish(Stream& stream, const MediaPacket& packet);
  void send(Stream& stream, const Stream::Slot& slot);
  void set_parent(MemberId parent) { parent_ = parent; }
  // Opens and closes hops to follow the root.
  void retarget();
  // Call a few times a second.
  void review();
  // What the upload to the root takes of this peer's uplink, keyframes and repair aside.
  uint32_t kbps() const { return kbps_; }
  void on_report(MemberId root, Streams& streams, Reader& body);

 private:
  struct Numbering {
    Number next = 0;
    Mark last{0, false, false, true};
    Time published = kLongAgo;
  };

  bool goes_by_parent() const;
  void replay(Hop& hop, Stream& stream, ByteView cursors, Time until);

  Context& context_;
  Transport& transport_;
  const RootView& root_;
  Outlet& outlet_;
  KeyframeRequests& keyframes_;
  std::array<Numbering, 2> numbering_;  // by MediaKind
  MemberId parent_ = kNobody;
  std::array<MemberId, 2> targets_{};
  Time last_published_ = kLongAgo;
  size_t bytes_ = 0;
  Time counting_since_ = kLongAgo;
  double mean_kbps_ = 0;
  uint32_t kbps_ = 0;
};

}  // namespace lanternhall::media
