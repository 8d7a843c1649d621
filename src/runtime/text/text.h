#pragma once

#include <string>
#include <string_view>

namespace lanternhall {

// Without the spaces, line ends and byte order mark that typing and saving leave around text.
std::string_view trimmed(std::string_view text);

bool is_utf8(std::string_view text);

// Safe to show on one line of a terminal or log. Each control character, change of writing
// direction and byte that is not UTF-8 becomes U+FFFD; tabs and line ends become spaces.
std::string printable(std::string_view text);

}  // namespace lanternhall
