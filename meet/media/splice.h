#pragma once

#include <chrono>
#include <cstdint>
#include <optional>
#include <span>

namespace meet {

// Makes one stream, as the page's SDP promised it, out of senders that come, go and restart.
class Splice {
 public:
  using Time = std::chrono::steady_clock::time_point;

  // False if the packet is not RTP, or is a straggler of a sender that has been replaced.
  bool rewrite(std::span<uint8_t> packet, uint32_t ssrc, uint8_t payload_type, uint32_t clock_hz,
               Time now);

 private:
  std::optional<uint32_t> source_;
  uint16_t sequence_shift_ = 0;
  uint32_t timestamp_shift_ = 0;
  uint16_t newest_sequence_ = 0;  // these two as the page saw them
  uint32_t newest_timestamp_ = 0;
  Time newest_at_;
};

}  // namespace meet
