// Abseil needs threads, so here the simulator uses the standard container.
#pragma once

#include <unordered_map>

namespace absl {

template <class Key, class Value>
using flat_hash_map = std::unordered_map<Key, Value>;

using std::erase_if;

}  // namespace absl
