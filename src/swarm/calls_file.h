#pragma once

#include "check/report/report.h"
#include "swarm/call/call_record.h"

namespace lanternhall::swarm {

// Writes one machine's record of each of its calls as JSON, with how well the machine kept up.
// docs/swarm.md has the format. `first` is the number, among all shards' machines, of the first in
// this one's shard, and `start` is the time of the first join. Throws std::runtime_error, naming
// the file and the cause.
void write_calls_file(const std::filesystem::path& file, const check::Run& run, uint32_t first,
                      std::chrono::system_clock::time_point start, uint64_t calls_in_run,
                      std::span<const CallRecord* const> calls);

}  // namespace lanternhall::swarm
