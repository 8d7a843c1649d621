#pragma once

#include <concepts>
#include <limits>
#include <optional>
#include <set>
#include <utility>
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
// Stored log entries use it too, so the encoding of a type never changes. A struct gains fields as
// numbered extensions, which a reader of an earlier release skips:
//
//   codec.extensions(extension<1>(self.owner), extension<2>(self.seen));
//
// They are one blob, which has a number and a blob for each extension that is set. Numbers rise
// within it, and a number is never used for another field. A struct that other fields follow must
// have the blob from the start. One that ends its input can gain the blob later, with
// `trailing_extensions`, which leaves an empty blob out. Either way, what has been read is never
// longer when it is written again, so it still fits the datagram in which it is passed on.
namespace lanternhall {

// A field that is left out while it is empty, zero or null, and reads as that when it is left out.
template <uint32_t kNumber, class T>
struct Extension {
  static_assert(kNumber > 0);
  T& value;

  bool is_set() const {
    if constexpr (requires { value.has_value(); }) {
      return value.has_value();
    } else if constexpr (requires { value.empty(); }) {
      return !value.empty();
    } else {
      return value != std::remove_const_t<T>{};
    }
  }
};

template <uint32_t kNumber, class T>
Extension<kNumber, T> extension(T& value) {
  return {value};
}

// The extensions that a later release has added, as they were encoded. A struct keeps them if it is
// encoded again for a signature or to be passed on.
struct UnknownExtensions {
  ByteView bytes;
};

template <uint32_t... kNumbers>
inline constexpr bool kNumbersRise = [] {
  uint32_t last = 0;
  return ((std::exchange(last, kNumbers) < kNumbers) && ... && (last < UINT32_MAX));
}();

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
  template <uint32_t... kNumbers, class... T>
  void extensions(Extension<kNumbers, T>... known) {
    extensions(UnknownExtensions{}, known...);
  }
  template <uint32_t... kNumbers, class... T>
  void extensions(const UnknownExtensions& unknown, Extension<kNumbers, T>... known) {
    static_assert(kNumbersRise<kNumbers...>);
    const size_t start = out_.size();
    (put_if_set(known), ...);
    out_.raw(unknown.bytes);
    out_.close_blob(start);
  }
  template <uint32_t... kNumbers, class... T>
  void trailing_extensions(Extension<kNumbers, T>... known) {
    if ((known.is_set() || ...)) extensions(known...);
  }

 private:
  template <uint32_t kNumber, class T>
  void put_if_set(Extension<kNumber, T> field) {
    if (!field.is_set()) return;
    out_.varint(kNumber);
    const size_t start = out_.size();
    put(field.value);
    out_.close_blob(start);
  }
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
  void put(const std::set<T>& items) {
    out_.varint(items.size());
    for (const T& item : items) put(item);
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
  template <uint32_t... kNumbers, class... T>
  void extensions(Extension<kNumbers, T>... known) {
    UnknownExtensions skipped;
    extensions(skipped, known...);
  }
  // Only numbers above all the known ones count as unknown. A lower one has been retired.
  template <uint32_t... kNumbers, class... T>
  void extensions(UnknownExtensions& unknown, Extension<kNumbers, T>... known) {
    constexpr uint32_t kHighestKnown = std::max({uint32_t{0}, kNumbers...});
    ((known.value = T{}), ...);
    unknown = {};
    const ByteView all = in_.blob();
    Reader list(all);
    for (uint64_t last = 0; list.remaining() > 0;) {
      const ByteView from_here = all.last(list.remaining());
      const uint64_t number = list.varint();
      [[maybe_unused]] const ByteView value = list.blob();
      require(list.ok() && std::exchange(last, number) < number);
      if (number > kHighestKnown && unknown.bytes.empty()) unknown.bytes = from_here;
      ((number == kNumbers ? get_whole(value, known.value) : void()), ...);
    }
  }
  template <uint32_t... kNumbers, class... T>
  void trailing_extensions(Extension<kNumbers, T>... known) {
    if (in_.remaining() > 0) return extensions(known...);
    ((known.value = T{}), ...);
  }

 private:
  void get_whole(ByteView bytes, auto& value) {
    Reader in(bytes);
    Decoder{in}(value);
    require(in.ok() && in.remaining() == 0);
  }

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
  void get(std::set<T>& items) {
    items.clear();
    for (uint64_t left = in_.varint_up_to(in_.remaining()); left > 0 && in_.ok(); --left) {
      T item{};
      get(item);
      items.insert(item);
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
