// Moves that follow each other faster than the map does.

#include "support/story.h"

namespace lanternhall::story {
namespace {

bool is_within(const Story& call, std::string member, const std::string& top) {
  while (!member.empty() && member != top) member = call.parent(member);
  return member == top;
}

TEST(HastyMoves, AreNotRefusedByWhatTheNewParentsMapStillShows) {
  Story call({.video_kbps = 0});
  const Names names{"ada", "bo", "cy", "di", "eli", "fay"};
  call.join_all(names, {.link = kFibre});
  call.run_for(3s);
  Random random(1);
  for (int moves = 0; moves < 1000;) {
    const std::string& mover = names[random.below(names.size())];
    const std::string& to = names[random.below(names.size())];
    if (is_within(call, to, mover) || call.parent(mover) == to) continue;
    ASSERT_EQ(call.await(call.move(mover, to)), Answer::kAcked) << "move " << moves;
    ++moves;
  }
}

}  // namespace
}  // namespace lanternhall::story
