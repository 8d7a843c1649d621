#pragma once

namespace lanternhall {

// The public enums repeat inner ones, so that applications need no inner header.
template <class Outer, class Inner>
constexpr bool mirrors(Outer outer, Inner inner) {
  return static_cast<int>(outer) == static_cast<int>(inner);
}

}  // namespace lanternhall
