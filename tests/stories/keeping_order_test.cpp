#include "stories/chaired_call.h"
#include "stories/lecture.h"

// What a chair runs a meeting with, but for the door.
namespace lanternhall::story {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using enum RequestKind;

class KeepingOrder : public ChairedCall {
 protected:
  KeepingOrder() {
    call.join_all({"ada", "bo", "cy", "di", "ed"});
    call.run_for(2s);
  }
  size_t microphone_mutes(const std::string& of) const {
    return call.diary(of).all<MicrophoneMuted>().size();
  }
};

INSTANTIATE_TEST_SUITE_P(Under, KeepingOrder, kBothCouncils, name_of_council);

TEST_P(KeepingOrder, HandsKeepTheirOrderThroughAChangeOfHostAndForANewcomer) {
  for (const char* name : {"di", "bo", "cy", "di"}) ask(name, kRaiseHand);
  make_host_and_kill("ed");
  call.join("flo");
  ASSERT_TRUE(call.settle());
  for (const char* name : {"ada", "bo", "flo"})
    EXPECT_THAT(meeting(name).hands, ElementsAre("di", "bo", "cy")) << name;
  EXPECT_EQ(refusal_of("bo", kLowerHand, "di"), "not a moderator");
  ask("ada", kLowerHand, "di");
  ask("bo", kLowerHand, "bo");
  ask("bo", kRaiseHand);
  EXPECT_THAT(meeting("bo").hands, ElementsAre("cy", "bo"));
  call.leave("cy");
  EXPECT_TRUE(call.run_until([&] { return meeting("flo").hands == Names{"bo"}; }));
}

TEST_P(KeepingOrder, MutingAllIsOneEventThatSparesModeratorsAndLaterNewcomers) {
  ask("ada", kPromote, "bo");
  ask("ada", kMuteAll);
  ask("ada", kMuteMicrophone, "cy");
  call.join("flo");
  ASSERT_TRUE(call.settle());
  EXPECT_EQ(applied("flo", EventKind::kMuteAll).size(), 1U);
  for (const char* name : {"ada", "bo", "flo"}) EXPECT_EQ(microphone_mutes(name), 0U) << name;
  EXPECT_EQ(microphone_mutes("di"), 1U);
  EXPECT_EQ(microphone_mutes("cy"), 2U);
  EXPECT_EQ(refusal_of("cy", kMuteAll), "not a moderator");
}

TEST_P(KeepingOrder, OnlyModeratorsChatWhileAnyoneMayPost) {
  ask("ada", kWhoMayChat, "moderators");
  EXPECT_EQ(call.await(call.chat("bo", "heckling")), Answer::kRefused);
  EXPECT_EQ(call.await(call.chat("ada", "order")), Answer::kAcked);
  const std::string body("\0\xff vote", 7);
  EXPECT_EQ(call.await(call.submit("bo", {.kind = kPost, .text = body})), Answer::kAcked);
  EXPECT_EQ(call.await(call.submit("bo", {.kind = kPost, .text = std::string(901, 'x')})),
            Answer::kRefused);
  EXPECT_THAT(refusal_of("ada", kWhoMayChat, "nobody"), HasSubstr("`everyone` or `moderators`"));
  ask("ada", kWhoMayChat, "everyone");
  EXPECT_EQ(call.await(call.chat("bo", "sorry")), Answer::kAcked);
  ASSERT_TRUE(call.settle());
  EXPECT_THAT(call.chats("cy"), ElementsAre("order", "sorry"));
  EXPECT_THAT(applied("cy", EventKind::kPost), ElementsAre(testing::Field(&Applied::text, body)));
}

TEST_P(KeepingOrder, ARecordingShowsToNewcomersForAsLongAsItsRunIsInTheCall) {
  ask("ed", kRecording, "on");
  call.join("flo");
  EXPECT_THAT(meeting("flo").recording, ElementsAre("ed"));
  call.partition({"ed"});
  ASSERT_TRUE(call.run_until([&] { return meeting("flo").recording.empty(); }, 45s));
  call.heal();
  ASSERT_TRUE(call.run_until([&] { return meeting("flo").recording == Names{"ed"}; }, 20s));
  call.kill("ed");
  call.restart("ed");
  EXPECT_TRUE(call.run_until([&] { return meeting("flo").recording.empty(); }));
}

TEST_P(KeepingOrder, TheEndSendsEveryoneAwayButNobodyFromTheNextMeeting) {
  const Names everyone{"ada", "bo", "cy", "di", "ed"};
  EXPECT_EQ(refusal_of("bo", kEnd), "not a moderator");
  ask("ada", kEnd);
  for (const std::string& name : everyone)
    ASSERT_TRUE(call.run_until([&] { return !call.is_up(name); }, 25s)) << name;
  call.run_for(40s);
  for (const std::string& name : everyone) call.restart(name);
  ASSERT_TRUE(call.settle(20s));
  for (const std::string& name : everyone) EXPECT_TRUE(call.is_active(name)) << name;
}

TEST_P(KeepingOrder, MutesAndLimitsEndWithTheirMeetingWhileBansAndModeratorsLast) {
  ask("ada", kPromote, "bo");
  ask("ada", kMute, "cy");
  ask("ada", kKick, "ed");
  ask("ada", kWhoMayChat, "moderators");
  part({"di", "cy", "bo", "ada"});
  call.restart("cy");
  call.restart("bo");
  ASSERT_TRUE(call.settle(20s));
  call.run_for(1s);
  for (const MemberSummary& member : call.stats("cy").members) {
    EXPECT_FALSE(member.muted) << member.name;
    EXPECT_EQ(member.moderator, member.name == "bo");
  }
  EXPECT_THAT(applied("bo", EventKind::kUnmute),
              ElementsAre(testing::Field(&Applied::target, "cy")));
  EXPECT_THAT(call.stats("cy").banned, ElementsAre("ed"));
  EXPECT_FALSE(meeting("cy").only_moderators_chat);
}

TEST_P(KeepingOrder, AStandInKeepsOrderButChangesNoRule) {
  call.leave("ada");
  std::string stand_in;
  ASSERT_TRUE(call.run_until([&] {
    for (const MemberSummary& member : call.stats("bo").members) {
      if (member.stand_in) stand_in = member.name;
    }
    return !stand_in.empty();
  }));
  ask(stand_in, kMuteAll);
  EXPECT_THAT(refusal_of(stand_in, kEnd), HasSubstr("stand-in"));
  EXPECT_THAT(refusal_of(stand_in, kDoor, "open"), HasSubstr("stand-in"));
  EXPECT_THAT(refusal_of(stand_in, kWhoMayShare, "everyone"), HasSubstr("stand-in"));
  EXPECT_THAT(applied("bo", EventKind::kEnd), IsEmpty());
}

TEST_P(KeepingOrder, EveryoneHasTheHostsTimeOfAnEvent) {
  const Time before = call.now();
  ASSERT_EQ(call.await(call.chat("bo", "now")), Answer::kAcked);
  call.run_for(5s);
  call.join("flo");
  const uint64_t time_ms = applied("bo", EventKind::kChat).at(0).time_ms;
  EXPECT_NEAR(time_ms, before.time_since_epoch() / 1ms, 200);
  EXPECT_EQ(applied("flo", EventKind::kChat).at(0).time_ms, time_ms);
  for (const Applied& join : applied("flo", EventKind::kJoin))
    EXPECT_EQ(join.begins_meeting, join.from == "ada");
}

TEST(UnsavedMicrophoneMute, ActsWhileTheServersAreDownAndNotAgainWhenItIsSaved) {
  using testing::Field;
  Story call({.video_kbps = 0, .council = CouncilPolicy::kServers});
  call.join_all({"ada", "bo", "cy"});
  call.set_rendezvous_up(false);
  call.order("cy", kMuteMicrophone, "ada");
  const Ticket order = call.order("ada", kMuteAll, "");
  call.run_for(1s);
  EXPECT_THAT(call.diary("bo").all<MicrophoneMuted>(),
              ElementsAre(Field(&MicrophoneMuted::by, "ada")));
  call.run_for(10s);
  call.set_rendezvous_up(true);
  ASSERT_EQ(call.await(order, 20s), Answer::kAcked);
  ASSERT_TRUE(call.settle());
  EXPECT_THAT(
      call.diary("bo").all<MicrophoneMuted>(),
      ElementsAre(Field(&MicrophoneMuted::index, 0), Field(&MicrophoneMuted::came_ahead, true)));
  EXPECT_THAT(call.diary("ada").all<MicrophoneMuted>(), IsEmpty());
}

TEST(LimitOnSharing, WithdrawsAGuestsScreenAndLetsNoMoreOut) {
  Lecture lecture;
  Story& call = lecture.call;
  lecture.turn();
  call.run_for(1s);
  ASSERT_TRUE(lecture.shows("cy"));
  ASSERT_EQ(call.await(call.order("ada", kWhoMayShare, "moderators")), Answer::kAcked);
  EXPECT_TRUE(call.run_until([&] { return !lecture.shows("cy"); }));
  lecture.turn();
  call.run_for(1s);
  ASSERT_EQ(call.await(call.order("ada", kWhoMayShare, "everyone")), Answer::kAcked);
  call.run_for(5s);
  EXPECT_EQ(lecture.packets_at("cy"), 0U);
  lecture.turn();
  lecture.expect_slide_once_at({"cy"});
}

}  // namespace
}  // namespace lanternhall::story
