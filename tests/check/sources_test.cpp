#include "check/scripted_call.h"

namespace lanternhall::check {
namespace {

using enum TraceKind;

// What datagrams really carry, with no admission in the trace.
class Sources : public ScriptedCall {
 protected:
  Sources() {
    for (NodeId from = 0; from < kNodes; ++from) {
      for (NodeId to = 0; to < kNodes; ++to) {
        observer.overhear(now, from, LinkEnd{link(from, to), true});
        observer.overhear(now, to, LinkEnd{link(from, to), false});
      }
    }
  }

  static LinkId link(NodeId from, NodeId to) { return 1 + from * kNodes + to; }

  // A video packet that nobody has had yet.
  void capture(NodeId by = 0, uint16_t bytes = 1000) {
    delivery = delivery_of(
        {.captured = now, .number = ++frames, .speaker = by, .kind = MediaKind::kVideo}, bytes);
    packet = {delivery.packet, now, bytes, by, 0, MediaKind::kVideo};
  }
  void capture_audio() {
    delivery = delivery_of({.captured = now, .number = ++frames}, 80);
    packet = {delivery.packet, now, 80, 0, 0, MediaKind::kAudio};
  }
  void bring(NodeId from, NodeId to) { observer.overhear(now, to, Opened{link(from, to), packet}); }
  void bring_parity(NodeId from, NodeId to) { observer.overhear(now, to, Opened{link(from, to)}); }
  void hand_over(NodeId node, NodeId while_reading) {
    delivery.during = link(while_reading, node);
    observer.on_deliver(now, node, delivery);
  }
  void send(NodeId from, NodeId to) {
    observer.overhear(now, from, Sealed{link(from, to), packet});
  }

  // p2 sends video to these for so long.
  void feed(const std::vector<NodeId>& children, Duration length) {
    for (const Time end = now + length; now < end; play(100ms)) {
      capture();
      bring(0, 2);
      for (const NodeId child : children) send(2, child);
    }
  }

  uint32_t frames = 10'000;
  Delivery delivery;
  Sighting packet;
};

TEST_F(Sources, ADeliveryMustHaveComeFromTheParent) {
  capture();
  bring(2, 3);
  bring(1, 3);
  hand_over(3, 1);
  EXPECT_EQ(violations(), Counts{});
  hand_over(4, 1);
  EXPECT_EQ(violations(), (Counts{{"two_parents", 1}}));
}

TEST_F(Sources, WhatTheOldParentSentCountsOnlyUntilTheSwap) {
  capture();
  bring(1, 3);
  for (const NodeId child : {3, 4}) attach(child, 2, 2);
  hand_over(3, 2);
  EXPECT_EQ(violations(), Counts{});
  bring_parity(2, 4);
  bring(1, 4);
  hand_over(4, 1);
  EXPECT_EQ(violations(), (Counts{{"two_parents", 1}}));
}

TEST_F(Sources, WhatAStandbySentCountsOnlyAfterTheSwap) {
  capture();
  for (const NodeId child : {3, 4}) bring(2, child);
  play(20ms);
  attach(3, 2, 2);
  hand_over(3, 2);
  EXPECT_EQ(violations(), Counts{});
  hand_over(4, 1);
  EXPECT_EQ(violations(), (Counts{{"two_parents", 1}}));
}

TEST_F(Sources, AStandbysAudioCountsOnlyAfterTheSwapHoweverLongItIsHeld) {
  capture_audio();
  for (const NodeId child : {3, 4}) bring(2, child);
  play(20ms);
  attach(3, 2, 2);
  hand_over(3, 2);
  EXPECT_EQ(violations(), Counts{});
  bring_parity(1, 4);
  hand_over(4, 1);
  EXPECT_EQ(violations(), (Counts{{"two_parents", 1}}));
}

TEST_F(Sources, AudioIsNotForwardedUnlessADatagramBroughtIt) {
  trace(1, kSlotGranted, 3, 1, 3);
  capture_audio();
  bring(0, 1);
  send(1, 3);
  EXPECT_EQ(violations(), Counts{});
  capture_audio();
  send(1, 3);
  EXPECT_EQ(violations(), (Counts{{"two_parents", 1}}));
}

TEST_F(Sources, APacketThatIsSplitAnywhereInItsHeadIsStillTraced) {
  constexpr size_t kHeadAt = 300;
  const auto bring_in_two = [&](NodeId from, NodeId to, size_t cut) {
    Bytes message(2 * kHeadAt);
    write_synthetic({.captured = now, .number = frames}, std::span(message).subspan(kHeadAt, 80));
    std::vector<uint32_t> checks;
    for (const ByteView half :
         {ByteView(message).first(kHeadAt + cut), ByteView(message).subspan(kHeadAt + cut)}) {
      Bytes wrapped(6 + half.size() + 3);
      std::ranges::copy(half, wrapped.begin() + 6);
      find_cut_heads(wrapped, checks);
    }
    for (const uint32_t check : checks) {
      observer.overhear(now, to, Opened{link(from, to), std::nullopt, check});
    }
  };
  for (size_t cut = 1; cut < kStampBytes; ++cut) {
    play(20ms);
    capture_audio();
    bring_in_two(1, 3, cut);
    hand_over(3, 1);
  }
  EXPECT_EQ(violations(), Counts{});
  bring_in_two(2, 4, 10);
  hand_over(4, 1);
  EXPECT_EQ(violations(), (Counts{{"two_parents", 1}}));
}

TEST_F(Sources, WhatAFormerChildHadFromAboveIsNoUpload) {
  trace(3, kSlotGranted, 2, 2, 3);
  capture_audio();
  send(2, 3);
  bring(0, 2);
  bring(2, 3);
  play(20ms);
  hand_over(3, 1);
  EXPECT_EQ(violations(), Counts{});
  capture_audio();
  bring(0, 2);
  send(2, 3);
  bring(2, 3);
  play(20ms);
  hand_over(3, 1);
  EXPECT_EQ(violations(), (Counts{{"two_parents", 1}}));
}

TEST_F(Sources, ARebuiltPacketNeedsTheParentsParity) {
  capture();
  bring_parity(1, 3);
  hand_over(3, 1);
  EXPECT_EQ(violations(), Counts{});
  bring_parity(2, 4);
  hand_over(4, 2);
  EXPECT_EQ(violations(), (Counts{{"two_parents", 1}}));
}

TEST_F(Sources, ASmallRebuiltPacketNeedsParityUnlessAllAreTooSmallForItToShow) {
  capture(0, 200);
  hand_over(3, 1);
  capture();
  bring(0, 1);
  capture(0, 200);
  bring_parity(1, 3);
  hand_over(3, 1);
  EXPECT_EQ(violations(), Counts{});
  bring(2, 4);
  play(20ms);
  hand_over(4, 1);
  EXPECT_EQ(violations(), (Counts{{"two_parents", 1}}));
}

TEST_F(Sources, AnUploadIsPassedOnAtOnceButPlayedOnlyOnTheParentsWord) {
  trace(1, kSlotGranted, 4, 1, 3);
  capture(3);
  bring(3, 1);
  send(1, 0);
  send(1, 4);
  bring(1, 0);
  hand_over(0, 1);
  play(20ms);
  hand_over(1, 0);
  EXPECT_EQ(violations(), Counts{});
  capture(3);
  bring(3, 1);
  hand_over(1, 3);
  EXPECT_EQ(violations(), (Counts{{"two_parents", 1}}));
}

TEST_F(Sources, AnUploadMayGoThroughAStandbyToABackupThatIsItsChild) {
  trace(1, kSlotGranted, 3, 1, 3);
  trace(1, kStandbyGranted, 2, 2, 3);
  capture(4);
  bring(2, 1);
  send(1, 3);
  EXPECT_EQ(violations(), Counts{});
  hand_over(1, 2);
  EXPECT_EQ(violations(), (Counts{{"two_parents", 1}}));
}

TEST_F(Sources, AForwardedPacketMustHaveComeFromTheParentToo) {
  trace(1, kSlotGranted, 3, 1, 3);
  capture();
  bring(2, 1);
  send(1, 3);
  EXPECT_EQ(violations(), (Counts{{"two_parents", 1}}));
}

// p2 uploads again what it has had from above, and p1 passes that on to p3, which has a slot there.
class PassingOn : public Sources {
 protected:
  PassingOn() {
    trace(1, kSlotGranted, 3, 1, 3);
    capture(4);
    bring(0, 2);
    bring(2, 1);
  }
};

TEST_F(PassingOn, AnUploadIsNoFeedThoughItsReceiverHoldsASlot) {
  trace(1, kUploadSent, 3, 0);
  send(1, 3);
  EXPECT_EQ(violations(), Counts{});
}

TEST_F(PassingOn, AFeedInTheSameInstantIsStillAFeed) {
  trace(1, kUploadSent, 3, 0);
  send(1, 3);
  trace(1, kFeedSent, 3, 1);
  send(1, 3);
  EXPECT_EQ(violations(), (Counts{{"two_parents", 1}}));
}

TEST_F(PassingOn, AnEarlierUploadOrOneToAnotherExcusesNothing) {
  trace(1, kUploadSent, 0, 0);
  send(1, 3);
  trace(1, kUploadSent, 3, 0);
  play(20ms);
  capture(4);
  send(1, 3);
  EXPECT_EQ(violations(), (Counts{{"two_parents", 2}}));
}

TEST_F(Sources, NothingMayBeSentToAMemberOnceItsKickIsApplied) {
  observer.requested(now, 1, {1, RequestKind::kKick, name(3)});
  observer.on_event(now, 2, Applied{1, EventKind::kKick, name(1), name(3)});
  capture();
  send(1, 3);
  send(2, 4);
  EXPECT_EQ(violations(), Counts{});
  send(2, 3);
  EXPECT_EQ(violations(), (Counts{{"wrong_media", 1}}));
}

TEST_F(Sources, NothingMayBeRelayedToAMemberOnceItsKickIsApplied) {
  observer.requested(now, 1, {1, RequestKind::kKick, name(3)});
  observer.on_event(now, 2, Applied{1, EventKind::kKick, name(1), name(3)});
  capture();
  observer.overhear(now, 2, Sealed{link(2, 4), packet, 0, true});
  EXPECT_EQ(violations(), Counts{});
  observer.overhear(now, 2, Sealed{link(2, 3), packet, 0, true});
  EXPECT_EQ(violations(), (Counts{{"wrong_media", 1}}));
}

TEST_F(Sources, AParentHasThreeSecondsToShedWhatItsTrueUplinkCannotCarry) {
  for (const NodeId child : {3, 4}) trace(2, kSlotGranted, child, 2, 3);
  feed({3, 4}, 5s);
  observer.set_access(now, 2, {.up_kbps = 1500});
  feed({3, 4}, 3s);
  feed({3}, 5s);
  EXPECT_EQ(violations(), Counts{});
  feed({3, 4}, 3500ms);
  EXPECT_EQ(violations(), (Counts{{"overbooked", 1}}));
}

// p2 is booked for two pictures, and its uplink falls to 1,500 kbit/s.
class Capped : public Sources {
 protected:
  Capped() {
    for (const NodeId child : {3, 4}) trace(2, kSlotGranted, child, 2, 3);
    offer(1000, 1s);
    observer.set_access(now, 2, {.up_kbps = 1500});
  }
  void offer(uint64_t kbps, Duration length) {
    for (const Time end = now + length; now < end; feed({3, 4}, 100ms)) {
      observer.on_uplink_load(now, 2, offered_bytes += kbps * 100 / 8, held_up);
    }
  }

  uint64_t offered_bytes = 0;
  uint64_t held_up = 0;
};

TEST_F(Capped, TheThreeSecondsBeginWithTheFirstSecondThatDoesNotFit) {
  offer(1400, 10s);
  offer(1600, 2s);
  EXPECT_EQ(violations(), Counts{});
  offer(1000, 1500ms);
  EXPECT_EQ(violations(), (Counts{{"overbooked", 1}}));
}

TEST_F(Capped, AParentThatSendsLessOnceItHasMetTheCapMustShedChildrenAllTheSame) {
  offer(1400, 10s);
  ++held_up;
  offer(1400, 2800ms);
  EXPECT_EQ(violations(), Counts{});
  offer(1400, 400ms);
  EXPECT_EQ(violations(), (Counts{{"overbooked", 1}}));
}

TEST_F(Capped, AnUplinkThatIsFullAtOnceGetsNoLonger) {
  offer(2000, 3200ms);
  EXPECT_EQ(violations(), (Counts{{"overbooked", 1}}));
}

TEST_F(Sources, AChildThatIsFedNoPictureStillTakesOneUnlessItsVideoIsWithheld) {
  const auto feed_both = [&](Duration length) {
    for (const Time end = now + length; now < end; feed({3}, 100ms)) trace(2, kFeedSent, 4, 2);
  };
  observer.set_access(now, 2, {.up_kbps = 1500});
  for (const NodeId child : {3, 4}) trace(2, kSlotGranted, child, 2, 3);
  trace(2, kVideoWithheld, 4, 2);
  feed_both(5s);
  EXPECT_EQ(violations(), Counts{});
  trace(2, kVideoRestored, 4, 2);
  feed_both(3500ms);
  EXPECT_EQ(violations(), (Counts{{"overbooked", 1}}));
}

TEST_F(Sources, AChildTakesNoPictureWhileItIsTheOneWhoSendsIt) {
  const auto feed_both = [&](Duration length) {
    for (const Time end = now + length; now < end; feed({3}, 100ms)) trace(2, kFeedSent, 4, 2);
  };
  observer.set_access(now, 2, {.up_kbps = 1500});
  for (const NodeId child : {3, 4}) trace(2, kSlotGranted, child, 2, 3);
  observer.floor_passed(now, 0, speaker = 4);
  feed_both(5s);
  EXPECT_EQ(violations(), Counts{});
  observer.floor_passed(now, 0, speaker = 0);
  feed_both(3500ms);
  EXPECT_EQ(violations(), (Counts{{"overbooked", 1}}));
}

// p2 has room for its one child, and 400 kbit/s more.
class Relaying : public Sources {
 protected:
  Relaying() {
    observer.set_access(now, 2, {.up_kbps = 1350});
    trace(2, kSlotGranted, 3, 2, 3);
  }
  void relay(int kbps, Duration length, bool as_upload = false) {
    for (const Time end = now + length; now < end; feed({3}, 100ms)) {
      for (int sent = 0; sent < kbps; sent += 80) {
        capture(4);
        if (as_upload) trace(2, kUploadSent, 0, 0);
        observer.overhear(now, 2, Sealed{link(2, 0), packet, 0, !as_upload});
      }
    }
  }
};

TEST_F(Relaying, DatagramsBetweenOthersTakeRoom) {
  relay(320, 5s);
  relay(800, 2s);
  relay(0, 2s);
  EXPECT_EQ(violations(), Counts{});
  relay(800, 4500ms);
  EXPECT_EQ(violations(), (Counts{{"overbooked", 1}}));
}

TEST_F(Relaying, OthersUploadsTakeRoom) {
  relay(320, 5s, true);
  EXPECT_EQ(violations(), Counts{});
  relay(800, 4500ms, true);
  EXPECT_EQ(violations(), (Counts{{"overbooked", 1}}));
}

TEST_F(Sources, TheThreeSecondsBeginOnceATokenBucketIsSpent) {
  for (const NodeId child : {3, 4}) trace(2, kSlotGranted, child, 2, 3);
  observer.set_access(now, 2, {.up_kbps = 1086, .burst_kb = 200});
  feed({3, 4}, 4900ms);
  EXPECT_EQ(violations(), Counts{});
  feed({3, 4}, 500ms);
  EXPECT_EQ(violations(), (Counts{{"overbooked", 1}}));
}

TEST_F(Sources, SlotsWithoutVideoMustFitTheTrueUplinkToo) {
  observer.set_access(now, 2, {.up_kbps = 100});
  for (const NodeId child : {3, 4}) trace(2, kSlotGranted, child, 2, 3);
  play(5s);
  EXPECT_EQ(violations(), Counts{});
  trace(2, kSlotGranted, 1, 2, 3);
  play(3500ms);
  EXPECT_EQ(violations(), (Counts{{"overbooked", 1}}));
}

class Overheard final : public Wiretap::Listener {
 public:
  void overhear(const LinkEnd& /*fact*/) override {}
  void overhear(const Opened& fact) override { ++(fact.packet ? opened : opaque); }
  void overhear(const Sealed& fact) override { ++(fact.for_others ? relayed : sealed); }

  int relayed = 0;
  int sealed = 0;
  int opened = 0;
  int opaque = 0;
};

TEST(Wiretap, SeesAPacketAtBothEndsAndNotInsideASecondSeal) {
  for (const CipherSuite* suite : {&cheap_suite(), &real_suite()}) {
    Overheard heard;
    const Wiretap wiretap(*suite, heard);
    TrafficKey sending{Secret{1}};
    TrafficKey receiving{Secret{1}};
    Bytes bytes(7 + 100 + 2 * kTagBytes);
    const std::span inner = std::span(bytes).first(bytes.size() - kTagBytes);
    const std::span payload = inner.subspan(7, 100);
    write_synthetic({.number = 5}, payload);

    wiretap.seal(sending, 1, {}, inner.first(107), inner);
    wiretap.seal(sending, 2, {}, inner, bytes);
    EXPECT_EQ(heard.sealed, 1);
    ASSERT_TRUE(wiretap.open(receiving, 2, {}, bytes));
    EXPECT_EQ(heard.opened, 0);
    ASSERT_TRUE(wiretap.open(receiving, 1, {}, inner));
    EXPECT_EQ(heard.opened, 1);
    EXPECT_EQ(heard.opaque, 0);
    EXPECT_TRUE(read_synthetic(payload));
  }
}

TEST(Wiretap, TellsARelayFromTheEndsOfARelayedPath) {
  Overheard heard;
  Wiretap wiretap(cheap_suite(), heard);
  TrafficKey key{Secret{1}};
  Bytes bytes(100 + 2 * kTagBytes);
  const std::span inner = std::span(bytes).first(bytes.size() - kTagBytes);
  write_synthetic({.number = 5}, inner.first(100));

  wiretap.seal(key, 1, {}, inner.first(100), inner);
  wiretap.seal(key, 2, {}, inner, bytes);
  EXPECT_EQ(heard.relayed, 0);
  ASSERT_TRUE(wiretap.open(key, 2, {}, bytes));
  wiretap.seal(key, 3, {}, inner, bytes);
  wiretap.on_handled();
  EXPECT_EQ(heard.relayed, 1);
  ASSERT_TRUE(wiretap.open(key, 3, {}, bytes));
  ASSERT_TRUE(wiretap.open(key, 1, {}, inner));
  wiretap.seal(key, 4, {}, inner.first(100), inner);
  wiretap.seal(key, 5, {}, inner, bytes);
  EXPECT_EQ(heard.relayed, 1);
  EXPECT_EQ(heard.sealed, 2);
}

}  // namespace
}  // namespace lanternhall::check
