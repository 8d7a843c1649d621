#pragma once

#include <array>

#include "core/base/time.h"
#include "core/boundary/media_packet.h"

namespace lanternhall::media {

// A packet older than this, counted from its capture, misses its turn to be played.
inline constexpr Duration kPlayable = 400ms;
// Players wait this much beyond a speaker's usual delay, so audio that is later leaves a hole.
inline constexpr Duration kPlayoutBuffer = 200ms;
// A late packet may still save the whole call a keyframe, so an idle uplink sends packets up to
// this age.
inline constexpr Duration kDecodable = 900ms;
// Payloads outlast every resend, and every parity that needs them.
inline constexpr Duration kKept = 1s;
// Listeners at the end of a very long path should play late rather than not at all. So a stream's
// quickest packets count as at most kLongestTrip old when they arrive, and one hop counts as at
// most kLongestHop.
inline constexpr Duration kLongestTrip = 250ms;
inline constexpr Duration kLongestHop = 100ms;

// A packet is stored as the symbol that parity protects: its size, its mark, then its payload.
inline constexpr size_t kSymbolHeaderBytes = 5;
inline constexpr size_t kMaxSymbolBytes = kSymbolHeaderBytes + kMaxPayloadBytes;

// Counts a stream's packets from 0. No term or generation changes it.
using Number = uint64_t;

// Each size of a track travels in two lanes: a base that decodes alone, and the frames that can be
// dropped. A lane has its own numbers, so leaving one out leaves no holes in another.
using Lane = uint8_t;
inline constexpr Lane kLanes = 2 * kMaxLayers;
constexpr Lane base_lane(size_t size) { return static_cast<Lane>(2 * size); }
constexpr size_t size_of(Lane lane) { return lane / 2; }
constexpr bool is_droppable(Lane lane) { return lane % 2 == 1; }

// The audio, or one lane of the video, of one run of one member.
struct StreamName {
  MemberId speaker = kNobody;
  uint32_t run = 0;
  MediaKind kind = MediaKind::kAudio;
  VideoTrack track = VideoTrack::kCamera;
  Lane lane = 0;
  friend bool operator==(const StreamName&, const StreamName&) = default;
};

// A name's kind, track and lane on the wire.
inline constexpr int kStreamTagBits = 5;
constexpr uint8_t stream_tag(const StreamName& stream) {
  return static_cast<uint8_t>(stream.lane << 2 | static_cast<int>(stream.track) << 1 |
                              static_cast<int>(stream.kind));
}
// False if there is no such stream. Higher bits are ignored.
constexpr bool apply_stream_tag(uint8_t tag, StreamName& stream) {
  tag &= (1 << kStreamTagBits) - 1;
  stream.kind = static_cast<MediaKind>(tag & 1);
  stream.track = static_cast<VideoTrack>(tag >> 1 & 1);
  stream.lane = tag >> 2;
  return stream.kind == MediaKind::kVideo ? stream.lane < kLanes : tag == 0;
}

// Speakers cut video into groups, the unit of parity: a frame, or a piece of a large one. An audio
// packet is a group by itself.
inline constexpr uint8_t kMaxGroupSize = 32;

// A packet's place in its group and frame, and its frame's place among the other lane's.
class Mark {
 public:
  Mark() = default;
  constexpr Mark(uint8_t index, bool keyframe, bool starts_frame, bool ends_frame)
      : bits_(index | (keyframe ? kKeyframe : 0) | (starts_frame ? kStartsFrame : 0) |
              (ends_frame ? kEndsFrame : 0)) {}

  uint8_t index() const { return bits_ & (kMaxGroupSize - 1); }
  bool keyframe() const { return (bits_ & kKeyframe) != 0; }
  bool starts_frame() const { return (bits_ & kStartsFrame) != 0; }
  bool starts_keyframe() const { return keyframe() && starts_frame(); }
  bool ends_frame() const { return (bits_ & kEndsFrame) != 0; }
  bool ends_group() const { return ends_frame() || index() == kMaxGroupSize - 1; }

  // Makes it layered. `others` is the number of the next packet in its size's other lane.
  void weave(Number others, bool sync) {
    set_weave(low_bits(others) | kLayered | (sync ? kSync : 0));
  }
  // Its payload has been sent before, under another number, and is only for those who missed that.
  void mark_repeat(bool first, bool last) {
    set_weave(kRepeat | (first ? kStartsRepeat : 0) | (last ? kEndsRepeat : 0));
  }
  bool repeat() const { return (weave_bits() & kRepeat) != 0; }
  bool starts_repeat() const { return repeat() && (weave_bits() & kStartsRepeat) != 0; }
  bool ends_repeat() const { return repeat() && (weave_bits() & kEndsRepeat) != 0; }
  bool layered() const { return (weave_bits() & kLayered) != 0; }
  bool sync() const { return (weave_bits() & kSync) != 0; }
  Number woven() const { return low_bits(weave_bits()); }
  static Number low_bits(Number number) { return number % kWeaveRange; }
  // The number with these low bits that is nearest to `near`.
  static Number unweave(Number low, Number near) {
    return near + low_bits(low - near + kWeaveRange / 2) - kWeaveRange / 2;
  }

 private:
  static constexpr Number kWeaveRange = 0x2000;
  static constexpr Number kRepeat = 0x2000;
  static constexpr Number kSync = 0x4000;
  // A repeat is never layered, so it has these bits to spare.
  static constexpr Number kStartsRepeat = 1;
  static constexpr Number kEndsRepeat = 2;
  static constexpr Number kLayered = 0x8000;
  static constexpr uint8_t kKeyframe = 0x20;
  static constexpr uint8_t kStartsFrame = 0x40;
  static constexpr uint8_t kEndsFrame = 0x80;

  void set_weave(Number bits) {
    weave_ = {static_cast<uint8_t>(bits), static_cast<uint8_t>(bits >> 8)};
  }
  Number weave_bits() const { return weave_[0] | Number{weave_[1]} << 8; }

  uint8_t bits_ = 0;
  std::array<uint8_t, 2> weave_{};
};

inline constexpr Mark kAudioMark(0, false, true, true);

// Levels are in dB below full scale. The last one stands for a sender that gives none.
inline constexpr uint8_t kSilentLevel = 127;
// Set in a level that does not stand out from its sender's noise floor.
inline constexpr uint8_t kAtFloor = 0x80;
// GStreamer 1.22 labels digital silence 59, so the threshold must be louder than that.
inline constexpr uint8_t kFaintest = 54;
inline constexpr uint8_t kAsLoudAsSpeech = 35;

constexpr uint8_t decibels_of(uint8_t level) { return level & ~kAtFloor; }
// Each of these three includes the one before it.
constexpr bool is_voice(uint8_t level) { return level <= kFaintest; }
// A level cannot tell a tone or music from a loud fan. All count, but give way to a voice.
constexpr bool is_talk(uint8_t level) {
  return is_voice(level) || decibels_of(level) <= kAsLoudAsSpeech || level == kSilentLevel;
}
constexpr bool audible(uint8_t level) { return is_talk(level) || decibels_of(level) <= kFaintest; }

struct Packet {
  Number number = 0;
  Time born;  // its capture, on this peer's clock
  Mark mark;
  uint8_t audio_level = kSilentLevel;
  ByteView payload;
};

// A speaker's statement that it has obeyed its mutes up to a position in the log, and that the
// packets of a stream from `first` on were captured after those mutes. A speaker that has never
// been muted sends none.
struct MuteAck {
  uint64_t mutes_obeyed = 0;
  Number first = 0;
};

// How far a packet has come at this peer. Only released packets are delivered or sent down.
enum class Stage : uint8_t {
  kAbsent,
  kHeld,      // this peer's own, or had straight from its speaker
  kReleased,  // admitted from the parent, or originated here
};

}  // namespace lanternhall::media
