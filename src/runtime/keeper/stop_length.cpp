#include "runtime/keeper/stop_length.h"

#include <fmt/format.h>

#include <charconv>

#include "core/keeper/server/calendar.h"
#include "session/text.h"

namespace lanternhall::keeper {
namespace {

constexpr std::array<std::pair<char, Duration>, 3> kUnits{{{'d', 24h}, {'h', 1h}, {'m', 1min}}};

}  // namespace

std::string stop_length_text(Duration length) {
  std::string text;
  for (const auto& [letter, unit] : kUnits) {
    if (length >= unit) text += fmt::format("{}{}", length / unit, letter);
    length %= unit;
  }
  return text.empty() ? "0m" : text;
}

Duration parse_stop_length(std::string_view text) {
  std::string_view rest = trimmed(text);
  std::optional<Duration> length;
  for (const auto& [letter, unit] : kUnits) {
    uint32_t count = 0;
    const auto [end, error] = std::from_chars(rest.begin(), rest.end(), count);
    if (error != std::errc{} || end == rest.end() || *end != letter) continue;
    length =
        length.value_or(Duration{}) + std::min<int64_t>(count, Stop::kLongest / unit + 1) * unit;
    rest = trimmed({end + 1, rest.end()});
  }
  if (!length || !rest.empty()) {
    throw std::runtime_error(
        fmt::format("'{}' is not a length in days, hours and minutes, such as 40d or 2d5h30m",
                    printable(text)));
  }
  if (length > Stop::kLongest) throw std::runtime_error("it is longer than a hundred years");
  return *length;
}

}  // namespace lanternhall::keeper
