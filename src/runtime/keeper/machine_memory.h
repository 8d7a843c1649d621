#pragma once

#include <memory>
#include <optional>
#include <string_view>

#include "core/keeper/server/host_watch.h"
#include "runtime/os/descriptor.h"

// Files that outlast the process and a rollback of the disk, but no reboot. A new one holds zeroes.
// Both functions give nothing if the machine has no such place.
namespace lanternhall::keeper {

std::optional<Descriptor> open_in_memory(std::string_view name, size_t bytes);
std::shared_ptr<HostWatch::Memory> map_host_notes(uint64_t name);

}  // namespace lanternhall::keeper
