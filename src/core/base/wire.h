#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>
#include <cstring>
#include <span>
#include <string_view>
#include <type_traits>
#include <vector>

#include "core/base/require.h"

namespace lanternhall {

using Bytes = std::vector<uint8_t>;
using ByteView = std::span<const uint8_t>;

static_assert(std::endian::native == std::endian::little, "fixed-width fields are little-endian");

// Integers, enums and arrays of bytes: types whose memory is their encoding.
template <class T>
concept FixedWidth = std::has_unique_object_representations_v<T> && !std::is_same_v<T, bool>;

// Appends fields to a buffer that it does not own. Overflow is our own bug, and aborts.
class Writer {
 public:
  explicit Writer(std::span<uint8_t> buffer) : buffer_(buffer) {}

  template <FixedWidth T>
  void fixed(const T& value) {
    std::memcpy(extend(sizeof value).data(), &value, sizeof value);
  }
  void flag(bool value) { fixed(static_cast<uint8_t>(value)); }
  void varint(uint64_t value) {
    for (; value >= 0x80; value >>= 7) fixed(static_cast<uint8_t>(value | 0x80));
    fixed(static_cast<uint8_t>(value));
  }
  void raw(ByteView bytes) {
    if (!bytes.empty()) std::memcpy(extend(bytes.size()).data(), bytes.data(), bytes.size());
  }
  void blob(ByteView bytes) {
    varint(bytes.size());
    raw(bytes);
  }
  void text(std::string_view text) {
    blob({reinterpret_cast<const uint8_t*>(text.data()), text.size()});
  }
  // Claims the next bytes for the caller to fill.
  std::span<uint8_t> extend(size_t count) {
    LANTERNHALL_REQUIRE(count <= room());
    size_ += count;
    return buffer_.subspan(size_ - count, count);
  }
  // Turns all that was written from `start` on into a blob, by putting its length before it.
  void close_blob(size_t start) {
    const size_t length = size_ - start;
    varint(length);
    std::rotate(buffer_.data() + start, buffer_.data() + start + length, buffer_.data() + size_);
  }

  size_t size() const { return size_; }
  size_t room() const { return buffer_.size() - size_; }
  ByteView written() const { return buffer_.first(size_); }

 private:
  std::span<uint8_t> buffer_;
  size_t size_ = 0;
};

// Takes fields from untrusted bytes. After any failure reads give zeros, so check ok() once, last.
class Reader {
 public:
  explicit Reader(ByteView bytes) : rest_(bytes) {}

  template <FixedWidth T>
  T fixed() {
    T value{};
    const ByteView bytes = raw(sizeof value);
    if (!bytes.empty()) std::memcpy(&value, bytes.data(), sizeof value);
    return value;
  }
  bool flag() { return fixed<uint8_t>() != 0; }
  uint64_t varint() {
    uint64_t value = 0;
    for (int shift = 0; shift < 64; shift += 7) {
      const auto byte = fixed<uint8_t>();
      value |= static_cast<uint64_t>(byte & 0x7f) << shift;
      if (byte < 0x80) return value;
    }
    fail();
    return 0;
  }
  uint64_t varint_up_to(uint64_t limit) {
    const uint64_t value = varint();
    if (value <= limit) return value;
    fail();
    return 0;
  }
  ByteView raw(uint64_t count) {
    if (count > rest_.size()) {
      fail();
      return {};
    }
    const ByteView bytes = rest_.first(count);
    rest_ = rest_.subspan(count);
    return bytes;
  }
  ByteView blob() { return raw(varint()); }
  std::string_view text() {
    const ByteView bytes = blob();
    return {reinterpret_cast<const char*>(bytes.data()), bytes.size()};
  }
  ByteView rest() { return raw(rest_.size()); }

  void fail() {
    ok_ = false;
    rest_ = {};
  }
  bool ok() const { return ok_; }
  size_t remaining() const { return rest_.size(); }

 private:
  ByteView rest_;
  bool ok_ = true;
};

}  // namespace lanternhall
