#pragma once

#include <concepts>
#include <limits>
#include <optional>
#include <variant>

#include "core/base/address.h"
#include "core/base/ids.h"
#include "core/base/short_list.h"
#include "core/base/time.h"
#include "core/base/wire.h"

// The one encoding of messages. A struct lists its fields once, for both directions:
//
//   static void fields(auto& self, auto& codec) { codec(self.term, self.name); }
//
// Stored log entries use it too, so the encoding of a type never changes.
namespace lanternhall {

template <class T, class Codec>
concept HasFields = requires(T& value, Codec& codec) {
  std::remove_const_t<T>::fields(value, codec);
};

class Encoder {
 public:
  explicit Encoder(Writer& out) : out_(out) {}

  void operator()(const auto&... values) { (put(values), ...); }
  // For numbers that use all their bits, such as nonces.
  void fixed(const auto&... values) { (out_.fixed(values), ...); }
  // A number that is at most `ceiling` and usually near it.
  void below(uint64_t value, uint64_t ceiling) { out_.varint(ceiling - value); }
  // Up to eight, in one byte.
  void flags(const std::same_as<bool> auto&... values) {
    unsigned bits = 0;
    unsigned count = 0;
    ((bits |= unsigned{values} << count++), ...);
    out_.fixed(static_cast<uint8_t>(bits));
  }
  // A last field, which needs no length.
  void rest(ByteView bytes) { out_.raw(bytes); }
  // What a well-formed message obeys. Only the reader checks it.
  void require(bool /*holds*/) {}

 private:
  void put(bool value) { out_.flag(value); }
  void put(uint32_t value) { out_.varint(value); }
  void put(uint64_t value) { out_.varint(value); }
  void put(Duration value) { out_.varint(std::max(value, Duration{}).count()); }
  void put(std::string_view value) { out_.text(value); }
  void put(ByteView value) { out_.blob(value); }
  void put(const Address& address) {
    out_.fixed(address.port);
    if (!is_known(address)) return;
    out_.flag(is_ipv4(address));
    out_.raw(ByteView(address.ip).subspan(is_ipv4(address) ? kV4PrefixBytes : 0));
  }
  void put(const Generation& value) { (*this)(value.incarnation, value.counter); }
  template <class T, size_t kCapacity>
  void put(const ShortList<T, kCapacity>& list) {
    out_.varint(list.size());
    for (const T& item : list) put(item);
  }
  template <class T>
  void put(const std::optional<T>& value) {
    out_.flag(value.has_value());
    if (value) put(*value);
  }
  template <class... Kinds>
  void put(const std::variant<Kinds...>& value) {
    out_.fixed(static_cast<uint8_t>(value.index()));
    std::visit([this](const auto& kind) { this->put(kind); }, value);
  }
  template <class T>
  void put(const T& value) {
    if constexpr (HasFields<const T, Encoder>) {
      T::fields(value, *this);
    } else {
      out_.fixed(value);
    }
  }

  Writer& out_;
};

// Views in what it reads point into the reader's bytes.
class Decoder {
 public:
  explicit Decoder(Reader& in) : in_(in) {}

  void operator()(auto&... values) { (get(values), ...); }
  template <class... T>
  void fixed(T&... values) {
    ((values = in_.fixed<T>()), ...);
  }
  void below(uint64_t& value, uint64_t ceiling) { value = ceiling - in_.varint_up_to(ceiling); }
  void flags(std::same_as<bool> auto&... values) {
    unsigned bits = in_.fixed<uint8_t>();
    ((values = (bits & 1) != 0, bits >>= 1), ...);
    require(bits == 0);
  }
  void rest(ByteView& bytes) { bytes = in_.rest(); }
  void require(bool holds) {
    if (!holds) in_.fail();
  }

 private:
  // Leaves room to add any two numbers from the wire, or one to a clock reading.
  static constexpr uint64_t kLargestNumber = uint64_t{1} << 56;

  void get(bool& value) { value = in_.flag(); }
  void get(uint32_t& value) { value = in_.varint_up_to(std::numeric_limits<uint32_t>::max()); }
  void get(uint64_t& value) { value = in_.varint_up_to(kLargestNumber); }
  void get(Duration& value) { value = Duration(in_.varint_up_to(kLargestNumber)); }
  void get(std::string_view& value) { value = in_.text(); }
  void get(ByteView& value) { value = in_.blob(); }
  void get(Address& address) {
    address = {.port = in_.fixed<uint16_t>()};
    if (!is_known(address)) return;
    address = Address::v4(0, address.port);
    const size_t skipped = in_.flag() ? kV4PrefixBytes : 0;
    std::ranges::copy(in_.raw(address.ip.size() - skipped), address.ip.begin() + skipped);
  }
  void get(Generation& value) { (*this)(value.incarnation, value.counter); }
  template <class T, size_t kCapacity>
  void get(ShortList<T, kCapacity>& list) {
    for (uint64_t left = in_.varint_up_to(kCapacity); left > 0; --left) {
      T item{};
      get(item);
      list.push_back(item);
    }
  }
  template <class T>
  void get(std::optional<T>& value) {
    if (in_.flag()) get(value.emplace());
  }
  template <class... Kinds>
  void get(std::variant<Kinds...>& value) {
    const auto kind = in_.fixed<uint8_t>();
    size_t index = 0;
    require(((index++ == kind && (get(value.template emplace<Kinds>()), true)) || ...));
  }
  template <class T>
  void get(T& value) {
    if constexpr (HasFields<T, Decoder>) {
      T::fields(value, *this);
    } else {
      value = in_.fixed<T>();
    }
  }

  Reader& in_;
};

template <class T>
T read_as(Reader& in) {
  T value{};
  Decoder{in}(value);
  return value;
}

}  // namespace lanternhall
