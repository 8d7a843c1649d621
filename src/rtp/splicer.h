#pragma once

#include <deque>
#include <vector>

#include "core/base/time.h"
#include "rtp/inspector.h"
#include "rtp/rtcp.h"
#include "rtp/sound_clock.h"
#include "rtp/vp8.h"

namespace lanternhall::rtp {

// Joins runs of RTP into the one stream that a player needs. A run is one life of an encoder, one
// size of a camera, or one holder of a place, and has its own SSRC, numbers and timestamps. The
// first passes unchanged. Later ones continue its header fields and VP8's counters.
//
// Each call returns the datagram to play, valid until the next. It is empty if the datagram is not
// RTP, or is not what the player has been told of, such as DTMF or comfort noise.
class Splicer {
 public:
  static constexpr Duration kLongestRepair = 400ms;
  // Nothing comes this much sooner than what went before, unless that was late.
  static constexpr Duration kLongestSlip = 1s;

  explicit Splicer(MediaKind kind) : kind_(kind) {}

  // For packets as they arrive: a gap in their numbers stays, for a repair to fill. `source` is
  // what the Inspector found.
  ByteView splice(Time now, ByteView datagram, const Stream& source);
  // For frames that come whole and in order, so that whatever is missing was left out on purpose.
  ByteView append(Time now, ByteView datagram, const Stream& source, bool opens_keyframe,
                  std::optional<WallTime> captured);
  bool continues_run(Time now, const Packet& packet) const;
  // True for video that would begin a run in the middle. The run's first packets can be played
  // only if they are given first, so this one should wait for them, up to kLongestRepair.
  bool lacks_beginning(Time now, const Packet& packet, Codec codec) const;
  // For each packet of the main stream. Sound that comes seconds behind the clock is either from
  // an encoder whose clock stood still, or a backlog, and only its pace tells. True while it should
  // wait for that.
  bool awaits_pace(Time now, const Packet& packet);
  // For a packet that is not to be played, and that the player is not to wait for.
  void leave_out(const Packet& packet);
  // The next packet begins a run, even if its header suggests otherwise.
  void cut() { cut_ = true; }

  uint64_t runs_ended() const { return runs_ended_; }
  // What the player sees.
  std::optional<Stream> stream() const;

 private:
  struct Numbers {
    uint16_t sequence = 0;
    uint32_t timestamp = 0;
    Vp8Counts vp8;
  };

  struct Played {
    uint16_t sequence = 0;
    uint32_t timestamp = 0;
  };

  void begin_stream(const Packet& first);
  bool fills_hole(const Packet& packet) const;
  bool may_be_late(const Packet& packet) const;
  bool clock_leapt(Time now, const Packet& packet) const;
  bool keeps_time(Time now, const Packet& packet) const;
  void begin_run(Time now, const Packet& first, std::optional<WallTime> captured);
  void continue_vp8(const Vp8Descriptor& first, int step);
  void return_to_clock(const Packet& packet);
  ByteView rewrite(Time now, ByteView datagram, const Packet& packet, const Stream& source,
                   std::optional<WallTime> captured);
  void rewrite_vp8(std::span<uint8_t> payload, bool newest);
  void follow_codec(const Packet& packet, const Stream& source);
  uint16_t renumbered(const Packet& packet) const;
  int lead_of(const Packet& packet) const;
  Duration time_ahead(const Packet& packet) const;
  uint32_t hz() const { return clock_hz(stream_.codec, kind_ == MediaKind::kVideo); }

  MediaKind kind_;
  Stream stream_;  // its codec is the last that was known
  bool codec_known_ = false;
  std::optional<uint32_t> ssrc_;  // this and the next are the current run's
  uint8_t payload_type_ = 0;
  bool cut_ = false;
  uint64_t runs_ended_ = 0;
  std::optional<uint16_t> seam_;  // the previous run's last number, while a late packet may take it
  std::vector<uint16_t> left_out_;  // recent sequence numbers, whose places the shift has closed
  std::deque<Played> played_;       // of this run, as far back as a packet may be late
  Numbers shift_;
  Numbers newest_;  // after the shift
  bool played_vp8_ = false;
  bool vp8_continued_ = true;  // in this run
  Time newest_at_;
  SoundClock sound_;  // has the last word on the timestamps of sound
  std::optional<WallTime> newest_captured_;
  Duration ahead_of_clock_{};  // since a run began with a picture older than the last one played
  Bytes rewritten_;
};

// Whether a packet that has waited is about to come again, in a replay that `packet` is part of.
bool is_replayed(const Packet& waiting, const Packet& packet);

}  // namespace lanternhall::rtp
