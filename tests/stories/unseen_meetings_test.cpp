// A lone server loses events of which the moderator who reopens the call has never heard.

#include "core/keeper/wire/authority.h"
#include "stories/lost_calls.h"

namespace lanternhall::story {
namespace {

using enum RequestKind;
using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

void order(Story& call, const std::string& who, RequestKind kind, const std::string& target) {
  EXPECT_EQ(call.await(call.order(who, kind, target), 20s), Answer::kAcked) << target;
}

uint64_t index_of(const Story& call, const std::string& who, const std::string& text) {
  for (const Applied& event : call.diary(who).all<Applied>()) {
    if (event.text == text) return event.index;
  }
  return 0;
}

// Ada is alone and cut off while Bo comes, acts and leaves. Then the server loses its logs.
void miss_a_visit(Story& call, const std::function<void()>& act) {
  leave_in_turn(call, {"pest", "bo"});
  call.run_for(3s);
  call.partition({"ada"});
  call.restart("bo");
  act();
  call.kill("bo");
  suffer(call, Loss::kLogs);
  call.heal();
}

TEST(AReopeningThatWaits, DoesNotAskForOneToJoinWhoseKickKeepsHimFromAnswering) {
  Story call(with_a_lone_server());
  call.join_all({"ada", "bo", "pest"});
  call.run_for(3s);
  call.set_server_up(0, false, DiskFate::kEmpty);
  call.run_for(15s);
  const Ticket kick = call.order("ada", kKick, "pest");
  call.run_for(5s);
  call.set_server_up(0, true);
  call.run_for(5s);
  call.submit("ada", {.kind = kReopen});
  call.run_for(5s);
  EXPECT_THAT(call.diary("ada").all<StateChanged>().back().why,
              HasSubstr("pest cannot answer while a kick waits"));
  call.submit("ada", forced_reopening());
  EXPECT_EQ(call.await(kick, 15s), Answer::kAcked);
}

TEST(AReopeningThatWaits, DoesNotWaitAgainForOneWhoCameAndGaveUp) {
  Story call(with_a_lone_server());
  call.join_all({"ada", "bo", "cy"});
  leave_in_turn(call, {"ada", "cy"});
  say(call, "bo", "later");
  leave_in_turn(call, {"bo"});
  suffer(call, Loss::kLogs);
  call.restart("ada");
  ASSERT_TRUE(call.run_until([&] { return is_told_to_reopen(call, "ada"); }, 20s));
  const Ticket asked = call.submit("ada", {.kind = kReopen});
  call.restart("bo");
  call.run_for(10s);
  leave_in_turn(call, {"bo"});
  call.run_for(10s);
  EXPECT_THAT(awaited_by(call, "ada"), ElementsAre("cy"));

  call.restart("cy");
  ASSERT_EQ(call.await(asked, 15s), Answer::kAcked);
  call.restart("bo");
  say(call, "bo", "back", 15s);
  EXPECT_THAT(call.chats("ada"), Contains("later"));
}

TEST(AReopeningThatWaits, IsNotSparedForAVisitorWhoOnlyJoinedAndUsesNoIndexOfHis) {
  play_unchecked(with_a_lone_server(), [](Story& call) {
    call.join_all({"ada", "bo", "pest"});
    miss_a_visit(call, [&] { EXPECT_TRUE(call.run_until([&] { return call.host() == "bo"; })); });
    reopen_without(call, "ada", {"bo"});
    say(call, "ada", "back");
    const Applied join = call.diary("bo").all<Applied>().back();
    EXPECT_EQ(join.kind, EventKind::kJoin);
    for (const Applied& event : call.diary("ada").all<Applied>())
      EXPECT_NE(event.index, join.index);
    EXPECT_GT(index_of(call, "ada", "back"), join.index + 1000);
  });
}

TEST(AnUnaskedReopening, WaitsForAModeratorWhoMayHaveKickedSomeone) {
  play_unchecked(with_a_lone_server(), [](Story& call) {
    call.join_all({"ada", "bo", "pest"});
    order(call, "ada", kPromote, "bo");
    miss_a_visit(call, [&] { order(call, "bo", kKick, "pest"); });
    call.restart("pest");
    call.run_for(20s);
    EXPECT_EQ(call.host(), "");
    call.restart("bo");
    say(call, "ada", "back", 20s);
    EXPECT_TRUE(call.run_until([&] { return !call.is_up("pest"); }, 20s));
  });
}

TEST(AnUnaskedReopening, FollowsNoSilenceInWhichAGuestCouldHaveStoodIn) {
  play_unchecked(with_a_lone_server(), [](Story& call) {
    call.join_all({"ada", "bo", "pest"});
    miss_a_visit(call, [&] {
      EXPECT_TRUE(call.run_until(
          [&] {
            return std::ranges::any_of(call.stats("bo").members, [](const MemberSummary& one) {
              return one.name == "bo" && one.moderator;
            });
          },
          14s));
      order(call, "bo", kKick, "pest");
    });
    call.run_for(20s);
    EXPECT_EQ(call.host(), "");
    EXPECT_TRUE(is_told_to_reopen(call, "ada"));
  });
}

// Bo, a moderator, leaves the first meeting last. Ada, the owner, holds a second without him.
void miss_a_meeting(Story& call) {
  call.join_all({"ada", "bo", "pest"});
  order(call, "ada", kPromote, "bo");
  leave_in_turn(call, {"pest", "ada", "bo"});
  call.restart("ada");
  say(call, "ada", "carried");
  order(call, "ada", kKick, "pest");
  leave_in_turn(call, {"ada"});
  suffer(call, Loss::kLogs);
  call.restart("bo");
}

TEST(AModeratorWhoLeftLast, WaitsForFormerMembersWhoMayHaveMetSince) {
  Story call(with_a_lone_server());
  miss_a_meeting(call);
  const Ticket asked = call.submit("bo", {.kind = kReopen});
  EXPECT_EQ(call.await(asked, 1min), Answer::kNone);
  EXPECT_THAT(awaited_by(call, "bo"), ElementsAre("ada", "pest"));
  call.restart("ada");
  EXPECT_EQ(call.await(asked, 20s), Answer::kAcked);
  EXPECT_THAT(call.chats("bo"), ElementsAre("carried"));
}

class TheOwnerOfALostKick : public testing::TestWithParam<bool> {
 protected:
  static void return_to_a_fork(Story& call) {
    miss_a_meeting(call);
    reopen_without(call, "bo", {"ada", "pest"});
    say(call, "bo", "other");
    if (!GetParam()) leave_in_turn(call, {"bo"});
    call.restart("ada");
  }
};

TEST_P(TheOwnerOfALostKick, TakesTheCallBackOnlyByForce) {
  play_unchecked(with_a_lone_server(), [](Story& call) {
    return_to_a_fork(call);
    ASSERT_TRUE(call.run_until([&] { return is_told_to_reopen(call, "ada"); }, 20s));
    EXPECT_THAT(last_reason(call, "ada"), HasSubstr("without the removal of pest"));
    EXPECT_EQ(call.await(call.submit("ada", {.kind = kReopen}), 20s), Answer::kNone);
    EXPECT_THAT(awaited_by(call, "ada"), ElementsAre("bo"));
    EXPECT_EQ(call.await(call.submit("ada", forced_reopening()), 20s), Answer::kAcked);
    say(call, "ada", "ours again");
    EXPECT_THAT(call.chats("ada"), ElementsAre("carried", "ours again"));
    call.restart("pest");
    EXPECT_TRUE(call.run_until([&] { return !call.is_up("pest"); }, 20s));
  });
}

TEST_P(TheOwnerOfALostKick, AcceptsTheOtherBranchByLeaving) {
  play_unchecked(with_a_lone_server(), [](Story& call) {
    return_to_a_fork(call);
    ASSERT_TRUE(call.run_until([&] { return is_told_to_reopen(call, "ada"); }, 20s));
    EXPECT_THAT(call.diary("ada").all<JoinRefused>(), IsEmpty());
    leave_in_turn(call, {"ada"});
    EXPECT_THAT(call.diary("ada").all<JoinRefused>(),
                Contains(testing::FieldsAre(HasSubstr("Join again"), Cause::kForked)));
  });
}

INSTANTIATE_TEST_SUITE_P(WhileTheReopenerStaysOrNot, TheOwnerOfALostKick, testing::Bool());

TEST(TheOwner, IsOnlyToldOfAForkIfItsKickWasRepeatedThere) {
  play_unchecked(with_a_lone_server(), [](Story& call) {
    miss_a_meeting(call);
    reopen_without(call, "bo", {"ada", "pest"});
    order(call, "bo", kKick, "pest");
    call.restart("ada");
    EXPECT_TRUE(call.run_until([&] { return !call.is_up("ada"); }, 20s));
  });
}

void lose_every_disk(Story& call, size_t servers, bool reboots) {
  for (size_t server = 0; server < servers; ++server) {
    call.set_server_up(server, false, DiskFate::kEmpty);
    if (reboots) *call.keeper_config(server).memory = {};
  }
  call.set_rendezvous_up(true);
}

// Whether the visitor is a stranger, how many servers there are, and whether their machines reboot.
class AVisitWithinTenSeconds : public testing::TestWithParam<std::tuple<bool, uint32_t, bool>> {};

TEST_P(AVisitWithinTenSeconds, IsAnsweredAtOnceAndNotLostToAnUnaskedReopening) {
  const std::string visitor = std::get<0>(GetParam()) ? "stranger" : "bo";
  const Setting setting{.video_kbps = 0,
                        .council = CouncilPolicy::kServers,
                        .servers = std::get<1>(GetParam()),
                        .finalised = true};
  play_unchecked(setting, [&](Story& call) {
    call.join_all({"ada", "bo"});
    leave_in_turn(call, {"bo"});
    call.run_for(3s);
    call.partition({"ada"});
    visitor == "bo" ? call.restart(visitor) : call.arrive(visitor);
    say(call, visitor, "carried");
    call.kill(visitor);
    lose_every_disk(call, setting.servers, std::get<2>(GetParam()));
    call.heal();
    call.run_for(20s);
    EXPECT_EQ(call.host(), "");
    EXPECT_TRUE(is_told_to_reopen(call, "ada"));

    call.restart(visitor);
    call.run_for(3s);
    call.submit("ada", forced_reopening());
    say(call, "ada", "back", 20s);
    EXPECT_THAT(call.chats("ada"), ElementsAre("carried", "back"));
  });
}

INSTANTIATE_TEST_SUITE_P(Any, AVisitWithinTenSeconds,
                         testing::Combine(testing::Bool(), testing::Values(1U, 3U),
                                          testing::Bool()));

// The meeting's moderator may run release 0.6.0, which would reopen within 10 s without asking who
// has hosted since. The visitor is a guest, or the owner at its first join.
TEST(AVisitorToACallUnderTheLastRules, IsAnsweredOnlyWhenItIsTooLateForThat) {
  for (const bool is_owner : {false, true}) {
    play_unchecked(with_a_lone_server(), [&](Story& call) {
      const Secret owner{7};
      Deed deed;
      call.outfit([&](PeerConfig& config) {
        const CipherSuite& suite = *config.suite;
        if (config.name == "ada")
          deed = {suite.signing_key(owner).key,
                  suite.member_id(suite.signing_key(config.identity).key)};
        config.owner = deed.owner;
        config.deed = keeper::id_of(suite, deed);
        if (config.name == "visitor" && is_owner) config.identity = owner;
      });
      call.join_all({"ada", "bo"});
      call.run_for(3s);
      call.partition({"ada", "bo"});
      const Time cut = call.now();
      call.join("visitor");
      const Ticket line = call.chat("visitor", "carried");
      call.run_for(cut + 9s - call.now());
      EXPECT_EQ(call.answer(line), Answer::kNone);
      EXPECT_THAT(last_reason(call, "visitor"), HasSubstr("wait for up to 10 s"));
      EXPECT_EQ(call.await(line, 2s), Answer::kAcked);
    });
  }
}

// Ada's line is in no log but her own when she crashes, and Bo's takes its place.
struct Aftermath {
  bool uses_his_index = false;
  Names chats;
};

Aftermath reopen_after_a_hosts_crash(uint32_t servers, Duration after_her_line) {
  Aftermath aftermath;
  const Setting setting{.video_kbps = 0, .council = CouncilPolicy::kServers, .servers = servers};
  play_unchecked(setting, [&](Story& call) {
    call.join_all({"ada", "bo"});
    say(call, "ada", "confirmed");
    call.partition({"ada"});
    call.chat("ada", "unconfirmed");
    call.run_for(after_her_line);
    call.kill("ada");
    say(call, "bo", "carried");
    call.kill("bo");
    lose_every_disk(call, servers, false);
    call.heal();
    call.restart("ada");
    reopen_without(call, "ada", {"bo"});
    say(call, "ada", "back");
    const std::vector<Applied> events = call.diary("ada").all<Applied>();
    aftermath = {std::ranges::count(events, index_of(call, "bo", "carried"), &Applied::index) > 0,
                 call.chats("ada")};
  });
  return aftermath;
}

class ACrashedHost : public testing::TestWithParam<std::pair<uint32_t, Duration>> {};

TEST_P(ACrashedHost, GivesNoIndexToAnEntryThatItNeverConfirmed) {
  const Aftermath aftermath = reopen_after_a_hosts_crash(GetParam().first, GetParam().second);
  EXPECT_FALSE(aftermath.uses_his_index);
  EXPECT_THAT(aftermath.chats, ElementsAre("confirmed", "back"));
}

INSTANTIATE_TEST_SUITE_P(WithOneServerOrThree, ACrashedHost,
                         testing::Values(std::pair(1U, 20ms), std::pair(3U, 500ms)));

TEST(KnownIssue, AHostOfThreeServersGivesNoIndexToTheEntryOfItsLastMoment) {
  const Aftermath aftermath = reopen_after_a_hosts_crash(3, 20ms);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(aftermath.uses_his_index), "uses_his_index");
}

TEST(AForcedReopening, KeepsALineThatItsHostAcknowledgedInTheInstantOfItsCrash) {
  Story call(with_a_lone_server());
  call.join_all({"ada", "bo"});
  say(call, "ada", "confirmed");
  for (const char* name : {"ada", "bo"}) call.kill(name);
  suffer(call, Loss::kLogs);
  call.restart("ada");
  const size_t seen = call.diary("ada").all<Applied>().size();
  reopen_without(call, "ada", {"bo"});
  const std::vector<Applied> events = call.diary("ada").all<Applied>();
  EXPECT_EQ(std::ranges::count(std::span(events).subspan(seen), "confirmed", &Applied::text), 1);
}

void miss_a_meeting_of_strangers(Story& call, bool reboots) {
  call.join("ada");
  leave_in_turn(call, {"ada"});
  call.join("sam");
  say(call, "sam", "carried");
  leave_in_turn(call, {"sam"});
  call.set_rendezvous_up(false);
  call.run_for(1min);
  lose_every_disk(call, 1, reboots);
  call.restart("ada");
}

TEST(AMeetingOfStrangers, IsAwaitedIfTheServersMachineRemembersItsHost) {
  Story call(with_a_lone_server());
  miss_a_meeting_of_strangers(call, false);
  const Ticket asked = call.submit("ada", {.kind = kReopen});
  EXPECT_EQ(call.await(asked, 1min), Answer::kNone);
  EXPECT_THAT(awaited_by(call, "ada"), ElementsAre("an unknown guest"));
  call.restart("sam");
  EXPECT_EQ(call.await(asked, 20s), Answer::kAcked);
  EXPECT_THAT(call.chats("ada"), ElementsAre("carried"));
}

// No wait could be for them, since the reopener and the server get the same bytes whether or not
// Sam exists: see TwinStories.
TEST(KnownIssue, AMeetingOfStrangersIsKeptThoughTheServersMachineHasRebooted) {
  bool is_kept = false;
  play_unchecked(with_a_lone_server(), [&](Story& call) {
    miss_a_meeting_of_strangers(call, true);
    const Answer answer = call.await(call.submit("ada", {.kind = kReopen}), 1min);
    is_kept = answer != Answer::kAcked || !call.chats("ada").empty();
  });
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_kept), "is_kept");
}

// No disk or memory but Sam's shows that he exists, so his meeting is kept apart, and never
// overwritten.
TEST(AMeetingOfStrangers, IsNotReplacedAtItsHoldersByAReopeningThatNeverSawIt) {
  play_unchecked(with_a_lone_server(), [](Story& call) {
    miss_a_meeting_of_strangers(call, true);
    reopen_without(call, "ada", {});
    say(call, "ada", "back");
    EXPECT_GT(index_of(call, "ada", "back"), index_of(call, "sam", "carried") + 1000);
    call.restart("sam");
    ASSERT_TRUE(call.run_until([&] { return !call.is_up("sam"); }, 20s));
    EXPECT_THAT(call.diary("sam").all<JoinRefused>(),
                ElementsAre(testing::FieldsAre(HasSubstr("forked"), Cause::kForked)));
  });
}

}  // namespace
}  // namespace lanternhall::story
