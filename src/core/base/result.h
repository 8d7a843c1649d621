#pragma once

#include <string>
#include <utility>
#include <variant>

namespace lanternhall {

// Why something could not be done, in words for a user.
struct Failure {
  std::string why;
};

// A value, or why there is none. Code that pages run returns this, since they cannot catch.
template <class Value>
class [[nodiscard]] Result {
 public:
  Result(Value value) : content_(std::move(value)) {}
  Result(Failure failure) : content_(std::move(failure)) {}

  explicit operator bool() const { return content_.index() == 0; }
  // These need a value.
  Value& operator*() { return std::get<Value>(content_); }
  const Value& operator*() const { return std::get<Value>(content_); }
  Value* operator->() { return &**this; }
  const Value* operator->() const { return &**this; }
  // Empty if there is a value.
  std::string why() const { return *this ? std::string() : std::get<Failure>(content_).why; }

 private:
  std::variant<Value, Failure> content_;
};

}  // namespace lanternhall
