#include "stories/kept_calls.h"

// A tab has time for one word as it closes, and cannot tell whether it is only being reloaded.
namespace lanternhall::story {
namespace {

using enum RequestKind;

class ClosingTab : public testing::TestWithParam<std::string> {
 protected:
  ClosingTab() {
    call.join_all({"ada", "bo"});
    for (const char* name : {"ada", "bo"})
      EXPECT_EQ(call.await(call.order(name, kRaiseHand, "")), Answer::kAcked);
    EXPECT_EQ(call.await(call.order("ada", kMute, "bo")), Answer::kAcked);
    call.run_for(2s);
  }
  std::string other() const { return GetParam() == "ada" ? "bo" : "ada"; }
  bool is_muted(const std::string& name) const {
    return std::ranges::any_of(call.stats(name).members, [&](const MemberSummary& member) {
      return member.name == name && member.muted;
    });
  }
  void come_back(const std::string& name) {
    call.restart(name);
    EXPECT_TRUE(call.run_until([&] { return call.state(name) == PeerState::kConnected; }));
  }

  Story call{{.video_kbps = 0, .fsync_ms = 100, .council = CouncilPolicy::kServers}};
};

TEST_P(ClosingTab, IsOffTheRosterWithinTenSeconds) {
  call.close_tab(GetParam());
  EXPECT_TRUE(call.run_until([&] { return call.stats(other()).members.size() == 1; }, 10s));
}

TEST_P(ClosingTab, ThatIsBackInThreeSecondsKeepsItsPlaceAndItsHand) {
  call.close_tab(GetParam());
  call.run_for(3s);
  come_back(GetParam());
  call.run_for(40s);
  EXPECT_EQ(call.diary(other()).all<Applied>().back().kind, EventKind::kMute);
  EXPECT_EQ(call.peer(other()).meeting().hands, (Names{"ada", "bo"}));
}

TEST_P(ClosingTab, ShedsNoMuteWhileAnotherStays) {
  call.close_tab(GetParam());
  call.run_for(15s);
  come_back(GetParam());
  EXPECT_TRUE(is_muted("bo"));
}

TEST_P(ClosingTab, EndsTheMutesIfItIsTheLastToSayGoodbye) {
  call.close_tab(other());
  call.run_for(4s);
  call.close_tab(GetParam());
  call.run_for(1min);
  come_back("bo");
  EXPECT_FALSE(is_muted("bo"));
}

TEST_P(ClosingTab, ThatCameBackAndThenCrashedHasSaidNoGoodbye) {
  call.close_tab(GetParam());
  come_back(GetParam());
  call.kill(GetParam());
  call.run_for(10s);
  EXPECT_EQ(call.stats(other()).members.size(), 2U);
  call.close_tab(other());
  call.run_for(1min);
  come_back("bo");
  EXPECT_TRUE(is_muted("bo"));
}

TEST_P(ClosingTab, EndsNoMeetingIfTheOtherThenReloads) {
  say(call, "ada", "agenda");
  call.close_tab(other());
  call.run_for(1s);
  call.close_tab(GetParam());
  call.run_for(1s);
  come_back(GetParam());
  come_back(other());
  call.join("cy");
  ASSERT_TRUE(call.settle());
  EXPECT_TRUE(is_muted("bo"));
  EXPECT_EQ(std::ranges::count(call.diary("ada").all<Applied>(), EventKind::kLeave, &Applied::kind),
            0);
  // It cannot tell this from two tabs that closed together.
  EXPECT_EQ(call.chats("cy"), Names{});
}

INSTANTIATE_TEST_SUITE_P(HostOrGuest, ClosingTab, testing::Values("ada", "bo"));

}  // namespace
}  // namespace lanternhall::story
