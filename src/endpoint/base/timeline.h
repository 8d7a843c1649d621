#pragma once

#include <cstdint>
#include <optional>
#include <utility>

namespace lanternhall::endpoint {

// Takes the wrap out of one stream's RTP timestamps. The first is 0.
class Timeline {
 public:
  // Each tick counts `scale` times.
  int64_t place(uint32_t timestamp, int64_t scale = 1) {
    const uint32_t last = std::exchange(last_, timestamp).value_or(timestamp);
    return position_ += scale * static_cast<int32_t>(timestamp - last);
  }

 private:
  std::optional<uint32_t> last_;
  int64_t position_ = 0;
};

}  // namespace lanternhall::endpoint
