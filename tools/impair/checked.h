#pragma once

#include <cerrno>
#include <system_error>

namespace impair {

// Passes on a system call's result, or throws its error.
template <typename Result>
Result checked(Result result, const char* what) {
  if (result < 0) throw std::system_error(errno, std::generic_category(), what);
  return result;
}

}  // namespace impair
