#include "stories/lost_calls.h"

// An office is offline for 45 s, and an outsider comes meanwhile.
namespace lanternhall::story {
namespace {

using enum RequestKind;

const Names kOffice{"ada", "bo", "cy", "pest"};

// The outsider and the server hear nothing of the office in either story, so no program of theirs
// can tell these apart. A meeting must begin in the one, and so it does in the other.
TEST(SplitMeeting, AnOutsiderCannotTellMembersWhoAreOfflineFromMembersWhoHaveGone) {
  const auto seen = [](bool have_gone) {
    Story call(with_a_lone_server());
    call.join_all(kOffice);
    call.partition(kOffice);
    for (const std::string& name : have_gone ? kOffice : Names{}) call.kill(name);
    call.run_for(34s);
    call.join("outsider");
    std::vector<std::pair<uint64_t, bool>> events;
    for (const Applied& event : call.diary("outsider").all<Applied>())
      events.emplace_back(event.index, event.begins_meeting);
    return events;
  };
  EXPECT_TRUE(seen(true).at(0).second);
  EXPECT_EQ(seen(false), seen(true));
}

// They hear each other again at once, and so have no other cause to ask the servers for members.
TEST(SplitMeeting, SleepersWhoWakeAsAnOutsiderIsElectedFindHimAtOnce) {
  for (Duration lead = 2600ms; lead <= 3s; lead += 100ms) {
    Story call({.video_kbps = 0, .council = CouncilPolicy::kServers});
    call.join_all(kOffice);
    call.impair(kOffice, {.delay_ms = 30});
    call.set_rendezvous_up(false);
    call.run_for(20s);
    for (const std::string& name : kOffice) call.pause(name);
    call.set_rendezvous_up(true);
    call.partition(kOffice);
    call.run_for(37s);
    call.arrive("outsider");
    call.run_for(lead);
    for (const std::string& name : kOffice) call.wake(name);
    call.run_for(60ms);
    call.heal();
    const auto have_met = [&] {
      return call.stats("ada").host && call.stats("ada").host == call.stats("outsider").host;
    };
    ASSERT_TRUE(call.run_until([&] { return call.stats("outsider").host.has_value(); }, 3s));
    EXPECT_TRUE(call.run_until(have_met, 1500ms)) << lead / 1ms;
  }
}

Ticket order_while_offline(Story& call, RequestKind kind) {
  call.join_all(kOffice);
  call.partition(kOffice, 45s);
  call.run_for(8s);
  Ticket order = call.order("ada", kind, "pest");
  call.run_for(6s);
  for (const char* name : {"bo", "cy"}) call.chat(name, "good riddance");
  call.run_for(20s);
  call.arrive("outsider");
  return order;
}

TEST(SplitMeeting, AnUnsavedMuteHoldsThroughIt) {
  Story call(with_a_lone_server());
  ASSERT_EQ(call.await(order_while_offline(call, kMute), 30s), Answer::kAcked);
  ASSERT_TRUE(call.settle());
  for (const std::string& name : kOffice) {
    for (const Event& event : call.diary(name).events) {
      const auto* applied = std::get_if<Applied>(&event);
      if (applied && applied->kind == EventKind::kMute) break;
      const auto* mutes = std::get_if<UnsavedMutes>(&event);
      EXPECT_TRUE(!mutes || mutes->names == Names{"pest"}) << name;
    }
  }
}

TEST(SplitMeeting, AnUnsavedKickHoldsThroughIt) {
  for (uint64_t seed = 1; seed <= 6; ++seed) {
    Story call({.seed = seed, .video_kbps = 0, .council = CouncilPolicy::kServers, .servers = 1});
    const Ticket kick = order_while_offline(call, kKick);
    const size_t heard = call.diary("pest").arrivals.size();
    ASSERT_EQ(call.await(kick, 30s), Answer::kAcked);
    call.run_for(3s);
    EXPECT_EQ(call.diary("pest").arrivals.size(), heard) << seed;
    EXPECT_EQ(call.chats("pest"), Names{}) << seed;
    EXPECT_EQ(call.chats("outsider"), Names{}) << seed;
    // Their lines were meant for the meeting that the outsider's has followed.
    for (const char* name : {"bo", "cy"}) {
      const std::vector<Refused> refusals = call.diary(name).all<Refused>();
      ASSERT_EQ(refusals.size(), 1U) << seed;
      EXPECT_EQ(refusals[0].why, "the meeting has ended");
      EXPECT_FALSE(refusals[0].may_have_applied);
    }
    EXPECT_EQ(call.chats("ada"), Names{}) << seed;
  }
}

TEST(SplitMeeting, NotByTheBallotOfOneWhoHasSleptSince) {
  for (uint64_t seed = 1; seed <= 8; ++seed) {
    Story call({.seed = seed, .video_kbps = 0, .council = CouncilPolicy::kServers, .servers = 1});
    call.join_all(kOffice);
    call.run_for(3s);
    call.set_rendezvous_up(false);
    call.kill("ada");
    call.run_for(8s);
    call.pause("bo", 35s);
    call.run_for(35s);
    call.set_rendezvous_up(true);
    ASSERT_TRUE(call.settle());
    EXPECT_EQ(std::ranges::count(call.diary("cy").all<Applied>(), true, &Applied::begins_meeting),
              1)
        << seed;
  }
}

TEST(SplitMeeting, OneWhoWasAloneSwitchesItsMicrophoneOffDespiteANap) {
  Story call(with_a_lone_server());
  call.join_all({"ada", "bo"});
  call.run_for(3s);
  call.pause("bo", 15s);
  call.run_for(100ms);
  call.partition({"bo"}, 40s);
  call.kill("ada");
  call.run_for(35s);
  call.join("outsider");
  const size_t switched_off = call.diary("bo").all<MicrophoneMuted>().size();
  ASSERT_TRUE(call.settle(15s));
  EXPECT_EQ(call.diary("bo").all<MicrophoneMuted>().size(), switched_off + 1);
}

void reload(Story& call, const std::string& name) {
  call.run_for(4s);
  call.kill(name);
  call.restart(name);
  call.run_for(6s);
}

TEST(ReloadInAnOutage, ByEveryoneEndsNoMeeting) {
  Story call(with_a_lone_server());
  call.join_all({"ada", "pest"});
  ASSERT_EQ(call.await(call.order("ada", kMute, "pest")), Answer::kAcked);
  call.partition({"ada", "pest"}, 45s);
  for (const char* name : {"ada", "pest"}) reload(call, name);
  ASSERT_TRUE(call.settle(35s));
  EXPECT_EQ(call.diary("ada").all<Applied>().back().kind, EventKind::kMute);
}

TEST(ReloadInAnOutage, ByEveryoneLiftsNoMuteThoughAnOutsiderSplitsTheMeeting) {
  Story call(with_a_lone_server());
  call.join_all({"ada", "pest"});
  ASSERT_EQ(call.await(call.order("ada", kMute, "pest")), Answer::kAcked);
  call.partition({"ada", "pest"}, 45s);
  for (const char* name : {"ada", "pest"}) reload(call, name);
  call.run_for(14s);
  call.join("outsider");
  say(call, "outsider", "anyone?");
  ASSERT_TRUE(call.settle(25s));
  EXPECT_EQ(std::ranges::count(call.stats("outsider").members, true, &MemberSummary::muted), 1);
}

TEST(ReloadInAnOutage, CarriesNoRequestOrMicrophoneIntoTheNextMeeting) {
  Story call(with_a_lone_server());
  call.join_all({"ada", "bo"});
  call.set_rendezvous_up(false);
  reload(call, "ada");
  const std::array stale{call.chat("ada", "in confidence"), call.order("ada", kEnd, "")};
  call.run_for(2s);
  call.pause("ada");
  call.kill("bo");
  call.set_rendezvous_up(true);
  call.run_for(40s);
  call.join("outsider");
  say(call, "outsider", "anyone?");
  call.wake("ada");
  ASSERT_TRUE(call.settle());
  for (const Ticket& request : stale) EXPECT_EQ(call.answer(request), Answer::kRefused);
  EXPECT_EQ(call.diary("ada").all<MicrophoneMuted>().size(), 2U) << "as it woke, and at the end";
  say(call, "ada", "hello");
  ASSERT_TRUE(call.settle());
  EXPECT_EQ(call.chats("outsider"), (Names{"anyone?", "hello"}));
}

}  // namespace
}  // namespace lanternhall::story
