#pragma once

#include <stdexcept>

#include "core/base/result.h"

namespace lanternhall {

// Where portable code meets code that reports its failures by exceptions.
template <class Error = std::runtime_error, class Value>
Value or_throw(Result<Value> result) {
  if (!result) throw Error(result.why());
  return std::move(*result);
}

}  // namespace lanternhall
