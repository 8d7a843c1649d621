#pragma once

#include <utility>

namespace lanternhall {

// For a static that is never destroyed. A Call in one of the application's own statics still runs
// while the process exits.
template <class T>
union Lasting {
  template <class... Arguments>
  explicit Lasting(Arguments&&... arguments) : value(std::forward<Arguments>(arguments)...) {}
  ~Lasting() {}  // NOLINT(modernize-use-equals-default)

  T value;
};

}  // namespace lanternhall
