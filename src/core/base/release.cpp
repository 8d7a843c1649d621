#include "core/base/release.h"

#include <array>
#include <charconv>

namespace lanternhall {

// CMakeLists.txt has the same number, for the package.
Release this_release() { return Release::of(0, 6, 1); }

std::string to_string(Release release) {
  constexpr uint64_t kParts = Release::kParts;
  const uint64_t number = uint64_t{release.after_first} + Release::kFirst;
  return std::to_string(number / kParts / kParts) + '.' + std::to_string(number / kParts % kParts) +
         '.' + std::to_string(number % kParts);
}

std::optional<Release> Release::parse(std::string_view text) {
  std::array<uint32_t, 3> parts{};
  const char* at = text.data();
  const char* const end = at + text.size();
  for (uint32_t& part : parts) {
    at = std::from_chars(at, end, part).ptr;
    if (at != end) ++at;
  }
  const Release release = of(parts[0], parts[1], parts[2]);
  return to_string(release) == text ? std::optional(release) : std::nullopt;
}

}  // namespace lanternhall
