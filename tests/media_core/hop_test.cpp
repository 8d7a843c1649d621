#include <gtest/gtest.h>

#include <map>

#include "core/media/hop/hop_receiver.h"
#include "core/media/outlet.h"
#include "core/media/store/parity.h"
#include "media_core/fixtures.h"

namespace lanternhall::media {
namespace {

// One feed of 30 frames a second, four packets each, over a path that a test can spoil.
class OneHop : public testing::Test, private FeedGate, private PacketSink {
 protected:
  static constexpr Number kPacketsPerFrame = 4;

  OneHop() { parent.others.push_back({.id = kBo, .message_bytes = 1444}); }

  void run(Duration length) {
    parent.others[0].round_trip = 2 * one_way + jitter;
    for (const Time end = now + length; now < end; now += 1ms) {
      if (speaking && (now - kStart) % 33ms == 0ms) send_frame();
      if (now >= outlet.deadline()) outlet.flush();
      for (Recorder::Sent& sent : parent.sent) travel(down, std::move(sent.body));
      datagrams += parent.sent.size();
      parent.sent.clear();
      if (stalled) continue;
      for (; !down.empty() && down.begin()->first <= now; down.erase(down.begin())) {
        receive(down.begin()->second);
      }
      if (now >= receiver.deadline()) report();
      for (; !up.empty() && up.begin()->first <= now; up.erase(up.begin())) {
        Reader in(up.begin()->second);
        outlet.on_report(hop, read_report(in));
        outlet.flush();
      }
    }
  }
  void fall_silent() {
    speaking = false;
    run(1s);
  }
  void send_late_frame(bool keyframe_follows) {
    const Stream::Slot& late = put(source, now - 500ms, next++, Mark(0, false, true, true), 900);
    if (keyframe_follows) source.picture.keyframe = next;
    outlet.send_to_all(Direction::kFeed, source, late);
    fall_silent();
  }
  double share_on_time() const { return static_cast<double>(on_time) / static_cast<double>(next); }

  double loss = 0;
  bool stalled = false;  // the far end's link holds everything
  Duration one_way = 20ms;
  Duration jitter{};
  Audience audience;
  Recorder parent{kCy};
  Number next = 0;
  size_t arrived = 0;
  size_t on_time = 0;
  size_t rebuilt = 0;
  size_t rebuilt_unasked = 0;  // sooner than a resend could have come
  size_t datagrams = 0;

  using Pipe = std::multimap<Time, Bytes>;

  bool stamp(MemberId, bool, Message&) override { return true; }
  bool beats_slowly() const override { return false; }

  void send_frame() {
    for (uint8_t index = 0; index < kPacketsPerFrame; ++index) {
      const Mark mark(index, false, index == 0, index + 1 == kPacketsPerFrame);
      outlet.send_to_all(Direction::kFeed, source, put(source, now, next++, mark, 900));
    }
  }
  void travel(Pipe& pipe, Bytes bytes) {
    if (random.chance(loss)) return;
    pipe.emplace(now + one_way + random.between(0ms, jitter), std::move(bytes));
  }
  void receive(ByteView bytes) {
    Reader in(bytes);
    receiver.on_datagram(now, in.fixed<HopHeader>());
    while (in.remaining() > 0) {
      const Entry entry = read_entry(in, now - one_way);
      if (entry.type == EntryType::kParity) {
        decoder.on_parity(now, copy, entry.parity);
      } else if (copy.find(entry.packet.number, Stage::kHeld) == nullptr) {
        take(entry.packet);
        decoder.on_packet(now, copy, entry.packet);
      }
    }
    report();
  }
  void on_rebuilt(Stream&, const Packet& packet, Stage) override {
    ++rebuilt;
    if (now - packet.born < 3 * one_way) ++rebuilt_unasked;
    take(packet);
  }
  void take(const Packet& packet) {
    EXPECT_TRUE(std::ranges::equal(packet.payload, payload_for(packet.number, 900)));
    copy.release(now, *copy.store(now, packet));
    ++arrived;
    if (now - source.find(packet.number, Stage::kHeld)->born <= kPlayable) ++on_time;
  }
  void report() {
    if (!receiver.report_due(now)) return;
    Message out(Channel::kMedia);
    receiver.write_report(now, out, audience, true);
    travel(up, {out.written().begin(), out.written().end()});
  }

  Time& now = parent.context.now;
  Random random{11};
  bool speaking = true;
  CallRate rate;
  Outlet outlet{parent.context, parent, *this, rate};
  Hop& hop = outlet.open(kBo, Direction::kFeed);
  Streams near;
  Streams far;
  Stream& source = *near.open(kVideo);
  Stream& copy = *far.open(kVideo);
  HopReceiver receiver{kFeedReports};
  ParityDecoder decoder{far.store(), Stage::kReleased, *this};
  Pipe down;
  Pipe up;
};

TEST_F(OneHop, AHoleFromAnEarlierHopIsFilledWithASpare) {
  loss = 0.1;
  run(5s);
  fall_silent();
  const Stream::Slot* last = nullptr;
  for (uint8_t index = 0; index < kPacketsPerFrame; ++index) {
    const Mark mark(index, false, index == 0, index + 1 == kPacketsPerFrame);
    last = &put(source, now - 200ms, next++, mark, 900);
  }

  outlet.replay(hop, source, *last, {.end = last->number});
  outlet.flush();

  const auto holds_video = [](const Recorder::Sent& sent) { return sent.body.size() > 900; };
  EXPECT_GE(std::ranges::count_if(parent.sent, holds_video), 2);
}

TEST_F(OneHop, AFrameThatIsOfferedAgainAfterSurplusParityNeedsNoSpares) {
  loss = 0.2;
  run(5s);
  fall_silent();
  loss = 0;
  // An unfinished frame keeps the next one in the sender's memory.
  outlet.send_to_all(Direction::kFeed, source,
                     put(source, now, next++, Mark(0, false, true, false), 900));
  outlet.flush();
  std::vector<const Stream::Slot*> frame;
  for (uint8_t index = 0; index < kPacketsPerFrame; ++index) {
    const Mark mark(index, false, index == 0, index + 1 == kPacketsPerFrame);
    frame.push_back(&put(source, now - 300ms, next++, mark, 900));
    outlet.send_to_all(Direction::kFeed, source, *frame.back());
  }
  outlet.flush();
  const size_t rebuilt_before = rebuilt;
  ASSERT_GE(parent.sent.size(), 1 + kPacketsPerFrame + 2);  // with two rows of parity
  parent.sent.erase(parent.sent.begin() + 1);
  run(80ms);

  hop.sender.drop_video();
  for (const Stream::Slot* slot : frame) outlet.offer(hop, source, *slot);
  outlet.flush();

  EXPECT_EQ(rebuilt, rebuilt_before + 1);
  EXPECT_EQ(parent.sent.size(), 0U);
}

TEST_F(OneHop, ReorderingIsNotTakenForLoss) {
  jitter = 24ms;
  run(30s);
  fall_silent();
  EXPECT_EQ(on_time, next);
  EXPECT_LT(parent.context.counters.packets_resent, next / 100);
}

TEST_F(OneHop, ADroppedPictureIsRepairedNoFurtherButAnotherIs) {
  const auto repaired_after_dropping = [&](MemberId speaker) {
    speaking = true;
    loss = 0;
    run(1s);
    loss = 1;
    run(100ms);
    loss = 0;
    const size_t before = arrived;
    const size_t on_their_way = down.size();
    hop.sender.drop_video(speaker, kVideo.track);
    fall_silent();
    return arrived > before + on_their_way;
  };

  EXPECT_TRUE(repaired_after_dropping(kCy));
  EXPECT_FALSE(repaired_after_dropping(kAda));
}

// As when a backup that had declined the video becomes the root, and asks for it.
TEST_F(OneHop, ADroppedFrameIsSentIfItIsOfferedAgain) {
  run(1s);
  const Number first = next;
  loss = 1;
  run(40ms);
  loss = 0;
  hop.sender.drop_video();

  for (Number number = first; number < next; ++number) {
    outlet.offer(hop, source, *source.find(number, Stage::kReleased));
  }
  fall_silent();

  EXPECT_EQ(on_time, next);
}

TEST_F(OneHop, AShortPathIsRepairedByResendsAlone) {
  loss = 0.2;
  run(30s);
  fall_silent();
  EXPECT_EQ(arrived, next);
  EXPECT_GT(share_on_time(), 0.998);
  EXPECT_LT(rebuilt_unasked, next / 50);
}

TEST_F(OneHop, APathTooLongForAResendIsRepairedByParity) {
  loss = 0.2;
  one_way = 180ms;
  run(30s);
  fall_silent();
  EXPECT_GT(share_on_time(), 0.99);
  EXPECT_GT(rebuilt, next / 10);
}

TEST_F(OneHop, ShortOutagesOnALongPathAreBridgedByALaterCopy) {
  one_way = 150ms;
  audience.listeners = 5;
  for (int outage = 0; outage < 300; ++outage) {
    loss = 1;
    run(40ms);
    loss = 0;
    run(160ms);
  }
  fall_silent();
  EXPECT_GT(share_on_time(), 0.95) << "a fifth is lost, and a resend would come too late";
}

TEST_F(OneHop, TheLastFrameBeforeASilenceIsRepairedToo) {
  run(1s);
  loss = 1;
  run(40ms);
  loss = 0;
  fall_silent();
  EXPECT_EQ(on_time, next);
}

TEST_F(OneHop, NothingOlderThanItsWorthIsResentAfterAnOutage) {
  run(1s);
  loss = 1;
  run(3s);
  loss = 0;
  fall_silent();
  const size_t worth = kDecodable / 33ms * kPacketsPerFrame;
  EXPECT_LE(parent.context.counters.packets_resent, worth);
  EXPECT_GT(parent.context.counters.packets_resent, worth / 2);
}

TEST_F(OneHop, ACongestedPathGetsNoRedundancy) {
  one_way = 150ms;
  loss = 0.3;
  parent.others[0].congested = true;
  run(3s);
  const size_t before = rebuilt;
  run(3s);
  EXPECT_EQ(rebuilt, before);

  parent.others[0].congested = false;
  run(3s);
  EXPECT_GT(rebuilt, before);
}

TEST_F(OneHop, AudioGetsNoSpareCopiesWhileTheUplinkIsCongested) {
  one_way = 150ms;
  loss = 0.3;
  run(3s);
  fall_silent();
  Stream& audio = *near.open(kAudio);
  const auto datagrams_for = [&](Number number) {
    parent.sent.clear();
    outlet.send_to_all(Direction::kFeed, audio,
                       put(audio, now, number, {0, false, true, true}, 80));
    now += 10ms;
    outlet.flush();
    return std::ranges::count_if(parent.sent, [](const auto& one) { return one.body.size() > 80; });
  };

  EXPECT_GT(datagrams_for(0), 1);
  parent.uplink.congested = true;
  EXPECT_EQ(datagrams_for(1), 1);
}

TEST_F(OneHop, AThinUplinkSpendsNoMoreOnAudioThanOneCopy) {
  one_way = 150ms;
  loss = 0.1;
  run(3s);
  fall_silent();
  const auto largest_datagram = [&](MemberId speaker) {
    Stream& audio = *near.open({speaker, 7, MediaKind::kAudio});
    for (Number number = 0; number < 3; ++number) {
      outlet.send_to_all(Direction::kFeed, audio, put(audio, now, number, kAudioMark, 80));
    }
    return parent.sent.back().body.size();
  };

  EXPECT_GT(largest_datagram(kAda), 3 * 80U);
  parent.uplink.kbps = 800;
  EXPECT_LT(largest_datagram(kCy), 2 * 80U);
}

TEST_F(OneHop, AReplayedFrameGetsItsRedundancyOnce) {
  constexpr uint8_t kPackets = 17;
  one_way = 150ms;
  loss = 0.1;
  run(3s);
  fall_silent();
  for (uint8_t index = 0; index < kPackets; ++index) {
    put(source, now, next + index, Mark(index, true, index == 0, index + 1 == kPackets), 900);
  }

  for (uint8_t index = 0; index < kPackets; ++index) {
    outlet.offer(hop, source, *source.find(next + index, Stage::kReleased));
  }
  outlet.flush();

  EXPECT_GT(parent.sent.size(), kPackets);
  EXPECT_LT(parent.sent.size(), 2U * kPackets);
}

TEST_F(OneHop, AKeyframeDoesNotCountOnAResend) {
  constexpr uint8_t kPackets = 17;
  loss = 0.1;
  run(3s);
  fall_silent();

  for (uint8_t index = 0; index < kPackets; ++index) {
    const Mark mark(index, true, index == 0, index + 1 == kPackets);
    outlet.send_to_all(Direction::kFeed, source, put(source, now, next + index, mark, 900));
  }

  EXPECT_GE(parent.sent.size(), kPackets + 3U);
}

TEST_F(OneHop, WhatAStalledLinkHeldIsWholeWithoutAResend) {
  constexpr int kStalls = 20;
  one_way = 50ms;
  loss = 0.1;
  int whole = 0;
  for (int stall = 0; stall < kStalls; ++stall) {
    run(2s);
    const Number first = next;
    stalled = true;
    run(300ms);
    const Number end = next;
    run(one_way);
    stalled = false;
    run(1ms);
    Number number = first;
    while (number < end && copy.find(number, Stage::kHeld) != nullptr) ++number;
    whole += number == end ? 1 : 0;
  }
  EXPECT_GE(whole, kStalls * 3 / 4);
}

TEST_F(OneHop, AFrameThatCameLateIsProtectedForTheSakeOfThoseThatNeedIt) {
  loss = 0.1;
  run(3s);
  fall_silent();

  outlet.send_to_all(Direction::kFeed, source,
                     put(source, now - 450ms, next, Mark(0, false, true, true), 900));

  EXPECT_GT(parent.sent.size(), 1U);
}

TEST_F(OneHop, AnIdleFeedKeepsBeating) {
  run(1s);
  fall_silent();
  const size_t before = datagrams;
  run(1s);
  EXPECT_EQ(datagrams - before, 1s / kHeartbeatInterval);
}

TEST_F(OneHop, ALateFrameIsStillSent) {
  run(100ms);
  send_late_frame(false);
  EXPECT_EQ(arrived, next);
}

TEST_F(OneHop, ALateFrameIsDroppedOnceAKeyframeHasFollowed) {
  run(100ms);
  send_late_frame(true);
  EXPECT_EQ(arrived, next - 1);
}

}  // namespace
}  // namespace lanternhall::media
