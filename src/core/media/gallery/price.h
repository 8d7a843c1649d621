#pragma once

#include "core/link/transport.h"
#include "core/media/gallery/lineup.h"

// The bandwidth that video needs, for the code that decides where members go in the tree.

namespace lanternhall::media {

// In a call of so many, a tree that has room for several tiles on every edge is too deep for sound.
inline constexpr size_t kFewestInADeepTree = 80;

// The rate of layered video in a view with that many tiles at their lowest level, and with talkers
// and screens as large as fits. A rate between two such views would make the tree deeper without
// showing more.
uint32_t best_view_kbps(std::span<const Source> sources, uint32_t tiles, uint32_t within_kbps);
// The least video that a place in the tree should offer, or nothing if no video is layered.
std::optional<uint32_t> modest_view_kbps(std::span<const Source> sources, size_t members);
// The rate of the lineup's first picture at its lowest level, plus any screens.
uint32_t least_view_kbps(std::span<const Source> sources);
// The highest rate for one feed, down to `least_kbps`, at which these members' uplinks still form a
// tree with a place for each. That tree must be shallow, or for layered video no deeper than can be
// played in time.
uint32_t affordable_kbps(const Contact& root, std::span<const Contact> others, uint32_t least_kbps,
                         bool layered);

}  // namespace lanternhall::media
