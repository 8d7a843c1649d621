#include <gmock/gmock.h>

#include "core/membership/names.h"
#include "log/call.h"

namespace lanternhall::log_test {
namespace {

using control::look_alike;
using testing::ElementsAre;
using testing::HasSubstr;

TEST(Names, ThatDifferOnlyInvisiblyAreOne) {
  for (const char* other :
       {"Zo\u00eb\u200b Li", "\ufeffZo\u00eb Li", "Z\u00ado\u00eb Li\u200d", "Zoe\u0308 Li",
        "Zo\u00eb\u00a0Li", "Zo\u00eb  Li", "Zo\u00eb Li\u3164", "Zo\u00eb Li\u2800",
        "Zo\u00eb\ufe0f Li", "Z\u043e\u00eb Li", "\uff3ao\u00eb Li", "Zoe\u034f\u0308 Li"}) {
    EXPECT_TRUE(look_alike("Zo\u00eb Li", other)) << other;
  }
  EXPECT_TRUE(look_alike("ada", "\u0430da"));
  EXPECT_TRUE(look_alike("", "\u200b\u00a0"));
}

TEST(Names, ThatPeopleCanTellApartAreTwo) {
  for (const auto& [one, other] : {std::pair("Bern", "Bem"),
                                   {"m1", "ml"},
                                   {"Ada", "ada"},
                                   {"Zoe", "Zo\u00eb"},
                                   {"Jo Ann", "JoAnn"},
                                   {"李", "季"}}) {
    EXPECT_FALSE(look_alike(one, other)) << one;
  }
}

class Membership : public testing::Test {
 protected:
  Membership() { call.gather(7); }

  bool carried_out(Node& node, RequestKind kind, const std::string& target = {}) {
    const RequestId id = node.request(kind, target, kind == RequestKind::kChat ? node.name() : "");
    EXPECT_TRUE(call.converges()) << call.describe();
    return node.acked(id);
  }
  void leave(Node& node) {
    node.input([](ControlLog& log) { log.leave(); });
    call.run_for(3s);
  }
  // Empty if it was let in.
  std::string refusal_of(const std::string& name) {
    const Node& stranger = call.add(name);
    call.run_for(2s);
    EXPECT_EQ(stranger.log().join_status() == JoinStatus::kMember,
              stranger.told.join_refusal.empty());
    return stranger.told.join_refusal;
  }
  std::vector<std::string> moderators() const {
    std::vector<std::string> names;
    for (const Member& member : call[5].log().roster().members()) {
      if (member.moderator) names.push_back(member.name);
    }
    return names;
  }

  Call call;
};

TEST_F(Membership, AModeratorsNameIsKeptHoweverLongSheIsAway) {
  EXPECT_THAT(refusal_of("m0"), HasSubstr("taken"));
  call[0].pause_for(2min);
  call.run_for(6s);
  EXPECT_THAT(refusal_of("m0"), HasSubstr("taken"));
  call.run_for(1min);
  EXPECT_THAT(refusal_of("m0"), HasSubstr("kept for a moderator who is away"));
  call.run_for(1min);

  EXPECT_TRUE(call[0].running());
  EXPECT_TRUE(call.converges());
}

TEST_F(Membership, AGuestsNameIsFreeOnceItHasBeenDroppedAndNeverHasTwoHolders) {
  call[6].pause_for(2min);
  call.run_for(6s);
  EXPECT_THAT(refusal_of("m6"), HasSubstr("taken"));
  call.run_for(1min);
  EXPECT_EQ(refusal_of("M6"), "");
  call.run_for(1min);

  EXPECT_THAT(call[6].told.join_refusal, HasSubstr("taken"));
  EXPECT_TRUE(call.converges());
}

TEST_F(Membership, NamesThatDifferOnlyInCapitalsAreOne) {
  EXPECT_THAT(refusal_of("M3"), HasSubstr("taken"));
  const Node& one = call.add("\u00c9mile Roy");
  const Node& other = call.add("\u00e9mile roy");
  call.run_for(2s);
  EXPECT_NE(one.running(), other.running());
}

TEST_F(Membership, AGuestWhoLeavesGivesItsNameUpAndAModeratorDoesNot) {
  leave(call[6]);
  leave(call[0]);

  EXPECT_EQ(refusal_of("m6"), "");
  EXPECT_THAT(refusal_of("m0"), HasSubstr("kept"));
}

TEST_F(Membership, ANameThatLooksTakenOrBlankIsRefused) {
  EXPECT_THAT(refusal_of("m\u200b3"), HasSubstr("taken"));
  EXPECT_THAT(refusal_of("\u200b"), HasSubstr("visible"));

  const Node& one = call.add("Zo\u00eb");
  const Node& other = call.add("Zoe\u0308");
  call.run_for(2s);
  EXPECT_NE(one.running(), other.running());
}

TEST_F(Membership, AnOrderFindsItsTargetHoweverTheNameIsTyped) {
  const Node& target = call.add("Zoe\u0308");
  ASSERT_TRUE(call.converges());

  EXPECT_TRUE(carried_out(call[0], RequestKind::kMute, "Zo\u00eb"));
  EXPECT_TRUE(call[3].log().view().silences(target.id()));
}

TEST_F(Membership, SomeoneWhoIsNotMutedSucceedsTheLastModeratorWhoMayReturn) {
  const std::string eldest = call[0].log().roster().members()[1].name;
  const std::string next = call[0].log().roster().members()[2].name;
  ASSERT_TRUE(carried_out(call[0], RequestKind::kMute, eldest));
  leave(call[0]);
  ASSERT_THAT(moderators(), ElementsAre(next));
  EXPECT_TRUE(
      carried_out(call.node(call[5].log().roster().find(next)->id), RequestKind::kUnmute, eldest));

  call[0].start();
  EXPECT_TRUE(carried_out(call[0], RequestKind::kMute, eldest));
}

TEST_F(Membership, AModeratorWhoCrashesIsSucceededAfterTenSeconds) {
  call[0].kill();
  call.run_for(9s);
  EXPECT_THAT(moderators(), ElementsAre("m0"));
  call.run_for(4s);
  EXPECT_THAT(moderators(), ElementsAre("m0", testing::Ne("m0")));
  call.run_for(22s);
  EXPECT_THAT(moderators(), ElementsAre(testing::Ne("m0")));
}

TEST_F(Membership, AKickKeepsStrangersOutUntilTheyHaveTheNewInvite) {
  ASSERT_TRUE(carried_out(call[0], RequestKind::kKick, "m6"));
  const std::optional<Secret> code = call[3].told.invites.at(0).code;
  Node& stranger = call.add("again");
  call.run_for(2s);
  EXPECT_TRUE(stranger.log().view().waits);
  EXPECT_THAT(stranger.told.events, testing::IsEmpty());
  EXPECT_TRUE(call[3].log().shuts_out(stranger.id()));

  stranger.invite_code = code;
  stranger.start();
  ASSERT_TRUE(call.converges());
  ASSERT_TRUE(carried_out(call[0], RequestKind::kKick, "again"));
  EXPECT_THAT(stranger.told.invites, testing::IsEmpty());
  Node& third = call.add();
  third.invite_code = code;
  third.start();
  call.run_for(2s);
  EXPECT_TRUE(third.log().view().waits && third.told.events.empty());
}

TEST_F(Membership, KicksLockOutNobodyWhoWasAway) {
  call[4].kill();
  call[4].disk = {};
  leave(call[3]);
  call.run_for(40s);
  ASSERT_TRUE(carried_out(call[0], RequestKind::kKick, "m6"));
  ASSERT_TRUE(carried_out(call[0], RequestKind::kKick, "m2"));

  for (Node* node : {&call[3], &call[4]}) {
    node->start();
    EXPECT_TRUE(carried_out(*node, RequestKind::kChat));
    EXPECT_EQ(node->told.invites.back().code, call[0].told.invites.back().code);
  }
}

TEST_F(Membership, AKickWhoseHostDiesAtAnyMomentNeverLeavesTheOldInviteWorking) {
  for (Duration lives = 0ms; lives <= 200ms; lives += 10ms) {
    Call trial;
    trial.gather(7);
    trial[0].request(RequestKind::kPromote, "m5");
    trial.run_for(1s);
    const RequestId kick = trial[5].request(RequestKind::kKick, "m6");
    trial.run_for(lives);
    trial[0].kill();
    ASSERT_TRUE(trial.run_until([&] { return trial[5].acked(kick); }, 10s));
    const Node& stranger = trial.add();
    trial.run_for(3s);

    EXPECT_TRUE(stranger.log().view().waits && stranger.told.events.empty());
    EXPECT_TRUE(trial[3].told.invites.back().code);
  }
}

TEST_F(Membership, AVoterObeysAModeratorsOrderBeforeItIsKnownToBeCommitted) {
  const Node& voter = call.heir();
  call.lose([](const Datagram& sent) { return sent.as<control::AppendReply>().has_value(); });
  call[0].request(RequestKind::kMute, "m6");
  call[4].request(RequestKind::kMute, "m5");
  call.run_for(90ms);

  EXPECT_FALSE(voter.log().roster().silenced(call[6].id()));
  EXPECT_TRUE(voter.log().view().silences(call[6].id()));
  EXPECT_FALSE(voter.log().view().silences(call[5].id()));
}

}  // namespace
}  // namespace lanternhall::log_test
