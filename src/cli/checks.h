#pragma once

#include <CLI/CLI.hpp>
#include <charconv>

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

inline CLI::Option* add_address(CLI::App& command, const std::string& name, std::string& value,
                                const std::string& help) {
  return command.add_option(name, value, help)
      ->type_name("ADDR:PORT")
      ->check(fault_in<parse_host_port>);
}

// CLI11 by itself would read 010 as eight.
inline CLI::Validator whole_number(uint64_t least, uint64_t most) {
  const auto normalise = [least, most](std::string& given) -> std::string {
    const std::string_view text = trimmed(given);
    uint64_t value = 0;
    const auto [end, error] = std::from_chars(text.begin(), text.end(), value);
    if (error != std::errc{} || end != text.end() || value < least || value > most) {
      return "'" + printable(text) + "' is not a whole number from " + std::to_string(least) +
             " to " + std::to_string(most);
    }
    given = std::to_string(value);
    return {};
  };
  return {normalise, ""};
}

}  // namespace lanternhall
