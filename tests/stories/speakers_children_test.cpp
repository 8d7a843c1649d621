// A speaker's own children get its audio only once its parent has echoed that it is in the tree.

#include "support/story.h"

namespace lanternhall::story {
namespace {

class SpeakersChildren : public testing::TestWithParam<int> {};

// A standby's pulse brings the speaker its newest packet before any echo of the earlier ones.
TEST_P(SpeakersChildren, GetEveryPacketWhenTheRootDies) {
  Story story({.seed = static_cast<uint64_t>(GetParam()), .video_kbps = 0});
  story.join("ada", {.link = kFibre});
  story.join("bo", {.link = kFibre});
  story.join("cy", {.link = kPhone});
  story.join_all({"di", "ed"});
  story.place("cy", "ada");
  story.place("di", "cy");
  story.give_floor("cy");
  story.impair({"cy"}, {.loss = {0.1}});
  story.run_for(2s + 3ms * GetParam());
  ASSERT_EQ(story.parent("di"), "cy");

  story.mark();

  story.kill("ada");
  story.run_for(3s);

  for (const char* name : {"bo", "di", "ed"}) EXPECT_EQ(story.missed(name), 0) << name;
}

INSTANTIATE_TEST_SUITE_P(AtAnyMoment, SpeakersChildren, testing::Range(1, 21));

}  // namespace
}  // namespace lanternhall::story
