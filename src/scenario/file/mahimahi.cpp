#include "scenario/file/mahimahi.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>
#include <fmt/format.h>

#include <stdexcept>

namespace lanternhall::scenario {

DeliveryTrace parse_mahimahi(std::string_view text) {
  const absl::string_view body = absl::StripPrefix({text.data(), text.size()}, "\xEF\xBB\xBF");
  std::vector<uint32_t> times_ms;
  size_t number = 0;
  for (const absl::string_view line : absl::StrSplit(body, '\n')) {
    ++number;
    if (absl::StripAsciiWhitespace(line).empty()) continue;
    uint32_t ms = 0;
    if (!absl::SimpleAtoi(line, &ms)) {
      throw std::runtime_error(fmt::format("line {} is not a whole number of ms", number));
    }
    if (!times_ms.empty() && ms < times_ms.back()) {
      throw std::runtime_error(fmt::format("line {} goes back in time", number));
    }
    times_ms.push_back(ms);
  }
  if (times_ms.empty() || times_ms.back() == 0) throw std::runtime_error("it has no time above 0");
  return DeliveryTrace(std::move(times_ms));
}

}  // namespace lanternhall::scenario
