#pragma once

#include <string>
#include <string_view>

namespace lanternhall {

// Without the spaces, line ends and byte order mark that typing and saving leave around text.
std::string_view trimmed(std::string_view text);

bool is_utf8(std::string_view text);
// With U+FFFD for whatever is not.
std::string as_utf8(std::string_view text);

// Safe to show on one line of a terminal or log. Each control character, change of writing
// direction and byte that is not UTF-8 becomes U+FFFD; tabs and line ends become spaces.
std::string printable(std::string_view text);

// A name as part of a file's name: distinct names stay distinct, and none can leave its folder.
std::string file_name_for(std::string_view name);

// A message for stderr, with the program's name and a line end.
std::string log_line(std::string_view message);

}  // namespace lanternhall
