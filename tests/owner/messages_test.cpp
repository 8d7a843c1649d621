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
