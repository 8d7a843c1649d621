#pragma once

#include <array>
#include <compare>
#include <cstddef>
#include <cstdint>

namespace lanternhall {

// A person in a call: a hash of their signing key, so it outlives restarts.
enum class MemberId : uint64_t {};
inline constexpr MemberId kNobody{};

// One run of one member's process.
enum class BootId : uint64_t {};

// Rises with each change of host. No host has term 0.
using Term = uint64_t;

// One reign of one root of the tree. Epochs have one order, and none is used twice: no two runs of
// any members share a number, and a run's own epochs rise.
struct Epoch {
  Term term = 0;       // the newest that the root knew of when it began
  uint64_t count = 0;  // one more than in the epoch that it outbid
  uint64_t run = 0;    // the root's incarnation, or a random number while it has none
  friend auto operator<=>(const Epoch&, const Epoch&) = default;
  static void fields(auto& self, auto& codec) { codec(self.term, self.count, self.run); }
};

// Authorises one edge of the tree. It belongs to the child, and each attempt takes a new one.
struct Generation {
  uint64_t incarnation = 0;  // rises with each join or rejoin of the child
  uint64_t counter = 0;
  friend auto operator<=>(const Generation&, const Generation&) = default;
};

using Secret = std::array<uint8_t, 32>;
using PublicKey = std::array<uint8_t, 32>;
using Signature = std::array<uint8_t, 64>;

inline constexpr size_t kMaxMembers = 510;

}  // namespace lanternhall
