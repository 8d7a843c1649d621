#include "runtime/text/text.h"

#include <fmt/format.h>

#include <array>
#include <bit>
#include <cctype>
#include <cstdint>
#include <optional>

namespace lanternhall {
namespace {

constexpr std::string_view kByteOrderMark = "\xef\xbb\xbf";
constexpr std::string_view kReplacement = "\xef\xbf\xbd";
constexpr std::string_view kSpaces = " \t\r\n";

struct Character {
  char32_t code;
  size_t bytes;
};

std::optional<Character> first_character(std::string_view text) {
  static constexpr std::array<char32_t, 5> kLeastCodeOfLength{0, 0, 0x80, 0x800, 0x10000};
  const auto lead = static_cast<uint8_t>(text.front());
  const auto bytes = static_cast<size_t>(std::countl_one(lead));
  if (bytes == 0) return Character{lead, 1};
  if (bytes == 1 || bytes >= kLeastCodeOfLength.size() || bytes > text.size()) return {};
  char32_t code = lead & (0x7f >> bytes);
  for (const char next : text.substr(1, bytes - 1)) {
    if (!continues_character(next)) return {};
    code = code << 6 | (next & 0x3f);
  }
  const bool surrogate = code >= 0xd800 && code <= 0xdfff;
  if (code < kLeastCodeOfLength[bytes] || code > 0x10ffff || surrogate) return {};
  return Character{code, bytes};
}

bool steers_terminal(char32_t code) {
  const bool control = code < 0x20 || (code >= 0x7f && code <= 0x9f);
  const bool layout = (code >= 0x2028 && code <= 0x202e) || (code >= 0x2066 && code <= 0x2069);
  return control || layout;
}

}  // namespace

std::string_view trimmed(std::string_view text) {
  if (text.starts_with(kByteOrderMark)) text.remove_prefix(kByteOrderMark.size());
  text.remove_prefix(std::min(text.find_first_not_of(kSpaces), text.size()));
  return text.substr(0, text.find_last_not_of(kSpaces) + 1);
}

bool is_utf8(std::string_view text) {
  while (!text.empty()) {
    const auto character = first_character(text);
    if (!character) return false;
    text.remove_prefix(character->bytes);
  }
  return true;
}

std::string printable(std::string_view text) {
  std::string result;
  while (!text.empty()) {
    const auto character = first_character(text);
    const size_t bytes = character ? character->bytes : 1;
    if (kSpaces.find(text.front()) != std::string_view::npos) {
      result += ' ';
    } else {
      result +=
          character && !steers_terminal(character->code) ? text.substr(0, bytes) : kReplacement;
    }
    text.remove_prefix(bytes);
  }
  return result;
}

std::string file_name_for(std::string_view name) {
  std::string result;
  const bool keep_non_ascii = printable(name) == name;
  for (const unsigned char byte : name) {
    if (byte >= 0x80 ? keep_non_ascii : std::isalnum(byte) != 0 || byte == '-' || byte == '_') {
      result += static_cast<char>(byte);
    } else {
      result += fmt::format("%{:02X}", byte);
    }
  }
  return result;
}

std::string log_line(std::string_view message) {
  return fmt::format("lanternhall: {}\n", printable(message));
}

}  // namespace lanternhall
