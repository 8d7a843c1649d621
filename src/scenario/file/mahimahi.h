#pragma once

#include <string_view>

#include "scenario/delivery_trace.h"

namespace lanternhall::scenario {

// One time in ms on each line. Throws std::runtime_error, which names the line.
DeliveryTrace parse_mahimahi(std::string_view text);

}  // namespace lanternhall::scenario
