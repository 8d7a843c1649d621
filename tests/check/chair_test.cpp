#include "check/scripted_call.h"

namespace lanternhall::check {
namespace {

using enum EventKind;

class Chaired : public ScriptedCall {
 protected:
  static constexpr Seat kStranger = kSeats;

  Chaired() {
    for (Seat seat = 0; seat < kSeats; ++seat) {
      everyone_applies(kJoin, seat);
      say(seat, PeerState::kConnected);
    }
  }
  void everyone_applies(EventKind kind, Seat from, const std::string& target = {},
                        const std::string& text = {}) {
    everyone_says(Applied{++index, kind, name(from), target, text});
  }
  void everyone_says(const Event& event) {
    for (Seat seat = 0; seat < kSeats; ++seat) observer.on_event(now, seat, event);
  }
  void stranger_comes_to_a_lobby() {
    observer.requested(now, 0, {1, RequestKind::kDoor, "lobby"});
    everyone_applies(kDoor, 0, {}, "lobby");
    everyone_says(MeetingState{.door = DoorState::kLobby});
    play(3s);
    add_peer(kStranger);
    say(kStranger, PeerState::kWaiting);
  }
  void raise_hand(Seat seat) {
    observer.requested(now, seat, {1, RequestKind::kRaiseHand});
    everyone_applies(kHandRaised, seat);
  }

  uint64_t index = 0;
};

TEST_F(Chaired, OneWhoWaitsIsOwedNothingAndMayJoinOnceAdmitted) {
  stranger_comes_to_a_lobby();
  play(10s);
  observer.requested(now, 0, {2, RequestKind::kAdmit, name(kStranger)});
  everyone_applies(kAdmit, 0, name(kStranger));
  observer.on_control_received(now, kStranger, 1);
  everyone_applies(kJoin, kStranger);
  EXPECT_EQ(violations(), Counts{});
}

TEST_F(Chaired, WaitingIsNoExcuseAtAnOpenDoor) {
  add_peer(kStranger);
  say(kStranger, PeerState::kWaiting);
  play(10s);
  EXPECT_TRUE(violations().contains("orphaned"));
}

TEST_F(Chaired, MediaAnEventANameOrAnAddressIsABreach) {
  stranger_comes_to_a_lobby();
  deliver(kStranger, audio_stamp());
  observer.on_event(now, kStranger, Applied{1, kJoin, name(0)});
  observer.on_event(now, kStranger, HostChanged{name(0), 1});
  observer.on_control_received(now, kStranger, 1);
  EXPECT_EQ(violations(), (Counts{{"outsider", 4}}));
}

TEST_F(Chaired, AJoinThatNobodyAdmittedIsABreach) {
  stranger_comes_to_a_lobby();
  everyone_applies(kJoin, kStranger);
  EXPECT_EQ(violations(), (Counts{{"outsider", 1}}));
}

TEST_F(Chaired, HandsInAnotherOrderAreCaught) {
  raise_hand(3);
  raise_hand(1);
  everyone_says(MeetingState{.hands = {"p3", "p1"}});
  play(1s);
  EXPECT_EQ(violations(), Counts{});
  observer.on_event(now, 2, MeetingState{.hands = {"p1", "p3"}});
  play(1s);
  EXPECT_EQ(violations(), (Counts{{"hands", 1}}));
}

TEST_F(Chaired, AHandThatIsNotShownIsCaught) {
  raise_hand(3);
  play(1s);
  EXPECT_EQ(violations(), (Counts{{"hands", kSeats}}));
}

}  // namespace
}  // namespace lanternhall::check
