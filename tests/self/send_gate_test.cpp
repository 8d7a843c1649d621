#include "core/self/send_gate.h"

#include <gtest/gtest.h>

namespace lanternhall {
namespace {

using enum SendGate::Source;
using enum SendGate::Verdict;

constexpr Time at(int seconds) { return Time(std::chrono::seconds(seconds)); }

TEST(SendGate, EachSwitchClosesOnlyItsOwnSource) {
  SendGate gate;
  gate.set_switches({.camera = false}, at(1));
  EXPECT_EQ(gate.judge(kMicrophone, at(0)), kOpen);
  EXPECT_EQ(gate.judge(kCamera, at(2)), kOff);
  EXPECT_EQ(gate.judge(kScreen, at(0)), kOpen);
}

TEST(SendGate, AScreensSoundPassesOnlyWithItsScreenAndIsNoMicrophone) {
  SendGate gate;
  gate.set_switches({.microphone = false, .screen_sound = true}, at(1));
  EXPECT_EQ(gate.judge(kMicrophone, at(2)), kOpen);
  EXPECT_FALSE(gate.live().microphone);
  gate.set_screen_barred(true, at(3));
  EXPECT_EQ(gate.judge(kMicrophone, at(4)), kOff);
}

TEST(SendGate, WhatWasTakenInBehindASwitchStaysThere) {
  SendGate gate;
  gate.set_switches({.microphone = false}, at(1));
  gate.set_switches({}, at(5));
  gate.set_switches({.camera = false}, at(7));
  EXPECT_EQ(gate.judge(kMicrophone, at(4)), kHidden);
  EXPECT_EQ(gate.judge(kMicrophone, at(5)), kOpen);
}

TEST(SendGate, ComingBackSwitchesNothingOn) {
  SendGate gate;
  gate.set_switches({.microphone = false}, at(1));
  gate.set_away(true, at(2));
  EXPECT_EQ(gate.live(), (Devices{false, false, false}));
  gate.set_away(false, at(4));
  EXPECT_EQ(gate.judge(kMicrophone, at(5)), kOff);
  EXPECT_EQ(gate.judge(kCamera, at(3)), kHidden);
  EXPECT_EQ(gate.judge(kCamera, at(4)), kOpen);
}

TEST(SendGate, ASwitchThatGoesOnWhileAwayCountsFromTheReturn) {
  SendGate gate;
  gate.set_switches({.microphone = false}, at(1));
  gate.set_away(true, at(2));
  gate.set_switches({}, at(3));
  EXPECT_EQ(gate.judge(kMicrophone, at(4)), kOff);
  gate.set_away(false, at(5));
  EXPECT_EQ(gate.judge(kMicrophone, at(4)), kHidden);
}

TEST(SendGate, AScreenThatBeginsAgainKeepsItsFirstPacketButNotPastItsSwitch) {
  SendGate gate;
  gate.set_screen_ended(true);
  EXPECT_EQ(gate.judge(kScreen, at(1)), kOff);
  gate.set_screen_ended(false);
  EXPECT_EQ(gate.judge(kScreen, at(1)), kOpen);
  gate.set_switches({.screen = false}, at(2));
  gate.set_screen_ended(false);
  EXPECT_EQ(gate.judge(kScreen, at(3)), kOff);
}

TEST(SendGate, AMuteHidesAllUntilItIsSeenToEnd) {
  SendGate gate;
  EXPECT_EQ(gate.follow_mute(at(1), false, kLongAgo), std::nullopt);
  EXPECT_EQ(gate.follow_mute(at(2), true, kLongAgo), kNever);
  gate.set_switches({}, at(3));
  EXPECT_EQ(gate.judge(kMicrophone, at(4)), kHidden);
  EXPECT_EQ(gate.follow_mute(at(6), false, at(5)), kNever);
  EXPECT_EQ(gate.judge(kMicrophone, at(5)), kHidden);
  EXPECT_EQ(gate.judge(kMicrophone, at(6)), kOpen);
}

TEST(SendGate, AMuteThatCameAndWentUnseenHidesAllBeforeItsEnd) {
  SendGate gate;
  EXPECT_EQ(gate.follow_mute(at(9), false, at(5)), at(5));
  EXPECT_EQ(gate.judge(kScreen, at(4)), kHidden);
  EXPECT_EQ(gate.judge(kScreen, at(5)), kOpen);
}

}  // namespace
}  // namespace lanternhall
