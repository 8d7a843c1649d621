#include "stories/chaired_call.h"

// Orders whose author or target is absent.
namespace lanternhall::story {
namespace {

using enum RequestKind;

class MissedOrders : public ChairedCall {
 protected:
  MissedOrders() {
    call.join_all({"ada", "bo", "cy"});
    call.run_for(3s);
  }
  std::string stand_in() const {
    for (const MemberSummary& member : call.stats("bo").members) {
      if (member.stand_in) return member.name;
    }
    return {};
  }
};

TEST_P(MissedOrders, AStandInIsAGuestUnderALimitOnChat) {
  ask("ada", kWhoMayChat, "moderators");
  call.leave("ada");
  ASSERT_TRUE(call.run_until([&] { return !stand_in().empty(); }));
  EXPECT_EQ(call.await(call.chat(stand_in(), "buy my book")), Answer::kRefused);
}

TEST_P(MissedOrders, AGuestStandsInForAChairWhoHasBeenSilentForTenSeconds) {
  for (const char* host : {"ada", "bo"}) {
    ASSERT_EQ(call.await(call.transfer_host("ada", host)), Answer::kAcked);
    call.run_for(3s);
    call.pause("ada");
    call.run_for(9s);
    EXPECT_EQ(stand_in(), "");
    call.run_for(4s);
    EXPECT_NE(stand_in(), "");
    call.wake("ada");
    call.run_for(6s);
    EXPECT_EQ(stand_in(), "");
  }
}

TEST_P(MissedOrders, AGuestWhoMissedAMuteOfMicrophonesIsNotHeardUntilItKnows) {
  call.partition({"cy"}, 8s);
  for (int line = 0; line < 100; ++line) call.chat("ada", std::string(800, 'x'));
  call.run_for(7s);
  ask("ada", kMuteAll);
  while (call.diary("cy").all<MicrophoneMuted>().empty()) {
    call.give_floor("cy");
    call.run_for(5ms);
  }
  for (const Arrival& heard : call.diary("ada").arrivals) ASSERT_NE(heard.stamp.speaker, 2U);
}

INSTANTIATE_TEST_SUITE_P(, MissedOrders, kBothCouncils, name_of_council);

}  // namespace
}  // namespace lanternhall::story
