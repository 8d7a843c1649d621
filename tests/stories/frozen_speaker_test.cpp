#include "support/story.h"

namespace lanternhall::story {
namespace {

// A busy machine can take any time to read what its encoder sent while it was frozen.
TEST(AFrozenSpeaker, SendsNothingThatWaitedHoweverLateItIsRead) {
  Story call;
  call.join_all({"ada", "bo", "cy"});
  call.run_for(3s);
  call.pause("bo", 3s);
  call.run_for(3s + 300ms);

  const auto bytes_sent_of_speech_that_waited = [&](Duration waited) {
    size_t bytes = 0;
    Rule& rule = call.lose(Channel::kMedia).from("bo").only_if([&](Reader body) {
      bytes += body.remaining();
      return true;  // the checker knows nothing of these packets
    });
    call.tell("bo", [&](Peer& peer, Time now) {
      const Bytes payload(1000);
      peer.publish(now, {.kind = MediaKind::kAudio, .payload = payload, .taken = now - waited});
    });
    call.run_for(50ms);
    rule.end();
    return bytes;
  };
  EXPECT_LT(bytes_sent_of_speech_that_waited(2500ms), 1000U);
  EXPECT_GE(bytes_sent_of_speech_that_waited(10ms), 1000U);
}

// Its socket holds the first 300 ms of the freeze, which it reads from 200 ms after it wakes.
ptrdiff_t old_packets_played(const char* sleeper, Duration freeze) {
  Story call({.video_kbps = 0});
  call.join_all({"ada", "bo", "cy"});
  call.give_floor("bo");
  call.run_for(3s);
  Rule& waiting = call.delay(kEverything, freeze + 200ms).to(sleeper);
  call.pause(sleeper, freeze);
  call.run_for(300ms);
  waiting.end();
  Rule& behind_it = call.lose(kEverything).to(sleeper);
  call.run_for(freeze + 250ms);
  behind_it.end();
  call.run_for(3s);

  const auto& arrivals = call.diary(sleeper).arrivals;
  EXPECT_GT(arrivals.back().stamp.captured, call.now() - 200ms) << sleeper;
  return std::ranges::count_if(
      arrivals, [&](const Arrival& one) { return one.time - one.stamp.captured > freeze + 100ms; });
}

// The same goes for what others sent it: a speaker to the root, and the root to a listener.
TEST(AFrozenMember, PlaysNothingThatWaitedHoweverLateItIsRead) {
  EXPECT_EQ(old_packets_played("ada", 1500ms), 0);
  EXPECT_EQ(old_packets_played("cy", 1500ms), 0);
}

// Stamps wrap, so what has waited this long does not look late.
TEST(AFrozenMember, PlaysNothingThatWaitedThroughALongFreeze) {
  for (const Duration freeze : {10'000ms, 16'200ms, 25'000ms}) {
    EXPECT_EQ(old_packets_played("ada", freeze), 0) << to_ms(freeze);
    EXPECT_EQ(old_packets_played("cy", freeze), 0) << to_ms(freeze);
  }
}

}  // namespace
}  // namespace lanternhall::story
