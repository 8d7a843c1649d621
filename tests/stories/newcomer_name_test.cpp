#include "support/story.h"

// Requests that name a member whose join has not reached the peer that is asked.
namespace lanternhall::story {
namespace {

class NewcomersName : public testing::Test {
 protected:
  NewcomersName() {
    call.join_all({"ada", "bo", "cy", "di"});
    EXPECT_EQ(call.await(call.transfer_host("ada", "bo")), Answer::kAcked);
    call.run_for(3s);
    Rule& news = call.lose(Channel::kLog).to("ada");
    call.join("eli");
    EXPECT_EQ(call.stats("ada").members.size(), 4U);
    news.end();
  }

  Story call;
};

TEST_F(NewcomersName, AMoveWaitsForTheJoin) {
  EXPECT_EQ(call.await(call.move("ada", "eli")), Answer::kAcked);
  EXPECT_EQ(call.parent("ada"), "eli");
}

TEST(SlowNews, AMoveWaitsLongerForTheNameOfANewcomerThatItHears) {
  Story call;
  call.join_all({"ada", "bo", "cy", "di", "eli", "fay"});
  call.run_for(3s);
  Rule& news = call.lose(Channel::kLog).to("fay");
  call.join("gus");
  const Ticket move = call.move("fay", "gus");
  call.run_for(1s);
  news.end();

  EXPECT_EQ(call.await(move), Answer::kAcked);
}

TEST(CrossedMove, DoesNotTakeTheNamedParentBelowTheOneWhoWaitsForIt) {
  Story call;
  call.join_all({"ada", "bo", "cy", "di"});
  for (const char* name : {"bo", "cy"}) call.place(name, "ada");
  call.place("di", "cy");
  call.run_for(1s);
  call.lose(tree::Grant{}).from("di").times(5);
  const Ticket asked = call.move("bo", "di");
  call.move("cy", "bo");

  EXPECT_EQ(call.await(asked), Answer::kAcked);
}

TEST_F(NewcomersName, ATransferWaitsForTheJoin) {
  EXPECT_EQ(call.await(call.transfer_host("ada", "eli")), Answer::kAcked);
  EXPECT_EQ(call.host(), "eli");
}

TEST_F(NewcomersName, AMistypedOneIsRefusedSoon) {
  EXPECT_EQ(call.await(call.move("ada", "ely"), 700ms), Answer::kRefused);
  EXPECT_EQ(call.await(call.transfer_host("ada", "ely"), 700ms), Answer::kRefused);
}

TEST_F(NewcomersName, AMistypedOneDoesNotHoldUpItsCorrection) {
  const Ticket mistyped = call.move("ada", "ely");
  EXPECT_EQ(call.await(call.move("ada", "eli")), Answer::kAcked);
  EXPECT_EQ(call.answer(mistyped), Answer::kRefused);
}

}  // namespace
}  // namespace lanternhall::story
