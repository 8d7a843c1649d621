#include "core/base/id_index.h"

#include <gtest/gtest.h>

#include "core/base/random.h"

namespace lanternhall {
namespace {

TEST(IdIndex, FindsWhatASearchWouldAsItemsComeAndGo) {
  Random random(1);
  // Many share a slot, and some are there twice.
  const auto draw = [&] { return MemberId{random.below(600) * 48}; };
  std::vector<MemberId> items;
  IdIndex index;
  for (int step = 0; step < 1000; ++step) {
    if (items.empty() || random.chance(step < 500 ? 0.9 : 0.1)) {
      items.push_back(draw());
      index.extend(items, std::identity{});
    } else {
      items.erase(items.begin() + static_cast<ptrdiff_t>(random.below(items.size())));
      index.rebuild(items, std::identity{});
    }
    const MemberId sought = draw();
    const auto first = std::ranges::find(items, sought);
    ASSERT_EQ(index.find(items, sought, std::identity{}), first != items.end() ? &*first : nullptr);
  }
}

}  // namespace
}  // namespace lanternhall
