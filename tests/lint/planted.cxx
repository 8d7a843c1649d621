// clang-tidy must still find each of these with tools/tidy_scope.cpp loaded. `make lint` checks.

#include <gtest/gtest.h>

#include <string>
#include <thread>

namespace lanternhall {

class thread;  // finds bugprone-forward-declaration-namespace

struct Named {
  void NotSo();  // finds readability-identifier-naming
};

size_t length(std::string text) {  // finds performance-unnecessary-value-param
  return text.size();
}

void write() {
  int* nowhere = nullptr;
  *nowhere = 1;  // finds clang-analyzer-core.NullDereference
}

TEST(Planted, InATestsBody) {
  std::string gone;
  const std::string taken = std::move(gone);
  EXPECT_EQ(gone, taken);  // finds bugprone-use-after-move
}

}  // namespace lanternhall
