#include "owner/owned_call.h"

namespace lanternhall::story {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

class Messages : public OwnedCall {
 protected:
  Messages() {
    call.join_all({"bo", "cy", "di"});
    call.place("cy", "bo");
    call.place("di", "cy");
  }
  static Request message(const std::string& text, const std::string& to = {}, Duration life = 5s) {
    return {.kind = RequestKind::kMessage, .target = to, .text = text, .lifetime = life};
  }
  Names got(const std::string& name) const {
    Names bodies;
    for (const MessageCame& one : call.diary(name).all<MessageCame>()) bodies.push_back(one.body);
    return bodies;
  }
};

TEST_F(Messages, ReachEveryoneOnceUnderLossWithNoServer) {
  call.set_rendezvous_up(false);
  call.lose(Channel::kCourier).from("cy").times(4);
  call.repeat(Channel::kCourier);
  EXPECT_EQ(ask("di", message("hello")), "");
  call.run_for(1s);
  for (const char* name : {"ada", "bo", "cy", "di"})
    EXPECT_THAT(got(name), ElementsAre("hello")) << name;
}

TEST_F(Messages, ReachThoseWhoseRelayHasJustDied) {
  call.kill("bo");
  EXPECT_EQ(ask("ada", message("hello")), "");
  call.run_for(2s);
  EXPECT_THAT(got("di"), ElementsAre("hello"));
}

TEST_F(Messages, AreNotPassedOnOnceTheyHaveExpired) {
  call.lose(Channel::kCourier).to("di");
  EXPECT_EQ(ask("ada", message("brief", "", 1s)), "");
  EXPECT_EQ(ask("ada", message("lasting", "", 10s)), "");
  call.run_for(2s);
  call.heal();
  call.run_for(1s);
  EXPECT_THAT(got("di"), ElementsAre("lasting"));
}

TEST_F(Messages, NeverGoBackToAnAuthorsEarlierOne) {
  call.lose(Channel::kCourier).from("ada").to("bo").times(1);
  call.submit("ada", message("first"));
  call.submit("ada", message("second"));
  call.run_for(1s);
  EXPECT_THAT(got("bo"), ElementsAre("second"));
}

TEST_F(Messages, NeverGoBackEvenOnceTheLaterOneHasExpired) {
  call.delay(Channel::kCourier, 1s).from("ada").to("bo").times(1);
  call.submit("ada", message("first", "", 60ms));
  call.run_for(100ms);
  call.submit("ada", message("second", "", 60ms));
  call.run_for(2s);
  EXPECT_THAT(got("bo"), ElementsAre("second"));
}

TEST_F(Messages, NeverGoBackToTheirAuthorsEarlierRun) {
  call.lose(Channel::kCourier).to("di");
  EXPECT_EQ(ask("bo", message("first", "", 30s)), "");
  call.run_for(500ms);
  call.place("di", "ada");
  call.kill("bo");
  call.restart("bo");
  ASSERT_TRUE(call.settle());
  call.place("di", "bo");
  call.heal();
  EXPECT_EQ(ask("bo", message("second")), "");
  call.run_for(500ms);
  call.place("di", "ada");
  call.run_for(1s);
  EXPECT_THAT(got("di"), ElementsAre("second"));
}

TEST_F(Messages, DoNotComeAgainAfterARestart) {
  EXPECT_EQ(ask("ada", message("one pizza", "di", 30s)), "");
  EXPECT_EQ(ask("ada", message("hello", "", 30s)), "");
  call.run_for(500ms);
  ASSERT_THAT(got("di"), ElementsAre("one pizza", "hello"));
  call.kill("di");
  call.restart("di");
  ASSERT_TRUE(call.settle());
  call.place("di", "ada");
  EXPECT_EQ(ask("ada", message("welcome back")), "");
  call.join("ed");
  call.run_for(2s);
  EXPECT_THAT(got("di"), ElementsAre("one pizza", "hello", "welcome back"));
  EXPECT_THAT(got("ed"), ElementsAre("hello", "welcome back"));
}

TEST_F(Messages, OfManyAuthorsWithinTheirLimitAllArrive) {
  const Names authors{"a0", "a1", "a2", "a3", "a4", "a5", "a6", "a7", "a8", "a9"};
  call.join_all(authors);
  call.run_for(3s);
  for (int round = 0; round < 40; ++round) {
    for (const std::string& author : authors) call.submit(author, message(std::string(300, 'x')));
    call.run_for(250ms);
  }
  call.run_for(1s);
  EXPECT_EQ(got("di").size(), 400);
}

TEST_F(Messages, AreNotTakenFromAMemberThatOnlyRelays) {
  call.join("relay", {.relay_only = true});
  EXPECT_THAT(ask("relay", message("the vote is off")), HasSubstr("only relays"));
  EXPECT_THAT(ask("relay", message("psst", "bo")), HasSubstr("only relays"));
  call.run_for(1s);
  EXPECT_THAT(got("bo"), IsEmpty());
}

TEST_F(Messages, APrivateOneIsOpenedOnlyByItsRecipientWhoConfirmsIt) {
  EXPECT_EQ(ask("ada", message("psst", "di")), "");
  EXPECT_TRUE(call.diary("di").all<MessageCame>().at(0).is_private);
  EXPECT_THAT(got("di"), ElementsAre("psst"));
  for (const char* name : {"ada", "bo", "cy"}) EXPECT_THAT(got(name), IsEmpty()) << name;
  call.kill("di");
  EXPECT_EQ(call.await(call.submit("ada", message("still there?", "di"))), Answer::kUnknown);
  EXPECT_EQ(ask("ada", message("psst", "nobody")), "no such member");
}

TEST_F(Messages, AFloodIsRefusedAtItsAuthor) {
  Ticket last;
  for (int count = 0; count < 12; ++count) last = call.submit("bo", message(std::string(900, 'x')));
  EXPECT_EQ(call.await(last), Answer::kRefused);
  EXPECT_THAT(ask("cy", message(std::string(901, 'x'))), HasSubstr("900 bytes"));
  EXPECT_THAT(ask("cy", message("x", "", 31s)), HasSubstr("30,000"));
}

TEST_F(Messages, NoneReachesSomeoneWhoWasKicked) {
  call.lose(Channel::kLog).to("di");
  ASSERT_EQ(ask("ada", RequestKind::kKick, "di"), "");
  EXPECT_EQ(ask("ada", message("about di")), "");
  call.run_for(2s);
  EXPECT_THAT(got("di"), IsEmpty());
}

TEST_F(Messages, ThatABotHoldsDoNotReachTheNextMeeting) {
  call.join("bot", {.is_service = true});
  EXPECT_EQ(ask("ada", message("of the first meeting", "", 30s)), "");
  call.run_for(500ms);
  for (const char* name : {"di", "cy", "bo", "ada"}) leave(name);
  call.join("ed");
  come_back("ada");
  call.run_for(2s);
  EXPECT_EQ(ask("ada", message("of the second")), "");
  call.run_for(1s);
  EXPECT_THAT(got("bot"), ElementsAre("of the first meeting", "of the second"));
  EXPECT_THAT(got("ed"), ElementsAre("of the second"));
}

}  // namespace
}  // namespace lanternhall::story
