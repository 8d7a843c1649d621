#pragma once

#include <optional>
#include <vector>

#include "core/boundary/media_packet.h"
#include "rtp/codec_detector.h"

namespace lanternhall::rtp {

struct Stream {
  uint32_t ssrc = 0;
  uint8_t payload_type = 0;
  Codec codec = Codec::kUnknown;
  std::optional<uint32_t> profile_and_level;  // H.264's
  friend bool operator==(const Stream&, const Stream&) = default;
};

// Follows what arrives on one port, which may be several SSRCs: retransmissions, a second encoder,
// or a restarted one. One of them at a time is the main stream, which is the one to play.
class Inspector {
 public:
  struct Finding {
    Stream stream;
    bool main = false;
    bool keyframe = false;      // this packet shows it, or an earlier one of its frame did
    bool awaits_slice = false;  // only parameter sets suggest that, and the next slice will tell
    bool undecided = false;     // too few packets have come to tell the codec
    bool ends_frame = false;
    bool markers_end_frames = true;
    bool refreshes_gradually = false;
  };

  static constexpr Duration kLongestSliceWait = 1s;

  explicit Inspector(MediaKind kind) : kind_(kind) {}

  Finding inspect(Time now, const Packet& packet);

  // The successor is the newest stream that began after the main one, and is sent beside it.
  std::optional<Time> successor_began() const;
  // A screen may stand still before a further packet settles which stream stays. If the successor
  // was heard last, it does, at this time.
  Time successor_due() const;
  // False if there is none.
  bool let_successor_take_over();
  // That stream has ended, so it succeeds none.
  void note_end(uint32_t ssrc);

  std::optional<uint32_t> main_ssrc() const { return main_; }
  // Those that an encoder would answer for: the main one, and any other with a known codec.
  std::vector<uint32_t> ssrcs() const;

 private:
  struct Source {
    uint32_t ssrc = 0;
    uint8_t payload_type = 0;
    CodecDetector detector;
    std::optional<uint32_t> keyframe_timestamp;
    Time parameters_came = kLongAgo;  // and no slice since
    Time began;
    Time heard;
    bool ended = false;
    // Since the main stream was last heard.
    Time alone_since;
    size_t packets_alone = 0;
    bool overlapped = false;  // it has been sent beside the main stream

    bool playable() const;
    void see(Time now, const Packet& packet);
  };

  Source& source_of(Time now, const Packet& packet);
  const Source* successor() const;
  bool is_current(const Source& source) const;
  void make_main(uint32_t ssrc);
  void note_main_heard(Time time);
  bool takes_over(Time now, const Source& rival) const;

  MediaKind kind_;
  std::vector<Source> sources_;
  std::optional<uint32_t> main_;
  Time main_heard_;
};

}  // namespace lanternhall::rtp
