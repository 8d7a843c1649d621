#pragma once

#include <algorithm>
#include <array>
#include <span>
#include <string_view>

#include "core/base/time.h"
#include "core/base/wire.h"

namespace lanternhall::control {

// A few values, held in place so that heartbeats allocate nothing.
template <class T, size_t kCapacity>
class ShortList {
 public:
  void push_back(const T& item) {
    LANTERNHALL_REQUIRE(size_ < kCapacity);
    items_[size_++] = item;
  }
  size_t size() const { return size_; }
  bool empty() const { return size_ == 0; }
  T* begin() { return items_.data(); }
  T* end() { return items_.data() + size_; }
  const T* begin() const { return items_.data(); }
  const T* end() const { return items_.data() + size_; }
  const T& operator[](size_t index) const { return items_[index]; }
  bool contains(const T& item) const { return std::find(begin(), end(), item) != end(); }

  friend bool operator==(const ShortList& a, const ShortList& b) {
    return std::equal(a.begin(), a.end(), b.begin(), b.end());
  }

 private:
  std::array<T, kCapacity> items_{};
  size_t size_ = 0;
};

// A struct lists its fields once, in `static void fields(auto& self, auto& codec)`, for both ways.
class Encoder {
 public:
  explicit Encoder(Writer& out) : out_(out) {}
  void operator()(const auto&... values) { (put(values), ...); }

 private:
  void put(bool value) { out_.flag(value); }
  void put(uint64_t value) { out_.varint(value); }
  void put(Duration value) { out_.varint(std::max(value, Duration{}).count()); }
  void put(std::string_view value) { out_.text(value); }
  void put(ByteView value) { out_.blob(value); }
  template <size_t kSize>
  void put(const std::array<uint8_t, kSize>& value) {
    out_.fixed(value);
  }
  template <class T, size_t kCapacity>
  void put(const ShortList<T, kCapacity>& list) {
    out_.varint(list.size());
    for (const T& item : list) put(item);
  }
  template <class T>
  void put(const Added<T>& field) {
    if (field.worth_sending()) put(field.value);
  }
  template <class T>
  void put(const T& value) {
    if constexpr (std::is_enum_v<T>) {
      out_.fixed(value);
    } else {
      T::fields(value, *this);
    }
  }

  Writer& out_;
};

// Views in what it reads point into the reader's bytes.
class Decoder {
 public:
  explicit Decoder(Reader& in) : in_(in) {}
  void operator()(auto&... values) { (get(values), ...); }

 private:
  // Leaves room to add any two numbers from the wire, or one to a clock reading.
  static constexpr uint64_t kLargestNumber = uint64_t{1} << 56;

  void get(bool& value) { value = in_.flag(); }
  void get(uint64_t& value) { value = in_.varint_up_to(kLargestNumber); }
  void get(Duration& value) { value = Duration(in_.varint_up_to(kLargestNumber)); }
  void get(std::string_view& value) { value = in_.text(); }
  void get(ByteView& value) { value = in_.blob(); }
  template <size_t kSize>
  void get(std::array<uint8_t, kSize>& value) {
    value = in_.fixed<std::array<uint8_t, kSize>>();
  }
  template <class T, size_t kCapacity>
  void get(ShortList<T, kCapacity>& list) {
    for (uint64_t left = in_.varint_up_to(kCapacity); left > 0; --left) {
      T item{};
      get(item);
      list.push_back(item);
    }
  }
  template <class T>
  void get(Added<T>& field) {
    if (in_.remaining() > 0) get(field.value);
  }
  template <class T>
  void get(T& value) {
    if constexpr (std::is_enum_v<T>) {
      value = in_.fixed<T>();
    } else {
      T::fields(value, *this);
    }
  }

  Reader& in_;
};

template <class T>
T read(Reader& in) {
  T value{};
  Decoder{in}(value);
  return value;
}

}  // namespace lanternhall::control
