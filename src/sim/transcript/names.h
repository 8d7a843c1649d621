#pragma once

#include <string_view>

#include "core/boundary/events.h"
#include "core/boundary/trace.h"

// The core's enums in words.
namespace lanternhall::sim {

std::string_view name_of(TraceKind kind);
std::string_view name_of(AbortReason reason);
std::string_view name_of(TransferPhase phase);
std::string_view name_of(RequestKind kind);
std::string_view name_of(EventKind kind);
std::string_view name_of(PeerState state);

}  // namespace lanternhall::sim
