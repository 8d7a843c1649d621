#pragma once

#include <cstdio>
#include <cstdlib>

// Aborts on our own bugs, in every build. Bad input is counted and dropped instead.
#define LANTERNHALL_REQUIRE(condition)                                                       \
  do {                                                                                       \
    if (!(condition)) [[unlikely]] {                                                         \
      std::fprintf(stderr, "%s:%d: broken invariant: %s\n", __FILE__, __LINE__, #condition); \
      std::abort();                                                                          \
    }                                                                                        \
  } while (false)
