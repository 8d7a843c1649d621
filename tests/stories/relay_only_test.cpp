#include "support/story.h"

// A member that only lends its machine.
namespace lanternhall::story {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

const Person kRelay{.link = kFibre, .max_children = 64, .relay_only = true};

class ARelayOnlyMember : public testing::Test {
 protected:
  ARelayOnlyMember() {
    call.join("ada", {.link = kPhone});
    call.join("box", kRelay);
    call.join("bo", {.link = kPhone});
  }
  Names those_who(const std::string& asked, bool MemberSummary::*trait) const {
    Names names;
    for (const MemberSummary& member : call.stats(asked).members) {
      if (member.*trait) names.push_back(member.name);
    }
    return names;
  }
  std::string refusal_of(const Ticket& ticket) {
    EXPECT_EQ(call.await(ticket), Answer::kRefused);
    return call.diary(ticket.who).all<Refused>().back().why;
  }

  Story call;
};

TEST_F(ARelayOnlyMember, BecomesTheRootAndIsListedForWhatItIs) {
  ASSERT_TRUE(call.run_until([&] { return call.host() == "box"; }, 30s));
  call.join("cy");
  for (const char* name : {"ada", "box", "cy"})
    EXPECT_THAT(those_who(name, &MemberSummary::relay_only), ElementsAre("box")) << name;
}

TEST_F(ARelayOnlyMember, HasNoSayAndCannotBeGivenAny) {
  EXPECT_THAT(refusal_of(call.chat("box", "hello")), HasSubstr("only relays"));
  EXPECT_THAT(refusal_of(call.order("ada", RequestKind::kPromote, "box")),
              HasSubstr("only relays"));
  EXPECT_THAT(call.chats("bo"), IsEmpty());
}

TEST_F(ARelayOnlyMember, DoesNotStandInThoughThereIsNobodyElse) {
  ASSERT_EQ(call.await(call.order("ada", RequestKind::kMute, "bo")), Answer::kAcked);
  call.leave("ada");
  call.run_for(15s);
  EXPECT_THAT(those_who("bo", &MemberSummary::moderator), IsEmpty());
}

TEST_F(ARelayOnlyMember, GivesNoChatToAStrangerWhoComesAfterThePeopleHaveCrashed) {
  ASSERT_TRUE(call.run_until([&] { return call.host() == "box"; }, 30s));
  ASSERT_EQ(call.await(call.chat("bo", "between us")), Answer::kAcked);
  call.join("cy");
  call.run_for(2s);
  EXPECT_THAT(call.chats("cy"), ElementsAre("between us"));
  for (const char* name : {"ada", "bo", "cy"}) call.kill(name);
  call.run_for(3s);
  call.arrive("stranger");
  ASSERT_TRUE(call.run_until([&] { return call.state("stranger") == PeerState::kConnected; }, 6s));
  call.run_for(2s);
  EXPECT_THAT(call.chats("stranger"), IsEmpty());
}

TEST_F(ARelayOnlyMember, LeavesAfterTheLastPersonWhoseChatNoNewcomerGets) {
  ASSERT_EQ(call.await(call.chat("bo", "between us")), Answer::kAcked);
  call.leave("ada");
  call.run_for(3s);
  ASSERT_EQ(call.state("box"), PeerState::kConnected);
  call.leave("bo");
  call.run_for(5s);
  EXPECT_EQ(call.diary("box").all<StateChanged>().back().state, PeerState::kLeft);
  call.arrive("cy");
  ASSERT_TRUE(call.run_until([&] { return call.state("cy") == PeerState::kConnected; }, 60s));
  EXPECT_THAT(call.chats("cy"), IsEmpty());
}

TEST_F(ARelayOnlyMember, ThatHangsKeepsNoMeetingOpen) {
  ASSERT_EQ(call.await(call.chat("bo", "between us")), Answer::kAcked);
  call.pause("box");
  call.run_for(2s);
  call.leave("ada");
  call.run_for(2s);
  call.leave("bo");
  call.run_for(2s);
  call.arrive("cy");
  ASSERT_TRUE(call.run_until([&] { return call.state("cy") == PeerState::kConnected; }, 60s));
  EXPECT_THAT(call.chats("cy"), IsEmpty());
}

TEST_F(ARelayOnlyMember, GivesNoChatToAStrangerWhoComesAsThePeopleCrash) {
  ASSERT_TRUE(call.run_until([&] { return call.host() == "box"; }, 30s));
  ASSERT_EQ(call.await(call.chat("bo", "between us")), Answer::kAcked);
  for (const char* name : {"ada", "bo"}) call.kill(name);
  call.arrive("stranger");
  ASSERT_TRUE(call.run_until([&] { return call.state("stranger") == PeerState::kConnected; }, 6s));
  call.run_for(2s);
  EXPECT_THAT(call.chats("stranger"), IsEmpty());
}

}  // namespace
}  // namespace lanternhall::story
