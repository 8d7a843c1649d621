#pragma once

#include "core/base/ids.h"
#include "core/base/time.h"
#include "core/base/wire.h"

namespace lanternhall {

// Fits ffmpeg's and GStreamer's default RTP sizes. Up to 1,100 bytes stay within 1,280 on the wire.
inline constexpr size_t kMaxPayloadBytes = 1500;
// The sizes in which a camera may be sent. A screen has one.
inline constexpr size_t kMaxLayers = 3;
// The most of a screen, from its last keyframe on, that is kept for those who lack its picture.
inline constexpr size_t kMaxSlideBytes = size_t{512} * 1024;
inline constexpr size_t kMaxSlidePackets = 4096;

enum class MediaKind : uint8_t { kAudio, kVideo };
enum class VideoTrack : uint8_t { kCamera, kScreen };

// An opaque payload, with the little that relays need to know about it.
//
// Audio and plain video are delivered as they arrive: each packet once, in any order, whatever
// `keyframe` and `ends_frame` say. Layered video is delivered as one stream for each speaker and
// track: whole frames, in order, and only those that decode. It begins, changes size and recovers
// from a loss at a keyframe, and leaves out droppable frames when it must. So whoever plays it
// only has to number the packets and frames afresh.
struct MediaPacket {
  MediaKind kind = MediaKind::kAudio;
  bool keyframe = false;      // belongs to a keyframe
  bool ends_frame = true;     // last packet of its frame
  uint8_t audio_level = 127;  // RFC 6464: 0 is loudest, 126 is silent, 127 is unknown
  ByteView payload;

  VideoTrack track = VideoTrack::kCamera;
  bool layered = false;    // the camera has several sizes, or labels its temporal layers
  uint8_t layer = 0;       // which size, smallest first. Layered only, as are the next two
  bool droppable = false;  // of the top temporal layer: only other droppable frames may need it
  bool sync = false;       // a droppable frame that needs no earlier droppable one
  // Publishing only, and with no payload: frames of this size are being lost before they reach the
  // peer, so its encoder should make a keyframe.
  bool damaged = false;
  // Delivery only: a packet of a still screen that this listener lacked, however long ago.
  bool repeat = false;
  // Publishing only: the time that a packet of audio stands for, with any silence left out before
  // it.
  Duration sound_length = 20ms;
  // Publishing only: when it reached this machine, if it may have waited since.
  Time taken = kNever;
};

}  // namespace lanternhall
