#include "core/tree/map_rows.h"

#include <gtest/gtest.h>

#include <algorithm>

#include "core/base/random.h"
#include "core/link/transport.h"

namespace lanternhall::tree {
namespace {

std::vector<MapRow> rows_of(size_t members) {
  std::vector<MapRow> rows;
  for (uint32_t i = 0; i < members; ++i) rows.push_back({i + 1, static_cast<uint16_t>(i / 8)});
  return rows;
}

// One message. Gives its size.
size_t pass(const MapRows& from, MapRows& to) {
  std::array<uint8_t, kMessageBudget> storage;
  Writer out(storage);
  const uint64_t through = from.write_changes(to.number(), out);
  EXPECT_TRUE(to.read_changes(to.number(), through, out.written()));
  return out.size();
}

void catch_up(const MapRows& from, MapRows& to) {
  for (int message = 0; message < 20; ++message) pass(from, to);
}

TEST(MapRows, OneChangeInACallOf500TakesAFewBytes) {
  std::vector<MapRow> rows = rows_of(500);
  MapRows root;
  MapRows child;
  root.publish(rows);
  catch_up(root, child);
  rows[400].parent = 300;
  root.publish(rows);
  EXPECT_LT(pass(root, child), 20);
  EXPECT_TRUE(std::ranges::equal(child.rows(), rows));
}

TEST(MapRows, ALeafBehindARelayThatLagsEndsWithTheRootsMap) {
  Random random(1);
  std::vector<MapRow> rows = rows_of(500);
  MapRows root;
  MapRows relay;
  MapRows leaf;
  for (int round = 0; round < 50; ++round) {
    for (uint64_t left = random.below(200); left > 0; --left)
      ++rows[static_cast<size_t>(random.below(rows.size()))].edge_ms;
    root.publish(rows);
    pass(root, relay);
    if (random.chance(0.5)) pass(relay, leaf);
  }
  catch_up(root, relay);
  catch_up(relay, leaf);
  EXPECT_TRUE(std::ranges::equal(leaf.rows(), rows));
}

TEST(MapRows, ANewRootSendsTheRowsThatItHasNotChangedALittleAtATime) {
  const std::vector<MapRow> rows = rows_of(500);
  MapRows root;
  MapRows newcomer;
  root.publish(rows);
  root.begin_epoch();
  while (root.has_unsent_rows()) {
    root.publish(rows);
    EXPECT_LT(pass(root, newcomer), 600);
  }
  EXPECT_TRUE(std::ranges::equal(newcomer.rows(), rows));
}

TEST(MapRows, ChangesThatAreCutShortChangeNothing) {
  MapRows root;
  MapRows child;
  root.publish(rows_of(100));
  std::array<uint8_t, kMessageBudget> storage;
  Writer out(storage);
  const uint64_t through = root.write_changes(0, out);
  EXPECT_FALSE(child.read_changes(0, through, out.written().first(out.size() - 1)));
  EXPECT_TRUE(child.rows().empty());
}

}  // namespace
}  // namespace lanternhall::tree
