#pragma once

#include "core/boundary/context.h"
#include "core/link/transport.h"
#include "core/log/control_log.h"

namespace lanternhall {

// Every open feed carries a datagram at least this often, media or not.
inline constexpr Duration kHeartbeatInterval = 25ms;
inline constexpr size_t kMaxCursorBytes = 600;

// The tree's fence on everything that goes down an edge.
class FeedGate {
 public:
  virtual ~FeedGate() = default;
  // Starts a Channel::kFeed message with the edge's generation, term and label: about 10 bytes, at
  // most 48. False if nothing may be sent to this child now. Never calls back into Media.
  virtual bool stamp(MemberId child, Message& message) = 0;
};

// How many children this peer's uplink carries at the call's present bitrate, up to max_children.
struct Room {
  uint32_t comfortable = 0;  // with spare for heavy loss repair and for speaking
  uint32_t most = 0;         // with video at all; above this the tree sheds children
  uint32_t audio_only = 0;   // counting further children that get no video
};

// Moves packets from speakers to the host and down the edges that the tree opens.
class Media {
 public:
  Media(Context& context, Transport& transport, const ControlLog& log, FeedGate& gate);

  // Channel::kMedia: feedback from children, and speakers' packets on their way to the host.
  void on_message(const Contact& from, Reader& body);
  // The rest of a feed datagram that the tree has admitted.
  void on_feed(const Contact& parent, Reader& body);
  // ControlLog::revision() rose.
  void on_log_changed();
  void on_timer();
  Time deadline() const;

  void publish(const MediaPacket& packet);
  void request_keyframe(MemberId speaker);

  // Where this peer is in each stream, for a candidate to replay from.
  void write_cursors(Writer& out) const;
  // Repairs are asked of this parent from now on, holes left by the last one included.
  void set_parent(MemberId parent);
  // Sends a first datagram at once, then replays. Replaces any feed that the child had.
  void open_feed(MemberId child, ByteView cursors);
  void set_feed_video(MemberId child, bool video);
  void close_feed(MemberId child);

  // The member that may be about to host, or kNobody. A speaker sends to it as well as to the host.
  void expect_host(MemberId member);

  Room room() const;
  // False while this peer's own downlink cannot carry video. Its parent learns that from feedback.
  bool receives_video() const;
};

}  // namespace lanternhall
