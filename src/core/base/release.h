#pragma once

#include <compare>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

namespace lanternhall {

// A release of Lanternhall. Members and servers tell each other theirs, and use something new only
// if the other side's release has it. See docs/formats.md.
//
// It counts from 0.6.0, the first release that can work with later ones. So that one is the default
// value, and is what a missing extension reads as.
struct Release {
  uint32_t after_first = 0;

  static constexpr Release of(uint32_t major, uint32_t minor, uint32_t patch) {
    return {(major * kParts + minor) * kParts + patch - kFirst};
  }
  // Returns nothing unless to_string() could have written that text.
  static std::optional<Release> parse(std::string_view text);

  friend auto operator<=>(const Release&, const Release&) = default;
  static void fields(auto& self, auto& codec) { codec(self.after_first); }

  static constexpr uint32_t kParts = 1000;
  static constexpr uint32_t kFirst = 6 * kParts;
};

// The release of this program.
Release this_release();
// Such as "0.6.0".
std::string to_string(Release release);

}  // namespace lanternhall
