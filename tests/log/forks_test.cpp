// Every way in which release 0.3 can have forked a call with four more histories.

#include <gtest/gtest.h>

#include <set>
#include <utility>

#include "core/log/store/lineage.h"

namespace lanternhall::control {
namespace {

constexpr size_t kHistories = 5;

struct History {
  Lineage lineage;
  size_t parent = 0;
  bool met = true;
};
using Story = std::vector<History>;

Lineage as_release_3_stored(const Lineage& lineage) {
  Bytes bytes(lineage.most_bytes());
  Writer out(bytes);
  lineage.write(out);
  Reader in(out.written());
  return Lineage::read_unelected(in);
}

// It goes on from the log of an early leaver of the parent, or of its last one.
History next_history(const Story& story, size_t parent, bool from_last_leaver, bool met) {
  const LogEnd log{parent + 1, 10 * parent + (from_last_leaver ? 9 : 5)};
  History next{as_release_3_stored(story[parent].lineage.forked(story.size(), log)), parent, met};
  size_t last_meeting = met ? story.size() : parent;
  while (!met && !story[last_meeting].met) last_meeting = story[last_meeting].parent;
  next.lineage.note_meeting(last_meeting);
  return next;
}

bool gives_way(const Lineage& own, const Lineage& other) {
  const std::optional<Parting> parting = own.parting_from(other.excerpt(own.id()));
  return parting && parting->own_gives_way();
}

void check(const Story& story) {
  size_t last_meeting = 0;
  for (size_t at = 0; at < story.size(); ++at) last_meeting = story[at].met ? at : last_meeting;
  std::set<size_t> ranks;
  for (size_t one = 0; one < story.size(); ++one) {
    const Lineage& own = story[one].lineage;
    const Lineage restarted = own.forked(100, {100, 100});
    size_t rank = 0;
    for (size_t two = 0; two < story.size(); ++two) {
      if (one == two) continue;
      const Lineage& other = story[two].lineage;
      const bool loses = gives_way(own, other);
      rank += loses ? 1 : 0;
      ASSERT_NE(loses, gives_way(other, own)) << "exactly one of two gives way";
      ASSERT_TRUE(!loses || one != last_meeting) << "the last meeting's branch goes on";
      ASSERT_TRUE(other.knows(own.id()) || gives_way(restarted, other) == loses)
          << "hosting alone after the upgrade changes no verdict";
    }
    ranks.insert(rank);
  }
  ASSERT_EQ(ranks.size(), story.size()) << "the verdicts are one order, whoever meets whom";
}

TEST(ForksOfRelease3, AreJudgedByOneOrderInWhichTheLastMeetingComesFirst) {
  std::vector<Story> stories{Story(1)};
  while (stories.front().size() < kHistories) {
    for (const Story& story : std::exchange(stories, {})) {
      for (size_t choice = 0; choice < 4 * story.size(); ++choice) {
        stories.emplace_back(story).push_back(
            next_history(story, choice / 4, choice % 2 == 1, choice / 2 % 2 == 1));
      }
    }
  }
  ASSERT_EQ(stories.size(), 4 * 8 * 12 * 16);
  for (const Story& story : stories) ASSERT_NO_FATAL_FAILURE(check(story));
}

}  // namespace
}  // namespace lanternhall::control
