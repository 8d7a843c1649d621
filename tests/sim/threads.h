#pragma once

namespace lanternhall::sim {

// For the longest tests, whose results do not depend on it. cmake/slow_tests.cmake books as many.
constexpr unsigned kThreads = 4;

}  // namespace lanternhall::sim
