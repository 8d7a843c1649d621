#pragma once

#include "demo/call/call.h"
#include "demo/story/verdict.h"

namespace lanternhall::demo {

enum class Tone : uint8_t { kHeading, kQuiet, kChanged, kGood, kBad };

// In colour if stdout is a terminal and NO_COLOR is not set.
std::string paint(Tone tone, std::string_view text);

// Each living member's parent, by name.
using Parents = std::map<std::string, std::string>;
Parents parents_in(const Call& call);

// The living members, each under its parent, with a note on those who were elsewhere `before`.
std::string draw_tree(const Call& call, const Parents& before);
std::string draw_gaps(const std::vector<Step>& steps);
std::string draw_verdicts(const std::vector<Verdict>& verdicts);

}  // namespace lanternhall::demo
