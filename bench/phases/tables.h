#pragma once

#include "gap_tap.h"

namespace lanternhall::phases {

// In Markdown: the phases, the causes of the gaps, and the `worst` calls.
void print_tables(std::string_view label, std::vector<Passage> passages, size_t worst);

}  // namespace lanternhall::phases
