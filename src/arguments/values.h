#pragma once

#include <CLI/CLI.hpp>
#include <charconv>

#include "session/host_port.h"
#include "session/text.h"

namespace lanternhall {

inline CLI::Option* add_text(CLI::App& command, const std::string& name, const std::string& type,
                             std::string& value, const std::string& help) {
  // An unset shell variable leaves an empty value, or the next option in its place.
  const auto check = [&command](const std::string& text) -> std::string {
    if (text.starts_with("--") &&
        command.get_option_no_throw(text.substr(0, text.find('='))) != nullptr)
      return "it has no value";
    return text.empty() ? "it is empty" : "";
  };
  return command.add_option(name, value, help)->type_name(type)->check(check);
}

inline CLI::Option* add_address(CLI::App& command, const std::string& name, std::string& value,
                                const std::string& help) {
  const auto check = [](const std::string& text) {
    const Result<HostPort> address = read_host_port(text);
    return address ? "" : address.why();
  };
  return command.add_option(name, value, help)->type_name("ADDR:PORT")->check(check);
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
