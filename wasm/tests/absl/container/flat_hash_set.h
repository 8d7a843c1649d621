// Abseil needs threads, so here the simulator uses the standard container.
#pragma once

#include <unordered_set>

namespace absl {

template <class Key>
using flat_hash_set = std::unordered_set<Key>;

}  // namespace absl
