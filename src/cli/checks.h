#pragma once

#include "arguments/values.h"
#include "runtime/net/addresses.h"
#include "session/text.h"

namespace lanternhall {

inline constexpr uint64_t kMostThreads = 1024;

// Why `parse` refuses the text, or nothing. As an option's check, it makes the message name the
// option.
template <auto parse>
std::string fault_in(const std::string& text) {
  try {
    parse(text);
    return {};
  } catch (const std::runtime_error& error) {
    return error.what();
  }
}

}  // namespace lanternhall
