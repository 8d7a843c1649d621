// Abseil needs threads, so here the simulator uses the standard container.
#pragma once

#include <vector>

namespace absl {

template <class Item, size_t>
using InlinedVector = std::vector<Item>;

}  // namespace absl
