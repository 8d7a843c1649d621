#include "support/story.h"

// What a member is told while it has links to the others, but no place on the roster.
namespace lanternhall::story {
namespace {

// Ada owns the call. She has read that she was dropped, and her knocks are lost until `knocks`
// ends.
class DroppedOwner : public testing::Test {
 protected:
  void SetUp() override {
    call.join_all({"ada", "bo", "cy"});
    ASSERT_EQ(call.await(call.transfer_host("ada", "bo")), Answer::kAcked);
    call.give_floor("bo");
    call.count_as_cut_off("ada", true);
    knocks = &call.lose(control::MessageType::kKnock).from("ada");
    errands = &call.lose(control::MessageType::kErrand).from("ada");
    call.partition({"ada"}, 35s);
    call.run_for(35s);
    ASSERT_TRUE(call.run_until([&] { return call.stats("ada").members.size() == 2; }));
  }

  Story call{{.video_kbps = 0}};
  Rule* knocks = nullptr;
  Rule* errands = nullptr;
};

TEST_F(DroppedOwner, StillGetsTheModeratorsLink) {
  EXPECT_TRUE(call.peer("ada").is_appointed());
  EXPECT_FALSE(call.peer("bo").is_appointed());
}

TEST_F(DroppedOwner, HasHerRequestsCarriedOutOnceSheIsBack) {
  const Ticket mute = call.order("ada", RequestKind::kMute, "cy");
  const Ticket transfer = call.transfer_host("ada", "cy");
  call.run_for(1s);
  knocks->end();
  errands->end();
  EXPECT_EQ(call.await(mute), Answer::kAcked);
  EXPECT_EQ(call.await(transfer), Answer::kAcked);
}

// Cy vouches for Bo in an outage, so he gets media. He then has word of a working host too,
// which does not admit him. A host that takes over only to log an `end` does the same.
TEST(ARestartedMember, WhomAWorkingHostDoesNotAdmitSaysSoInTime) {
  Story call({.video_kbps = 0});
  call.join_all({"ada", "bo", "cy"});
  call.pause_servers(7s);
  call.run_for(4s);
  call.kill("bo");
  call.count_as_cut_off("bo", true);
  Rule& knocks = call.lose(control::MessageType::kKnock).from("bo").to("ada");
  Rule& errands = call.lose(control::MessageType::kErrand).from("bo");
  call.restart("bo");
  call.run_for(5200ms);
  ASSERT_NE(call.parent("bo"), "");
  ASSERT_EQ(call.state("bo"), PeerState::kDisconnected);
  EXPECT_THAT(call.diary("bo").all<StateChanged>().back().why, testing::HasSubstr("admitted"));

  knocks.end();
  errands.end();
  EXPECT_TRUE(call.run_until([&] { return call.state("bo") == PeerState::kConnected; }, 2s));
}

// Bo's folder holds the join of his second run, which was never committed. Cy's word shows that,
// and is good for it although she also holds a mute of Bo.
TEST(ARestartedMember, ListensInAnOutageThoughAMuteOfItAndItsLastJoinWait) {
  Story call({.video_kbps = 0});
  call.join_all({"ada", "bo", "cy"});
  call.give_floor("cy");
  call.run_for(2s);
  call.set_rendezvous_up(false);
  call.run_for(5s);
  call.kill("bo");
  call.restart("bo");
  call.run_for(3s);
  call.order("ada", RequestKind::kMute, "bo");
  call.run_for(2s);
  call.kill("ada");
  call.run_for(3s);
  call.kill("bo");
  call.restart("bo");
  EXPECT_TRUE(call.run_until([&] { return call.parent("bo") == "cy"; }, 5s));
  EXPECT_FALSE(call.peer("bo").may_send());
}

}  // namespace
}  // namespace lanternhall::story
