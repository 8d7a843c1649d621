#pragma once

#include "demo/call/call.h"
#include "demo/story/verdict.h"

namespace lanternhall::demo {

// The living members, each under its parent.
std::string draw_tree(const Call& call);
std::string draw_gaps(const std::vector<Step>& steps);
std::string draw_verdicts(const std::vector<Verdict>& verdicts);

}  // namespace lanternhall::demo
