#pragma once

#include <array>
#include <cstddef>
#include <cstdint>

namespace lanternhall::endpoint {

// ITU-T G.722 at 64 kbit/s: two bands of adaptive differential PCM, and a filter that joins them.
class G722Decoder {
 public:
  static constexpr uint32_t kHz = 16'000;

  std::array<int16_t, 2> decode(uint8_t code);

 private:
  // A quantiser's step, and a predictor of two poles and six zeros.
  struct Band {
    int step = 0;
    int log_step = 0;
    int estimate = 0;
    int zeros_estimate = 0;
    std::array<int, 2> poles{};
    std::array<int, 6> zeros{};
    // The latest first.
    std::array<int, 6> differences{};
    std::array<int, 2> partial_signals{};
    std::array<int, 2> signals{};

    void adapt_step(int change, int most, int exponent);
    void predict(int difference);
  };

  Band low_{.step = 32};
  Band high_{.step = 8};
  std::array<int, 24> filter_{};
};

}  // namespace lanternhall::endpoint
