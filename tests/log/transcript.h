#pragma once

#include <string>

#include "core/base/wire.h"

namespace lanternhall::log_test {

// A message's type and then its fields, in the order of core/log/replica/messages.h.
std::string spell(ByteView message);

}  // namespace lanternhall::log_test
