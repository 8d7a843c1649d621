#include "rtp/pacer.h"

namespace lanternhall::rtp {

Time Pacer::release(Time now, const std::function<void(ByteView)>& play) {
  constexpr int kPacketsPerWaking = 8;
  const int64_t earned = (now - counted_until_) / kBetweenPackets;
  counted_until_ += earned * kBetweenPackets;
  allowed_ = std::min(allowed_ + earned, kBurst);
  for (; allowed_ > 0 && !waiting_.empty(); --allowed_) {
    play(waiting_.front());
    waiting_.pop_front();
  }
  return waiting_.empty() ? kNever : now + kPacketsPerWaking * kBetweenPackets;
}

}  // namespace lanternhall::rtp
