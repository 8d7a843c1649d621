#pragma once

#include <map>
#include <string_view>

namespace meet {

// The files of meet/page, by name.
extern const std::map<std::string_view, std::string_view> kPageFiles;

}  // namespace meet
