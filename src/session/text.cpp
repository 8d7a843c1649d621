#include "session/text.h"

#include <fmt/format.h>
#include <unicode/utf8.h>

#include <cctype>
#include <cstdint>
#include <utility>

#include "core/crypto/cipher_suite.h"

namespace lanternhall {
namespace {

constexpr std::string_view kByteOrderMark = "\xef\xbb\xbf";
constexpr std::string_view kReplacement = "\xef\xbf\xbd";
constexpr std::string_view kSpaces = " \t\r\n";

// Takes the first character off the text. Negative if its bytes are not UTF-8.
UChar32 take_character(std::string_view& text) {
  const auto* bytes = reinterpret_cast<const uint8_t*>(text.data());
  size_t taken = 0;
  UChar32 code = 0;
  U8_NEXT(bytes, taken, text.size(), code);
  text.remove_prefix(taken);
  return code;
}

bool steers_terminal(UChar32 code) {
  const bool control = code < 0x20 || (code >= 0x7f && code <= 0x9f);
  const bool layout = (code >= 0x2028 && code <= 0x202e) || (code >= 0x2066 && code <= 0x2069);
  return control || layout;
}

}  // namespace

std::string_view trimmed(std::string_view text) {
  for (size_t before = 0; std::exchange(before, text.size()) != text.size();) {
    if (text.starts_with(kByteOrderMark)) text.remove_prefix(kByteOrderMark.size());
    if (text.ends_with(kByteOrderMark)) text.remove_suffix(kByteOrderMark.size());
    text.remove_prefix(std::min(text.find_first_not_of(kSpaces), text.size()));
    text = text.substr(0, text.find_last_not_of(kSpaces) + 1);
  }
  return text;
}

bool is_utf8(std::string_view text) {
  while (!text.empty()) {
    if (take_character(text) < 0) return false;
  }
  return true;
}

std::string as_utf8(std::string_view text) {
  std::string result;
  while (!text.empty()) {
    const std::string_view rest = text;
    result += take_character(text) < 0 ? kReplacement : rest.substr(0, rest.size() - text.size());
  }
  return result;
}

std::string printable(std::string_view text) {
  std::string result;
  while (!text.empty()) {
    const std::string_view rest = text;
    const UChar32 code = take_character(text);
    if (kSpaces.find(rest.front()) != std::string_view::npos) {
      result += ' ';
    } else {
      result += code < 0 || steers_terminal(code) ? kReplacement
                                                  : rest.substr(0, rest.size() - text.size());
    }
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
  // A file's whole name has at most 255 bytes. Only escapes can make one that long.
  constexpr size_t kMostBytes = 192;
  if (result.size() <= kMostBytes) return result;
  const Secret digest = real_suite().derive({}, name);
  result.resize(result.rfind('%', kMostBytes / 2));
  return fmt::format("{}~{:02x}", result, fmt::join(digest, ""));
}

std::string log_line(std::string_view message) {
  return fmt::format("lanternhall: {}\n", printable(message));
}

}  // namespace lanternhall
