#pragma once

#include "core/link/transport.h"
#include "core/media/gallery/lineup.h"

// What video costs, for those who decide where members sit.

namespace lanternhall::media {

// In a call of so many, a tree that has room for several tiles on every edge is too deep for sound.
inline constexpr size_t kFewestInADeepTree = 80;

// The layered video in a view of so many tiles at their lowest, with talkers and screens as large
// as fits. A price between two such views would make the tree deeper and show no more.
uint32_t best_view_kbps(std::span<const Source> sources, uint32_t tiles, uint32_t within_kbps);
// The least that a seat in the tree should come with, or nothing if no video is layered.
std::optional<uint32_t> modest_view_kbps(std::span<const Source> sources, size_t members);
// The first picture of the lineup at its lowest, and any screens.
uint32_t least_view_kbps(std::span<const Source> sources);
// The highest rate for one feed, down to `least_kbps`, at which these members' uplinks still make a
// tree with a place for each: a shallow one, or for layered video as deep as can be played.
uint32_t affordable_kbps(const Contact& root, std::span<const Contact> others, uint32_t least_kbps,
                         bool layered);

}  // namespace lanternhall::media
