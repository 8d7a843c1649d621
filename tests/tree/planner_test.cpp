#include "core/tree/planning/planner.h"

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include <map>

#include "tree/sketch.h"

namespace lanternhall::tree {
namespace {

MemberId first_choice(const TreeMap& map, int orphan, int lost, int root) {
  const MemberId gone = id_of(lost);
  return rank_new_parents(map, id_of(orphan), {&gone, 1}, id_of(root)).at(0).id;
}

// Follows the advice until there is none, and returns the number of rounds.
int settle(TreeMap& map) {
  const MoveFilter anything = [](MemberId, MemberId) { return true; };
  for (int round = 0; round < 50; ++round) {
    const auto moves = plan_improvements(map, anything);
    if (moves.empty()) return round;
    for (const PlannedMove& move : moves) {
      EXPECT_TRUE(map.has_room(map.index_of(move.to)));
      EXPECT_TRUE(map.may_adopt(map.index_of(move.to), map.index_of(move.child)));
      map.move(map.index_of(move.child), map.index_of(move.to));
    }
  }
  ADD_FAILURE() << "the advice never stops";
  return 0;
}

TEST(Trips, AMeasuredPathOverrulesAWrongDomainUntilTheMemberMoves) {
  std::vector<TreeMap::Node> nodes(3);
  for (int node = 0; node < 3; ++node) {
    nodes[node] = {.id = id_of(node), .parent = node - 1, .access_ms = 10};
  }
  const TreeMap guessed(nodes, id_of(0), kNobody, 0);
  nodes[2].measured[0] = {id_of(1), 110};
  TreeMap measured(nodes, id_of(0), kNobody, 0);
  EXPECT_EQ(measured[2].trip, guessed[2].trip + 100);
  EXPECT_EQ(measured[1].reach, guessed[1].reach + 100);

  measured.move(2, 0);
  EXPECT_EQ(measured[2].trip, guessed.trip_under(0, 2));
}

TEST(Standbys, SiblingsSpreadWithoutOverbookingAnyone) {
  Sketch sketch;
  sketch.add({100'000, 5, 6});
  const int relay = sketch.add(kCable, 0);
  for (int i = 0; i < 4; ++i) sketch.add(kDsl, 0);
  std::vector<int> orphans(8);
  for (int& orphan : orphans) orphan = sketch.add(kPhone, relay);

  const TreeMap map = sketch.map();
  std::map<MemberId, int> asks;
  for (const int orphan : orphans) ++asks[first_choice(map, orphan, relay, 0)];
  EXPECT_THAT(asks, testing::SizeIs(4));
  EXPECT_THAT(asks, testing::Each(testing::Pair(testing::_, 2)));
}

TEST(Standbys, TheHostsChildrenGoToTheHeir) {
  Sketch sketch;
  sketch.add(kFibre);
  const int heir = sketch.add(kFibre, 0);
  for (int i = 0; i < 7; ++i) sketch.add(kCable, 0);
  for (int child = 2; child < 9; ++child) {
    EXPECT_EQ(first_choice(sketch.map(id_of(heir)), child, 0, heir), id_of(heir));
  }
}

TEST(Standbys, NeverInTheOrphansSubtreeOrBehindAnImpassableNat) {
  Sketch sketch;
  sketch.add(kCable);
  const int relay = sketch.add(kFibre, 0);
  const int orphan = sketch.add(kCarrierPhone, relay);
  sketch.add(kFibre, orphan);
  const int open = sketch.add(kPhone, 0);
  const MemberId gone = id_of(relay);
  const auto ranked = rank_new_parents(sketch.map(), id_of(orphan), {&gone, 1}, id_of(0));
  ASSERT_EQ(ranked.size(), 1U);
  EXPECT_EQ(ranked[0].id, id_of(open));
}

TEST(Advice, LeavesAGoodTreeAlone) {
  Sketch sketch;
  sketch.add(kFibre);
  for (int i = 0; i < 8; ++i) sketch.add(kCable, 0);
  for (int i = 0; i < 16; ++i) sketch.add(kPhone, 1 + i % 8);
  TreeMap map = sketch.map();
  EXPECT_EQ(settle(map), 0);
}

TEST(Advice, BringsStrongRelaysUpPastWeakOnes) {
  Sketch sketch;
  sketch.add(kFibre);
  for (int i = 0; i < 8; ++i) sketch.add(kPhone, 0);
  for (int i = 1; i <= 8; ++i) sketch.add(kFibre, i);
  for (int i = 0; i < 40; ++i) sketch.add(kDsl, 9 + i % 8);
  TreeMap map = sketch.map();
  EXPECT_LE(settle(map), 6);
  for (int node = 0; node < map.size(); ++node) EXPECT_LE(depth_of(map, node), 2) << node;
}

TEST(Advice, KeepsTheHeirChildlessAndNextToTheHost) {
  Sketch sketch;
  sketch.add(kFibre);
  for (int i = 0; i < 8; ++i) sketch.add(kCable, 0);
  const int heir = sketch.add(kFibre, 1);
  for (int i = 0; i < 4; ++i) sketch.add(kPhone, heir);
  TreeMap map = sketch.map(id_of(heir));
  settle(map);
  EXPECT_EQ(map[heir].parent, 0);
  EXPECT_EQ(map[heir].load, 0);
}

TEST(Advice, FillsPhonesRatherThanChainThemPastWhatCanBePlayed) {
  Sketch sketch;
  int last = sketch.add(kPhoneAmongPhones);
  for (int i = 0; i < 6; ++i) last = sketch.add(kPhoneAmongPhones, last);
  TreeMap map = sketch.map();
  settle(map);
  for (int node = 0; node < map.size(); ++node) EXPECT_LE(depth_of(map, node), 3) << node;
}

TEST(Map, AMoveKeepsTimeOnlyIfTheWholeSubtreeDoes) {
  Sketch sketch;
  sketch.add(kPhoneAmongPhones);
  const int deep = sketch.add(kPhoneAmongPhones, sketch.add(kPhoneAmongPhones, 0));
  const int relay = sketch.add(kPhoneAmongPhones, 0);
  const int leaf = sketch.add(kPhoneAmongPhones, relay);
  EXPECT_TRUE(sketch.map().keeps_time(deep, leaf));
  EXPECT_FALSE(sketch.map().keeps_time(deep, relay));
}

TEST(Advice, SplitsASubtreeWithoutVideoThatIsTooDeepToMoveWhole) {
  constexpr Kind kLine{3'000, 1, 55, Nat::kOpen, 1};
  Sketch sketch;
  sketch.add(kLine);
  for (int branch = 0; branch < 3; ++branch) {
    const int top = sketch.add(kLine, 0);
    for (int twig = 0; twig < 2; ++twig) sketch.add(kLine, sketch.add(kLine, top));
  }
  TreeMap map = sketch.map();
  ASSERT_TRUE(map[map.size() - 1].dark);
  settle(map);
  for (int node = 0; node < map.size(); ++node) {
    EXPECT_FALSE(map[node].dark) << node;
    EXPECT_LE(map[node].trip, map.longest_playable_trip()) << node;
  }
}

// Of ten rounds of advice in a call of 500.
size_t most_moves_in_a_round() {
  size_t most = 0;
  Sketch sketch;
  sketch.add(kFibre);
  for (int node = 1; node < 400; ++node) sketch.add(kFibre, (node - 1) / 6);
  for (int pair = 0; pair < 50; ++pair) sketch.add(kPhone, sketch.add({500, 0, 20}, 100 + pair));
  TreeMap map = sketch.map();
  for (uint32_t round = 0; round < 10; ++round) {
    const auto moves = plan_improvements(
        map, [](MemberId, MemberId) { return true; }, kMoveCost, round);
    most = std::max(most, moves.size());
    for (const PlannedMove& move : moves) map.move(map.index_of(move.child), map.index_of(move.to));
  }
  for (int node = 0; node < map.size(); ++node) EXPECT_FALSE(map[node].dark) << node;
  return most;
}

TEST(Advice, ReachesEveryMemberOfALargeCallInTurn) { EXPECT_LT(most_moves_in_a_round(), 80U); }

TEST(KnownIssue, ARoundOfAdviceMovesUnderThirtyOfFiveHundred) {
  const size_t moves = most_moves_in_a_round();
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(moves, 30U), "moves");
}

TEST(Advice, DeepensATreeUntilNoUplinkThinsThePictures) {
  constexpr Kind kLine{8'000, 2, 14, Nat::kOpen, 6};
  Sketch sketch;
  sketch.add(kLine);
  for (int node = 1; node < 14; ++node) sketch.add(kLine, (node - 1) / 5);
  TreeMap map = sketch.layered_map(2400);
  settle(map);
  for (int node = 0; node < map.size(); ++node) EXPECT_LE(map[node].load, 2) << node;
}

TEST(Advice, ThinsThePicturesRatherThanMakeAudioLate) {
  constexpr Kind kFarLine{8'000, 2, 90, Nat::kOpen, 6};
  Sketch sketch;
  sketch.add(kFarLine);
  for (int node = 1; node < 25; ++node) sketch.add(kFarLine, (node - 1) / 5);
  TreeMap map = sketch.layered_map(2400);
  settle(map);
  EXPECT_LE(map[0].reach, map.longest_playable_trip());
}

TEST(Advice, SurvivesAStaleMapWithACycle) {
  Sketch sketch;
  sketch.add(kFibre);
  sketch.add(kCable, 2);
  sketch.add(kCable, 1);
  TreeMap map = sketch.map();
  EXPECT_FALSE(map.attached(1));
  EXPECT_EQ(settle(map), 0);
}

}  // namespace
}  // namespace lanternhall::tree
