#pragma once

#include <string>
#include <string_view>
#include <vector>

// Undoes what mail, chat and typesetting programs do to a long word.
namespace lanternhall {

// Its ASCII letters, digits, hyphens and underscores, with percent-encoding undone and a space for
// each run of anything else. Where a dash may stand for more or fewer hyphens than one, it has a
// sign that only readings_of() knows.
std::string letters_in(std::string_view pasted);

// What those letters may have been as they were written, the likeliest first.
std::vector<std::string> readings_of(std::string_view letters);

}  // namespace lanternhall
