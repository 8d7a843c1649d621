#include "meet/media/splice.h"

#include <gst/gst.h>

namespace meet {
namespace {

using namespace std::chrono_literals;

constexpr size_t kHeaderBytes = 12;
// SRTP takes packets up to this late. A larger step, either way, is a new start.
constexpr int kLargestStep = 120;
// A second stream from the same member takes over only once the first has stopped.
constexpr auto kStoppedAfter = 100ms;

}  // namespace

bool Splice::rewrite(std::span<uint8_t> packet, uint32_t ssrc, uint8_t payload_type,
                     uint32_t clock_hz, Time now) {
  if (packet.size() < kHeaderBytes || packet[0] >> 6 != 2) return false;
  const uint16_t sequence = GST_READ_UINT16_BE(&packet[2]);
  const uint32_t timestamp = GST_READ_UINT32_BE(&packet[4]);
  const uint32_t source = GST_READ_UINT32_BE(&packet[8]);
  const auto step = [&] {
    return static_cast<int16_t>(sequence + sequence_shift_ - newest_sequence_);
  };
  if (source != source_ || std::abs(step()) > kLargestStep) {
    const std::chrono::duration<double> pause = source_ ? now - newest_at_ : kStoppedAfter;
    if (pause < kStoppedAfter && (source != source_ || step() < 0)) return false;
    source_ = source;
    sequence_shift_ = newest_sequence_ + 1 - sequence;
    timestamp_shift_ =
        newest_timestamp_ + static_cast<uint64_t>(pause.count() * clock_hz) - timestamp;
  }
  if (step() > 0) {
    newest_sequence_ = sequence + sequence_shift_;
    newest_timestamp_ = timestamp + timestamp_shift_;
    newest_at_ = now;
  }
  packet[1] = (packet[1] & 0x80) | payload_type;
  GST_WRITE_UINT16_BE(&packet[2], static_cast<uint16_t>(sequence + sequence_shift_));
  GST_WRITE_UINT32_BE(&packet[4], timestamp + timestamp_shift_);
  GST_WRITE_UINT32_BE(&packet[8], ssrc);
  return true;
}

}  // namespace meet
