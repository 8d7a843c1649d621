#include "endpoint/audio/g722.h"

#include <algorithm>

namespace lanternhall::endpoint {
namespace {

// The standard's tables, by code: the low band's levels in six bits and in four, the high band's,
// and what each code adds to the logarithm of the step.
constexpr std::array<int, 64> kLowLevels{
    -136,   -136,   -136,  -136,  -24808, -21904, -19008, -16704, -14984, -13512, -12280,
    -11192, -10232, -9360, -8576, -7856,  -7192,  -6576,  -6000,  -5456,  -4944,  -4464,
    -4008,  -3576,  -3168, -2776, -2400,  -2032,  -1688,  -1360,  -1040,  -728,   24808,
    21904,  19008,  16704, 14984, 13512,  12280,  11192,  10232,  9360,   8576,   7856,
    7192,   6576,   6000,  5456,  4944,   4464,   4008,   3576,   3168,   2776,   2400,
    2032,   1688,   1360,  1040,  728,    432,    136,    -432,   -136};
constexpr std::array<int, 16> kCoarseLevels{0,     -20456, -12896, -8968, -6288, -4240,
                                            -2584, -1200,  20456,  12896, 8968,  6288,
                                            4240,  2584,   1200,   0};
constexpr std::array<int, 16> kLowChanges{-60,  3042, 1198, 538, 334, 172, 58,  -30,
                                          3042, 1198, 538,  334, 172, 58,  -30, -60};
constexpr std::array<int, 4> kHighLevels{-7408, -1616, 7408, 1616};
constexpr std::array<int, 4> kHighChanges{798, -214, 798, -214};
constexpr std::array<int, 32> kPowersOfTwo{
    2048, 2093, 2139, 2186, 2233, 2282, 2332, 2383, 2435, 2489, 2543, 2599, 2656, 2714, 2774, 2834,
    2896, 2960, 3025, 3091, 3158, 3228, 3298, 3371, 3444, 3520, 3597, 3676, 3756, 3838, 3922, 4008};
constexpr std::array<int, 12> kTaps{3, -11, 12, 32, -210, 951, 3876, -805, 362, -156, 53, -11};

int saturated(int value) { return std::clamp<int>(value, INT16_MIN, INT16_MAX); }
int agreement(int a, int b) { return (a < 0) == (b < 0) ? 1 : -1; }

template <size_t Size>
void push_front(std::array<int, Size>& history, int latest) {
  std::shift_right(history.begin(), history.end(), 1);
  history[0] = latest;
}

}  // namespace

void G722Decoder::Band::adapt_step(int change, int most, int exponent) {
  log_step = std::clamp((log_step * 127 >> 7) + change, 0, most);
  step = (kPowersOfTwo[log_step >> 6 & 31] << (log_step >> 11) >> exponent) * 4;
}

void G722Decoder::Band::predict(int difference) {
  const int partial = saturated(zeros_estimate + difference);
  const int with_last = agreement(partial, partial_signals[0]);
  const int pull = saturated(-with_last * saturated(poles[0] * 4)) >> 7;
  poles[1] = std::clamp(pull + 128 * agreement(partial, partial_signals[1]) + (poles[1] * 127 >> 7),
                        -12288, 12288);
  const int limit = 15360 - poles[1];
  poles[0] = std::clamp(192 * with_last + (poles[0] * 255 >> 8), -limit, limit);
  const int gain = difference == 0 ? 0 : 128;
  for (size_t i = 0; i < zeros.size(); ++i) {
    zeros[i] = saturated(gain * agreement(difference, differences[i]) + (zeros[i] * 255 >> 8));
  }

  push_front(differences, difference);
  push_front(partial_signals, partial);
  push_front(signals, saturated(estimate + difference));
  const auto weighed = [](const auto& weights, const auto& history) {
    int sum = 0;
    for (size_t i = 0; i < weights.size(); ++i) sum += weights[i] * saturated(2 * history[i]) >> 15;
    return saturated(sum);
  };
  zeros_estimate = weighed(zeros, differences);
  estimate = saturated(weighed(poles, signals) + zeros_estimate);
}

std::array<int16_t, 2> G722Decoder::decode(uint8_t code) {
  const auto limited = [](int signal) { return std::clamp(signal, -16384, 16383); };
  const int low_code = code & 0x3f;
  const int low = limited(low_.estimate + (low_.step * kLowLevels[low_code] >> 15));
  low_.predict(low_.step * kCoarseLevels[low_code >> 2] >> 15);
  low_.adapt_step(kLowChanges[low_code >> 2], 18432, 8);

  const int high_code = code >> 6;
  const int difference = high_.step * kHighLevels[high_code] >> 15;
  const int high = limited(high_.estimate + difference);
  high_.predict(difference);
  high_.adapt_step(kHighChanges[high_code], 22528, 10);

  push_front(filter_, low + high);
  push_front(filter_, low - high);
  int first = 0;
  int second = 0;
  for (size_t i = 0; i < kTaps.size(); ++i) {
    first += filter_[2 * i] * kTaps[i];
    second += filter_[2 * i + 1] * kTaps[kTaps.size() - 1 - i];
  }
  return {static_cast<int16_t>(saturated(first >> 11)),
          static_cast<int16_t>(saturated(second >> 11))};
}

}  // namespace lanternhall::endpoint
