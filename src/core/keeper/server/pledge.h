#pragma once

#include <cstdint>
#include <optional>

#include "core/base/time.h"

namespace lanternhall::keeper {

// A server's promise to one partner that it will confirm nothing together with the third server.
// The partner catches up with it and then stores the pledge. From then on, the partner has
// everything that this server has confirmed, and so can attest that to this server's later runs.
class Pledge {
 public:
  // The holder attests for only so long after it last heard the pledge, and a server that may have
  // given one takes no other machine in the holder's place until a little later. So a machine that
  // has been left can never attest to an old disk.
  static constexpr Duration kLease = 10min;
  static constexpr Duration kSurelyEnded = kLease + 1min;

  // Each change has the next number, so that late datagrams undo nothing. A run begins at 0, which
  // leaves an earlier run's pledge as it is.
  using Number = uint64_t;
  static bool gives(Number number) { return number % 2 == 1; }
  static bool withdraws(Number number) { return number > 0 && !gives(number); }

  Number number() const { return number_; }
  bool is_given() const { return gives(number_); }
  bool is_held() const { return held_ == number_; }
  // The partner may be holding the pledge, so this server must keep it.
  bool binds() const { return binds_; }

  void give() {
    if (!is_given()) ++number_;
    binds_ = true;
  }
  void withdraw() {
    if (!withdraws(number_)) number_ += is_given() ? 1 : 2;
  }
  // Ends the pledge at once, because it is known in some other way that the partner holds none.
  void annul() {
    withdraw();
    binds_ = false;
  }
  void on_answer(Number heard, bool is_held) {
    if (heard != number_) return;
    held_ = is_held ? std::optional(heard) : std::nullopt;
    if (number_ == 0 || (!is_given() && !is_held)) binds_ = is_held;
  }

 private:
  Number number_ = 0;
  std::optional<Number> held_;
  bool binds_ = true;
};

}  // namespace lanternhall::keeper
