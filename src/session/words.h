#pragma once

#include <array>
#include <string_view>

#include "core/boundary/events.h"

namespace lanternhall {

constexpr std::string_view word_for(PeerState state) {
  constexpr std::array kWords{"joining", "connected", "recovering", "disconnected",
                              "left",    "kicked",    "waiting"};
  return kWords.at(static_cast<size_t>(state));
}

constexpr std::string_view word_for(VideoTrack track) {
  return track == VideoTrack::kScreen ? "screen" : "camera";
}

}  // namespace lanternhall
