#include <gmock/gmock.h>

#include "core/tree/planning/planner.h"
#include "tree/sketch.h"

namespace lanternhall::tree {
namespace {

TEST(Replacement, ALeafTakesTheLeavingRootsPlaceAndNobodySinks) {
  Sketch sketch;
  sketch.add(kPhoneAmongPhones);
  int leaf = 0;
  for (int side = 0; side < 2; ++side) {
    const int top = sketch.add(kPhoneAmongPhones, 0);
    for (int i = 0; i < 2; ++i) leaf = sketch.add(kPhoneAmongPhones, top);
  }
  const TreeMap before = sketch.map();
  const TreeMap after = plan_replacement(before, 0, leaf, false).map;
  for (int node = 1; node < after.size(); ++node) {
    EXPECT_LE(depth_of(after, node), depth_of(before, node)) << node;
  }
}

TEST(Replacement, AStrongRootKeepsTheChildrenThatAWeakSuccessorCannotTake) {
  Sketch sketch;
  sketch.add(kCable);
  const int successor = sketch.add(kPhone, 0);
  for (int i = 0; i < 6; ++i) sketch.add(kPhone, 0);
  const TreeMap after = plan_replacement(sketch.map(), 0, successor, true).map;
  EXPECT_EQ(after[0].parent, successor);
  EXPECT_EQ(after[0].load, 6);
}

TEST(Replacement, ARootThatLeavesKeepsNoChild) {
  Sketch sketch;
  sketch.add(kCable);
  const int successor = sketch.add(kDsl, 0);
  for (int i = 0; i < 4; ++i) sketch.add(kDsl, 0);
  const TreeMap after = plan_replacement(sketch.map(), 0, successor, false).map;
  EXPECT_EQ(after[0].load, 0);
  for (int node = 0; node < after.size(); ++node) {
    EXPECT_TRUE(after.attached(node)) << node;
    EXPECT_LE(after[node].load, after[node].most) << node;
  }
}

// The map may be wrong about a subtree that it puts past the deadline, so that must get no later.
TEST(Replacement, ASubtreeThatLooksLateAlreadyGivesUpVideoRatherThanSink) {
  Sketch sketch;
  sketch.add(kPhoneAmongPhones);
  const int successor = sketch.add({3'000, 0, 65, Nat::kOpen, 1}, 0);
  sketch.add(kPhoneAmongPhones, successor);
  int last = 0;
  for (int i = 0; i < 5; ++i) last = sketch.add(kPhoneAmongPhones, last);
  const TreeMap before = sketch.map();
  ASSERT_GT(before[last].trip, before.longest_playable_trip());
  const TreeMap after = plan_replacement(before, 0, successor, true).map;
  EXPECT_EQ(depth_of(after, last), depth_of(before, last));
}

// The successor, node 1, is full, and so are its children.
int old_roots_parent_with_a_full(const Kind& kind) {
  Sketch sketch;
  sketch.add(kPhoneAmongPhones);
  const int successor = sketch.add(kind, 0);
  for (int i = 0; i < 2; ++i) {
    const int relay = sketch.add(kPhoneAmongPhones, successor);
    for (int j = 0; j < 2; ++j) sketch.add(kPhoneAmongPhones, relay);
  }
  return plan_replacement(sketch.map(), 0, successor, true).map[0].parent;
}

TEST(Replacement, ASuccessorAtItsCapIsNotCountedOn) {
  Kind capped = kPhoneAmongPhones;
  capped.max_children = 2;
  EXPECT_GT(old_roots_parent_with_a_full(capped), 1);
}

TEST(Departure, InAFullTreeALeafTakesTheRelaysSlotAndNobodySinks) {
  const Kind two{15'000, 2, 60, Nat::kOpen, 0, 2};
  Sketch sketch;
  sketch.add(two);
  for (int node = 1; node < 31; ++node) sketch.add(two, (node - 1) / 2);
  const TreeMap before = sketch.map();
  const Plan plan = plan_departure(before, 1);
  EXPECT_EQ(before[before.index_of(plan.heir)].load, 0);
  for (int node = 2; node < before.size(); ++node) {
    EXPECT_LE(depth_of(plan.map, node), depth_of(before, node)) << node;
  }
}

TEST(Departure, NeedsNoHeirWhereThereIsRoom) {
  Sketch sketch;
  sketch.add(kFibre);
  const int relay = sketch.add(kCable, 0);
  for (int i = 0; i < 3; ++i) sketch.add(kPhone, relay);
  const Plan plan = plan_departure(sketch.map(), relay);
  EXPECT_EQ(plan.heir, kNobody);
  EXPECT_EQ(plan.map[0].load, 3);
}

}  // namespace
}  // namespace lanternhall::tree
