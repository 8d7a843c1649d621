#pragma once

#include <cstdint>
#include <optional>

namespace lanternhall::keeper {

// A server's promise to one partner that it confirms nothing together with the third. The partner
// catches up with it and then holds the pledge on disk, and so can vouch for its later runs.
class Pledge {
 public:
  // Each change has the next number, so that late datagrams undo nothing. A run begins at 0, which
  // leaves an earlier run's pledge as it is.
  using Number = uint64_t;
  static bool gives(Number number) { return number % 2 == 1; }
  static bool withdraws(Number number) { return number > 0 && !gives(number); }

  Number number() const { return number_; }
  bool is_given() const { return gives(number_); }
  bool is_held() const { return held_ == number_; }
  // The partner may hold it.
  bool binds() const { return binds_; }

  void give() {
    if (!is_given()) ++number_;
    binds_ = true;
  }
  void withdraw() {
    if (!withdraws(number_)) number_ += is_given() ? 1 : 2;
  }
  // It is known in another way that the partner holds none.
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
