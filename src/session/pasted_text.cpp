#include "session/pasted_text.h"

#include <unicode/normalizer2.h>
#include <unicode/uchar.h>

#include <charconv>

#include "core/base/require.h"

namespace lanternhall {
namespace {

// A mail filter wraps a link in one of its own, and a forwarded mail passes several.
constexpr int kMostEncodings = 3;
// Later dashes get only their likeliest reading. An invite has two or three hyphens.
constexpr size_t kMostReadings = 729;

enum Sign : char { kShortDash = 1, kLongDash, kHyphenAtLineEnd };

// How many hyphens may have been written there, the likeliest first.
std::vector<size_t> hyphens_for(Sign sign) {
  if (sign == kShortDash) return {1, 2};
  if (sign == kLongDash) return {2, 3, 1};
  return {1, 0};
}

std::string percent_decoded(std::string_view text) {
  std::string decoded;
  for (size_t at = 0; at < text.size(); ++at) {
    const char* const digits = &text[at] + 1;
    uint8_t byte = 0;
    const bool encoded = text[at] == '%' && at + 2 < text.size() &&
                         std::from_chars(digits, digits + 2, byte, 16).ptr == digits + 2;
    decoded += encoded ? static_cast<char>(byte) : text[at];
    if (encoded) at += 2;
  }
  return decoded;
}

// Ligatures and wide letters become plain ones.
icu::UnicodeString plain_form(const std::string& text) {
  UErrorCode status = U_ZERO_ERROR;
  const icu::Normalizer2* plain_forms = icu::Normalizer2::getNFKCInstance(status);
  LANTERNHALL_REQUIRE(U_SUCCESS(status));
  return plain_forms->normalize(icu::UnicodeString::fromUTF8(text), status);
}

}  // namespace

std::string letters_in(std::string_view pasted) {
  std::string decoded(pasted);
  for (int round = 0; round < kMostEncodings; ++round) decoded = percent_decoded(decoded);
  const icu::UnicodeString text = plain_form(decoded);
  std::string letters;
  for (int32_t at = 0; at < text.length(); ++at) {
    const char16_t letter = text[at];
    if (letter == u'-' || letter == u'\u2010') {
      const bool ends_line = text[at + 1] == u'\n' || text[at + 1] == u'\r';
      letters += ends_line ? static_cast<char>(kHyphenAtLineEnd) : '-';
    } else if (letter == u'\u2014' || letter == u'\u2015') {
      letters += static_cast<char>(kLongDash);
    } else if (u_hasBinaryProperty(letter, UCHAR_DASH) != 0) {
      letters += static_cast<char>(kShortDash);
    } else if (letter == u'_' || (letter < 0x80 && u_isalnum(letter) != 0)) {
      letters += static_cast<char>(letter);
    } else if (!letters.ends_with(' ')) {
      letters += ' ';
    }
  }
  return letters;
}

std::vector<std::string> readings_of(std::string_view letters) {
  std::vector<std::string> readings(1);
  for (const char letter : letters) {
    if (letter > kHyphenAtLineEnd) {
      for (std::string& reading : readings) reading += letter;
      continue;
    }
    std::vector<size_t> counts = hyphens_for(static_cast<Sign>(letter));
    if (readings.size() * counts.size() > kMostReadings) counts.resize(1);
    const size_t known = readings.size();
    for (size_t other = 1; other < counts.size(); ++other) {
      for (size_t at = 0; at < known; ++at)
        readings.push_back(readings[at] + std::string(counts[other], '-'));
    }
    for (size_t at = 0; at < known; ++at) readings[at].append(counts[0], '-');
  }
  return readings;
}

}  // namespace lanternhall
