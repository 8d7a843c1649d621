#pragma once

#include <filesystem>
#include <functional>
#include <string_view>

#include "core/boundary/media_packet.h"

// The folder of SDP files. Other peers may share it, and the user may keep anything there.
namespace lanternhall {

std::string sdp_file_name(std::string_view speaker, VideoTrack track);

// Removes each file that a peer wrote for a block of ports which `is_stale` picks by its first.
// This blocks, and passes over what it cannot read.
void remove_sdp_files(const std::filesystem::path& folder,
                      const std::function<bool(uint16_t first_port)>& is_stale);

}  // namespace lanternhall
