#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <optional>
#include <string_view>

namespace lanternhall {

// How much of its data allowance a member is willing to spend. One that saves relays only if nobody
// else can, and sends its camera only at the smallest size.
enum class DataUse : uint8_t {
  kNormal,
  kSaver,      // the talker at its smallest, and any screen
  kSoundOnly,  // no pictures, and sound in fewer datagrams
  kNoMedia,    // only events, as for a bot
};

constexpr std::optional<DataUse> data_use_named(std::string_view word) {
  constexpr std::array<std::string_view, 4> kWords{"normal", "saver", "sound", "none"};
  const auto place = std::ranges::find(kWords, word) - kWords.begin();
  return place < std::ssize(kWords) ? std::optional(static_cast<DataUse>(place)) : std::nullopt;
}

}  // namespace lanternhall
