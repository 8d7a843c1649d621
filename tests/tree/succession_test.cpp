#include "core/tree/succession.h"

#include <gmock/gmock.h>

#include "tree/sketch.h"

namespace lanternhall::tree {
namespace {

TreeMap carried_out(TreeMap map, const Succession& plan) {
  const int old_host = map.root();
  map.make_root(map.index_of(plan.successor));
  for (const PlannedMove& move : plan.moves) {
    map.move(map.index_of(move.child), map.index_of(move.to));
  }
  map.move(old_host, map.index_of(plan.old_hosts_parent));
  return map;
}

TEST(Succession, ALeafTakesTheLeavingHostsPlaceAndNobodySinks) {
  Sketch sketch;
  sketch.add(kPhoneAmongPhones);
  int leaf = 0;
  for (int side = 0; side < 2; ++side) {
    const int top = sketch.add(kPhoneAmongPhones, 0);
    for (int i = 0; i < 2; ++i) leaf = sketch.add(kPhoneAmongPhones, top);
  }
  const TreeMap before = sketch.map();
  const TreeMap after = carried_out(before, plan_succession(before, id_of(leaf), false));
  for (int node = 1; node < after.size(); ++node) {
    EXPECT_LE(depth_of(after, node), depth_of(before, node)) << node;
  }
}

TEST(Succession, AStrongHostKeepsTheChildrenThatAWeakSuccessorCannotTake) {
  Sketch sketch;
  sketch.add(kCable);
  const int successor = sketch.add(kPhone, 0);
  for (int i = 0; i < 6; ++i) sketch.add(kPhone, 0);
  const Succession plan = plan_succession(sketch.map(), id_of(successor), true);
  EXPECT_EQ(plan.old_hosts_parent, id_of(successor));
  EXPECT_THAT(plan.moves, testing::IsEmpty());
}

TEST(Succession, AHostThatLeavesKeepsNoChild) {
  Sketch sketch;
  sketch.add(kCable);
  const int successor = sketch.add(kDsl, 0);
  for (int i = 0; i < 4; ++i) sketch.add(kDsl, 0);
  const TreeMap after =
      carried_out(sketch.map(), plan_succession(sketch.map(), id_of(successor), false));
  EXPECT_EQ(after[0].load, 0);
  for (int node = 0; node < after.size(); ++node) {
    EXPECT_TRUE(after.attached(node)) << node;
    EXPECT_LE(after[node].load, after[node].most) << node;
  }
}

// The map may be wrong about a subtree that it puts past the deadline, so that must get no later.
TEST(Succession, ASubtreeThatLooksLateAlreadyGivesUpVideoRatherThanSink) {
  Sketch sketch;
  sketch.add(kPhoneAmongPhones);
  const int successor = sketch.add({3'000, 0, 65, Nat::kOpen, 1}, 0);
  sketch.add(kPhoneAmongPhones, successor);
  int last = 0;
  for (int i = 0; i < 5; ++i) last = sketch.add(kPhoneAmongPhones, last);
  const TreeMap before = sketch.map();
  ASSERT_GT(before.late_count(), 0);
  const TreeMap after = carried_out(before, plan_succession(before, id_of(successor), true));
  EXPECT_EQ(depth_of(after, last), depth_of(before, last));
}

// The successor, node 1, is full, and so are its children.
Succession plan_for_a_full(const Kind& kind) {
  Sketch sketch;
  sketch.add(kPhoneAmongPhones);
  const int successor = sketch.add(kind, 0);
  for (int i = 0; i < 2; ++i) {
    const int relay = sketch.add(kPhoneAmongPhones, successor);
    for (int j = 0; j < 2; ++j) sketch.add(kPhoneAmongPhones, relay);
  }
  return plan_succession(sketch.map(), id_of(successor), true);
}

TEST(Succession, TheOldHostTakesAudioFromAFullSuccessorRatherThanWaitOutALongPath) {
  EXPECT_EQ(plan_for_a_full(kPhoneAmongPhones).old_hosts_parent, id_of(1));
}

TEST(Succession, ASuccessorAtItsCapIsNotCountedOn) {
  Kind capped = kPhoneAmongPhones;
  capped.max_children = 2;
  const Succession plan = plan_for_a_full(capped);
  EXPECT_NE(plan.old_hosts_parent, id_of(1));
  EXPECT_GT(plan.old_hosts_wait, 300ms);
}

}  // namespace
}  // namespace lanternhall::tree
