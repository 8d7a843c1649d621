#pragma once

#include <algorithm>
#include <array>
#include <cstdint>

namespace lanternhall {

// Remembers which recent numbers have arrived, in a ring of bits as in RFC 6479.
class ReplayWindow {
 public:
  // A number this far behind the newest is still told apart from a replay.
  static constexpr uint64_t kReach = 960;

  bool is_fresh(uint64_t number) const {
    if (number >= next_) return true;
    return next_ - number <= kReach && (words_[word_of(number)] & bit_of(number)) == 0;
  }

  void record(uint64_t number) {
    if (number >= next_) {
      const uint64_t first = (next_ + kBits - 1) / kBits;
      const uint64_t end = std::min(number / kBits + 1, first + kWords);
      for (uint64_t word = first; word < end; ++word) words_[word % kWords] = 0;
      next_ = number + 1;
    }
    words_[word_of(number)] |= bit_of(number);
  }

  // From now on only numbers above the newest are fresh.
  void close_past() {
    words_.fill(~uint64_t{0});
    words_[word_of(next_)] = next_ % kBits == 0 ? ~uint64_t{0} : bit_of(next_) - 1;
  }

  // One more than the newest number.
  uint64_t next() const { return next_; }

 private:
  static constexpr uint64_t kBits = 64;
  static constexpr uint64_t kWords = kReach / kBits + 1;

  static uint64_t word_of(uint64_t number) { return number / kBits % kWords; }
  static uint64_t bit_of(uint64_t number) { return uint64_t{1} << number % kBits; }

  uint64_t next_ = 0;
  std::array<uint64_t, kWords> words_{};
};

}  // namespace lanternhall
