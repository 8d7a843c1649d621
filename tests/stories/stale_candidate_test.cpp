#include "support/story.h"

// Committed entries reach a member by the tree too, whether or not it hears their leader.
namespace lanternhall::story {
namespace {

using control::MessageType;

TEST(BeatenCandidate, IsNotElectedByVotersWhoWereSeatedSince) {
  Story call(seated_members({.video_kbps = 0}));
  const Names everyone{"ada", "bo", "cy", "di", "eli", "fay", "gus"};
  call.join_all(everyone);
  call.run_for(5s);
  const auto first_to = [&](TraceKind step) {
    std::string found;
    EXPECT_TRUE(call.run_until([&] {
      for (const std::string& name : everyone) found = call.count(name, step) > 0 ? name : found;
      return !found.empty();
    }));
    return found;
  };
  const Names voters = call.voters();
  call.mark();
  Rule& ballots = call.lose(MessageType::kBallot);
  call.kill("ada");
  const std::string beaten = first_to(TraceKind::kStood);
  ballots.from(beaten);
  call.lose(MessageType::kSuspicion).from(beaten);
  call.lose(MessageType::kAppend).to(beaten);
  const std::string winner = first_to(TraceKind::kHostBegan);
  for (const std::string& name : voters) {
    if (name != "ada" && name != beaten && name != winner) call.leave(name);
  }
  ballots.end();
  call.run_for(1s);

  EXPECT_EQ(call.count(beaten, TraceKind::kElected), 0U);
  call.heal();
  EXPECT_TRUE(call.settle());
}

}  // namespace
}  // namespace lanternhall::story
