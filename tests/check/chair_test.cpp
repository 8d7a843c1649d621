#include "check/scripted_call.h"

namespace lanternhall::check {
namespace {

using enum EventKind;

class Chaired : public ScriptedCall {
 protected:
  static constexpr NodeId kStranger = kNodes;

  Chaired() {
    for (NodeId node = 0; node < kNodes; ++node) {
      everyone_applies(kJoin, node);
      say(node, PeerState::kConnected);
    }
  }
  void everyone_applies(EventKind kind, NodeId from, const std::string& target = {},
                        const std::string& text = {}) {
    everyone_says(Applied{++index, kind, name(from), target, text});
  }
  void everyone_says(const Event& event) {
    for (NodeId node = 0; node < kNodes; ++node) observer.on_event(now, node, event);
  }
  void stranger_comes_to_a_lobby() {
    observer.requested(now, 0, {1, RequestKind::kDoor, "lobby"});
    everyone_applies(kDoor, 0, {}, "lobby");
    everyone_says(MeetingState{.door = DoorState::kLobby});
    play(3s);
    add_peer(kStranger);
    say(kStranger, PeerState::kWaiting);
  }
  void raise_hand(NodeId node) {
    observer.requested(now, node, {1, RequestKind::kRaiseHand});
    everyone_applies(kHandRaised, node);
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
  EXPECT_EQ(violations(), (Counts{{"hands", kNodes}}));
}

}  // namespace
}  // namespace lanternhall::check
