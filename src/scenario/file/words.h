#pragma once

#include <array>
#include <string_view>

// How a scenario file spells each enum, in the enum's order.
namespace lanternhall::scenario {

template <size_t N>
using Words = std::array<std::string_view, N>;

inline constexpr Words<2> kToldWords{"region", "uplink"};
inline constexpr Words<3> kNatWords{"none", "cone", "symmetric"};
inline constexpr Words<3> kNatPortsWords{"random", "sequential", "scarce"};
inline constexpr Words<14> kActionWords{
    "kill",          "pause", "leave",    "join", "impair",          "partition", "roam",
    "transfer_host", "move",  "sabotage", "chat", "rendezvous_down", "bulk",      "turn_down"};
inline constexpr Words<2> kDirectionWords{"up", "down"};
inline constexpr Words<7> kWhoWords{"host", "relay", "leaf", "speaker", "voter", "any", "all"};
inline constexpr Words<3> kDiskWords{"intact", "old", "empty"};
inline constexpr Words<2> kMoveTargetWords{"any", "newest"};
inline constexpr Words<5> kPhaseWords{"prepare", "probe", "commit", "drain", "any"};
inline constexpr Words<5> kBlowWords{"kill_candidate", "kill_old_parent", "kill_both", "drop_acks",
                                     "any"};

template <class Enum, size_t N>
constexpr std::string_view word(const Words<N>& words, Enum value) {
  return words[static_cast<size_t>(value)];
}

}  // namespace lanternhall::scenario
