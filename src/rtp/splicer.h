#pragma once

#include <vector>

#include "core/base/time.h"
#include "rtp/inspector.h"

namespace lanternhall::rtp {

// Joins the runs of a restarting encoder into one stream, as a player needs: each run may draw a
// new SSRC, sequence number or timestamp, and ffmpeg drops every packet that then seems to be old.
// The first run passes unchanged, and later ones continue its header fields. DTMF is left out.
class Splicer {
 public:
  explicit Splicer(MediaKind kind) : kind_(kind) {}

  // The datagram to play, valid until the next call. Empty if it is not RTP or is DTMF, or if the
  // player would take it for what it is not. `source` is what the Inspector found of it.
  ByteView splice(Time now, ByteView datagram, const Stream& source);

  // What the player sees.
  std::optional<Stream> stream() const;

 private:
  bool continues_run(Time now, const Packet& packet) const;
  void begin_run(Time now, const Packet& first);
  void follow_codec(const Packet& packet, const Stream& source);
  void leave_out(const Packet& packet);
  uint16_t renumbered(const Packet& packet) const;
  int lead_of(const Packet& packet) const;
  uint32_t hz() const { return clock_hz(stream_.codec, kind_ == MediaKind::kVideo); }

  MediaKind kind_;
  Stream stream_;  // its codec is the last that was known
  bool codec_known_ = false;
  std::optional<uint32_t> ssrc_;  // this and the next are the current run's
  uint8_t payload_type_ = 0;
  std::optional<uint16_t> seam_;  // the previous run's last number, while a late packet may take it
  uint16_t sequence_shift_ = 0;
  std::vector<uint16_t> left_out_;  // recent sequence numbers, whose places the shift has closed
  uint32_t timestamp_shift_ = 0;
  uint16_t newest_sequence_ = 0;  // this and the next are after the shift
  uint32_t newest_timestamp_ = 0;
  Time newest_at_;
  Bytes rewritten_;
};

}  // namespace lanternhall::rtp
