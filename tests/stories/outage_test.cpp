#include "stories/kept_calls.h"
#include "stories/talking.h"

// With every server down, one more ordinary thing happens: a restart, a leave or a shut lid.
namespace lanternhall::story {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using enum RequestKind;

// Ada moderates, Bo hosts and Cy talks.
class InAnOutage : public testing::Test {
 protected:
  void begin(const Person& all_but_the_host = {}) {
    call.join("ada", all_but_the_host);
    call.join("bo");
    call.join_all({"cy", "di", "ed", "flo"}, all_but_the_host);
    call.run_for(3s);
    if (call.host() != "bo") {
      ASSERT_EQ(call.await(call.transfer_host("ada", "bo")), Answer::kAcked);
    }
    call.give_floor("cy");
    call.run_for(3s);
    call.set_rendezvous_up(false);
    call.run_for(7s);
  }
  void restart(const std::string& name) {
    call.kill(name);
    call.restart(name);
    call.run_for(5s);
  }
  void order_about_cy(RequestKind kind) {
    call.order("ada", kind, "cy");
    call.run_for(2s);
  }
  bool hears_cy(const std::string& name) { return packets_heard(call, name, "cy", 2, 1s) > 0; }
  bool hears(const std::string& name, Duration within = 1s) {
    const size_t before = call.diary(name).arrivals.size();
    call.run_for(within);
    return call.diary(name).arrivals.size() > before;
  }
  Names lines(const std::string& at, UnsavedLine::Fate fate = UnsavedLine::Fate::kWaiting) const {
    Names texts;
    for (const UnsavedLine& line : call.diary(at).all<UnsavedLine>()) {
      if (line.fate == fate) texts.push_back(line.text);
    }
    return texts;
  }

  Story call{{.video_kbps = 0, .council = CouncilPolicy::kServers}};
};

enum class Going : uint8_t { kSleeps, kLeaves, kRestarts };
class InAnOutageWhoseModerator : public InAnOutage, public testing::WithParamInterface<Going> {};

TEST_P(InAnOutageWhoseModerator, HerKickStillHolds) {
  begin();
  call.order("ada", kKick, "flo");
  call.run_for(3s);
  call.count_as_cut_off("flo", true);
  if (GetParam() == Going::kSleeps) call.pause("ada");
  if (GetParam() == Going::kLeaves) call.leave("ada");
  if (GetParam() == Going::kRestarts) restart("ada");
  EXPECT_FALSE(hears("flo", 20s));
  call.kill("ed");
  call.restart("ed");
  call.chat("di", "now that she is gone");
  EXPECT_FALSE(hears("flo", 10s));
  EXPECT_THAT(lines("flo"), IsEmpty());
  EXPECT_THAT(lines("ed"), ElementsAre("now that she is gone"));
  for (const char* name : {"bo", "cy", "di", "ed"})
    EXPECT_TRUE(call.stats(name).members.back().muted) << name;
  call.set_rendezvous_up(true);
  say(call, "di", "the chat goes on", 15s);
}

INSTANTIATE_TEST_SUITE_P(, InAnOutageWhoseModerator,
                         testing::Values(Going::kSleeps, Going::kLeaves, Going::kRestarts));

TEST_F(InAnOutage, AMuteIsLiftedThoughTheHostThatLoggedItHasGone) {
  begin();
  order_about_cy(kMute);
  call.leave("bo");
  call.run_for(8s);
  ASSERT_FALSE(hears_cy("di"));
  order_about_cy(kUnmute);
  call.kill("ada");
  call.run_for(10s);
  for (const char* name : {"di", "ed", "flo"}) EXPECT_TRUE(hears_cy(name)) << name;
}

TEST_F(InAnOutage, AModeratorLiftsTheMuteThatShePutOnBeforeHerRestart) {
  begin();
  for (const RequestKind kind : {kMute, kUnmute, kMute, kUnmute}) {
    order_about_cy(kind);
    restart("ada");
    call.run_for(5s);
    for (const char* name : {"ada", "bo", "di"}) EXPECT_EQ(hears_cy(name), kind == kUnmute) << name;
  }
}

TEST_F(InAnOutage, AMemberThatMissedTheEndOfAMuteLearnsOfIt) {
  begin();
  order_about_cy(kMute);
  call.partition({"ed"});
  order_about_cy(kUnmute);
  call.kill("ada");
  call.heal();
  call.run_for(3s);
  EXPECT_TRUE(hears_cy("ed"));
}

// The host logs the mute and the lock, but holds the kick back, and the unmute behind that.
TEST_F(InAnOutage, AMuteIsLiftedBehindAKickThatTheHostHoldsBack) {
  begin();
  order_about_cy(kMute);
  call.order("ada", kDoor, "locked");
  call.order("ada", kKick, "flo");
  order_about_cy(kUnmute);
  for (const char* name : {"ada", "bo", "di", "ed"}) EXPECT_TRUE(hears_cy(name)) << name;
}

TEST_F(InAnOutage, AKickIsLiftedByItsAuthorsUnban) {
  begin();
  call.order("ada", kKick, "flo");
  call.run_for(3s);
  ASSERT_FALSE(hears("flo"));
  const Ticket unban = call.order("ada", kUnban, "flo");
  EXPECT_TRUE(hears("flo", 5s));
  call.set_rendezvous_up(true);
  EXPECT_EQ(call.await(unban), Answer::kAcked);
}

TEST_F(InAnOutage, TheOnlyRelayRestartsAndFeedsTheCallAgain) {
  begin({.max_children = 0});
  for (int run = 0; run < 2; ++run) {
    restart("bo");
    for (const char* name : {"ada", "bo", "di"}) EXPECT_TRUE(hears(name)) << name;
  }
  call.set_rendezvous_up(true);
  EXPECT_TRUE(call.settle());
}

TEST_F(InAnOutage, AModeratorWhoHasRestartedIsReadAndObeyed) {
  begin();
  call.chat("ada", "one moment");
  call.run_for(1s);
  restart("ada");
  EXPECT_THAT(lines("di", UnsavedLine::Fate::kUnknown), ElementsAre("one moment"));
  call.order("ada", kMuteMicrophone, "di");
  const Ticket kick = call.order("ada", kKick, "flo");
  const Ticket line = call.chat("ada", "order, please");
  call.run_for(2s);
  EXPECT_FALSE(hears("flo"));
  EXPECT_THAT(call.diary("di").all<MicrophoneMuted>(), testing::SizeIs(1));
  EXPECT_THAT(lines("di"), ElementsAre("one moment", "order, please"));
  EXPECT_THAT(lines("flo"), ElementsAre("one moment"));
  call.set_rendezvous_up(true);
  EXPECT_EQ(call.await(kick), Answer::kAcked);
  EXPECT_EQ(call.await(line), Answer::kAcked);
  call.run_for(1s);
  EXPECT_THAT(lines("di", UnsavedLine::Fate::kSaved), testing::Contains("order, please"));
}

TEST_F(InAnOutage, AMutedGuestRestartsAndListensAndIsHeardOnceUnmuted) {
  begin();
  order_about_cy(kMute);
  restart("cy");
  EXPECT_TRUE(hears("cy"));
  EXPECT_FALSE(hears_cy("di"));
  order_about_cy(kUnmute);
  EXPECT_TRUE(hears_cy("di"));
}

TEST_F(InAnOutage, AMemberThatRestartsIsShownEveryLine) {
  begin({.max_children = 0});
  call.chat("ada", "before");
  call.run_for(1s);
  restart("di");
  call.chat("ada", "after");
  call.run_for(1s);
  EXPECT_THAT(lines("di"), ElementsAre("before", "before", "after"));
}

TEST_F(InAnOutage, AMistypedNameIsRefusedAndHoldsUpNoMuteOfAMicrophone) {
  begin();
  const Ticket slip = call.order("ada", kMuteMicrophone, "dj");
  const Ticket all = call.order("ada", kMuteAll, {});
  call.run_for(2s);
  EXPECT_EQ(call.answer(slip), Answer::kRefused);
  EXPECT_THAT(call.diary("di").all<MicrophoneMuted>(), testing::SizeIs(1));
  call.set_rendezvous_up(true);
  EXPECT_EQ(call.await(all), Answer::kAcked);
  EXPECT_THAT(call.diary("ada").all<Refused>(), testing::SizeIs(1));
}

TEST_F(InAnOutage, TheHostGetsReadyToSleep) {
  begin();
  call.tell("bo", [](Peer& peer, Time now) { peer.prepare_to_sleep(now); });
  EXPECT_TRUE(call.run_until([&] { return call.peer("bo").ready_to_sleep(); }));
  EXPECT_THAT(call.stats("bo").children, IsEmpty());
}

TEST(AfterAnOutage, NoLineThatFollowedAWaitingKickIsStoredAheadOfIt) {
  Story call({.video_kbps = 0, .council = CouncilPolicy::kServers});
  call.join_all({"ada", "bo", "cy"});
  call.run_for(3s);
  call.set_rendezvous_up(false);
  call.order("ada", kDoor, "locked");
  call.order("ada", kKick, "cy");
  call.run_for(1s);
  const Ticket line = call.chat("bo", "good riddance");
  call.run_for(8s);
  call.set_rendezvous_up(true);
  EXPECT_EQ(call.await(line), Answer::kAcked);
  EXPECT_EQ(call.diary("bo").all<Applied>().rbegin()[1].kind, EventKind::kKick);
}

TEST(AfterAnOutage, AHostWhomTheStandInKickedMeanwhileHostsNoMore) {
  for (uint64_t seed = 1; seed <= 6; ++seed) {
    SCOPED_TRACE(seed);
    Story call({.seed = seed, .video_kbps = 0, .council = CouncilPolicy::kServers});
    call.join_all({"ada", "bo", "cy"});
    call.leave("ada");
    call.run_for(5s);
    std::string stand_in = "bo";
    std::string pest = "cy";
    if (!call.stats("bo").members.at(0).stand_in) std::swap(stand_in, pest);
    if (call.host() != pest) {
      ASSERT_EQ(call.await(call.transfer_host(stand_in, pest)), Answer::kAcked);
    }
    call.set_rendezvous_up(false);
    call.run_for(8s);
    for (const char* slip : {"b", "c"}) call.order(stand_in, kKick, slip);
    const Ticket kick = call.order(stand_in, kKick, pest);
    call.run_for(seed % 2 == 0 ? 4s : 40s);
    call.mark();
    call.set_rendezvous_up(true);
    call.impair({stand_in}, {.loss = {1}}, 1500ms);
    EXPECT_EQ(call.await(kick), Answer::kAcked);
    EXPECT_EQ(call.count(pest, TraceKind::kElected), 0U);
  }
}

}  // namespace
}  // namespace lanternhall::story
