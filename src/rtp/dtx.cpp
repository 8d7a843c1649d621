#include "rtp/dtx.h"

#include <utility>

namespace lanternhall::rtp {
namespace {

constexpr uint32_t kOpusHz = 48'000;
// Longer than the pauses of someone who has the floor.
constexpr Duration kAtRestAfter = 3s;
constexpr Duration kIntervalAtRest = 400ms;  // as libopus has it

}  // namespace

bool Dtx::keeps(const Packet& packet, uint8_t level, bool may_be_louder) {
  if (std::exchange(ssrc_, packet.ssrc) != packet.ssrc) {
    left_out_ = 0;
    quiet_for_ = {};
  }
  const Duration length =
      std::clamp(time_from(std::exchange(timestamp_, packet.timestamp), packet.timestamp, kOpusHz),
                 Duration{}, kIntervalAtRest);
  const uint8_t judged = floor_.judge(level, length);
  // A faint talker still stands out from its own floor.
  const bool quiet = !may_be_louder && !media::audible(judged) && (judged & media::kAtFloor) != 0;
  // Only an unbroken run can close up, or a packet that is late would take another's number.
  const bool in_order = steps_from(std::exchange(newest_, packet.sequence), packet.sequence) == 1;
  quiet_for_ = quiet && in_order ? quiet_for_ + length : Duration{};
  unsent_for_ += length;
  if (quiet_for_ > kAtRestAfter && unsent_for_ < kIntervalAtRest) {
    ++left_out_;
    return false;
  }
  unsent_for_ = {};
  return true;
}

ByteView Dtx::renumber(Packet packet, ByteView datagram) {
  if (left_out_ == 0 || packet.ssrc != ssrc_) return datagram;
  packet.sequence -= left_out_;
  renumbered_.assign(datagram.begin(), datagram.end());
  rewrite_header(renumbered_, packet);
  return renumbered_;
}

}  // namespace lanternhall::rtp
