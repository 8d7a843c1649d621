#include "owner/owned_call.h"

namespace lanternhall::story {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using enum RequestKind;

class Votes : public OwnedCall {
 protected:
  Votes() {
    grants = {{"bo", {"u2"}}, {"bo's phone", {"u2"}}};
    call.join_all({"bo", "cy", "di"});
    open();
  }
  void open() {
    EXPECT_EQ(ask("ada", {.kind = kOpenVote, .text = "Buy a shed?\nYes\nNo"}), "");
    EXPECT_TRUE(call.settle());
    index = vote().index;
  }
  Request ballot(const std::string& choice) const {
    return {.kind = kVote, .target = choice, .vote = index};
  }
  VoteState vote(const std::string& at = "ada") const {
    return call.peer(at).meeting().vote.value_or(VoteState{});
  }

  uint64_t index = 0;
};

TEST_F(Votes, BallotsThatAreCastAsTheHostDiesCountOnceAndEveryoneHasOneResult) {
  make_host_and_kill("di");
  const std::array tickets{call.submit("bo", ballot("Yes")), call.submit("cy", ballot("No")),
                           call.submit("ada", ballot("Yes"))};
  for (const Ticket& ticket : tickets) EXPECT_EQ(call.await(ticket), Answer::kAcked);
  ASSERT_EQ(ask("ada", kDeleteChat), "");  // newcomers then start from a snapshot
  call.join("ed");
  ASSERT_EQ(ask("ada", kCloseVote), "");
  ASSERT_TRUE(call.settle());
  EXPECT_THAT(vote().totals, ElementsAre(2, 1));
  EXPECT_EQ(vote().electorate, 4);
  EXPECT_FALSE(vote().is_open);
  for (const char* name : {"bo", "cy", "ed"}) EXPECT_EQ(vote(name), vote()) << name;
}

TEST_F(Votes, NobodyVotesTwiceByARestartANewIdentityOrAnotherDevice) {
  ASSERT_EQ(ask("cy", ballot("Yes")), "");
  ASSERT_EQ(ask("bo", ballot("Yes")), "");
  call.kill("cy");
  come_back("cy");
  leave("bo");
  call.join_all({"bo's phone", "cy again"});
  for (const char* name : {"cy", "bo's phone", "cy again"})
    EXPECT_THAT(ask(name, ballot("Yes")), HasSubstr("voted already")) << name;
  EXPECT_THAT(vote().totals, ElementsAre(2, 0));
}

TEST_F(Votes, AnAccountMayChangeItsDeviceBeforeItVotes) {
  leave("bo");
  call.join("bo's phone");
  EXPECT_EQ(ask("bo's phone", ballot("No")), "");
}

TEST_F(Votes, ABallotThatIsHeldUpDoesNotCountInTheNextVote) {
  call.lose(Channel::kLog).from("cy");
  const Ticket late = call.submit("cy", ballot("Yes"));
  ASSERT_EQ(ask("ada", kCloseVote), "");
  ASSERT_EQ(ask("ada", {.kind = kOpenVote, .text = "Sell the land?\nYes\nNo"}), "");
  call.heal();
  EXPECT_EQ(call.await(late), Answer::kRefused);
  EXPECT_THAT(vote().totals, ElementsAre(0, 0));
}

TEST_F(Votes, WrongRequestsAreRefused) {
  EXPECT_THAT(ask("bo", ballot("Maybe")), HasSubstr("none of the vote's choices"));
  EXPECT_EQ(ask("bo", kCloseVote), "not a moderator");
  EXPECT_THAT(ask("ada", {.kind = kOpenVote, .text = "Another?\nYes\nNo"}),
              HasSubstr("still open"));
  EXPECT_THAT(ask("ada", {.kind = kOpenVote, .text = "Alone?\nYes"}), HasSubstr("2 to 10"));
  EXPECT_THAT(ask("ada", {.kind = kOpenVote, .text = "Twice?\nYes\nYes"}), HasSubstr("the same"));
}

}  // namespace
}  // namespace lanternhall::story
