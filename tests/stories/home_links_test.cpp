#include "support/story.h"

namespace lanternhall::story {
namespace {

const Names kGuests{"bo", "cy", "di"};

Person untold(const LinkKind& link) { return {.link = link, .claimed_kbps = 0}; }

TEST(HomeLinks, AShapersBucketIsNotTakenForItsRate) {
  for (const double burst_kb : {16, 64, 128}) {
    LinkKind shaped = kCable;
    shaped.burst_kb = burst_kb;
    shaped.down_kbps = 1e6;
    Story call;
    call.join_all({"ada", "bo", "cy"}, untold(shaped));
    call.run_for(6s);

    for (const char* name : {"ada", "bo", "cy"}) {
      EXPECT_LE(call.stats(name).uplink_kbps, shaped.up_kbps) << burst_kb;
      EXPECT_GE(call.stats(name).uplink_kbps, shaped.up_kbps * 0.7) << burst_kb;
    }
  }
}

TEST(HomeLinks, TheLargestPacketsPassTheSmallestMtu) {
  LinkKind tunnel = kCable;
  tunnel.mtu = 1200;
  Story call({.video_kbps = 1080, .packet_bytes = 1500});
  call.join("ada", untold(tunnel));
  call.join_all(kGuests, untold(tunnel));
  call.give_floor("bo");
  call.run_for(2s);
  call.mark();
  call.run_for(5s);

  for (const char* name : {"ada", "cy", "di"}) EXPECT_EQ(call.missed(name), 0U) << name;
}

TEST(HomeLinks, AKeyframeThatTakesSecondsArrivesWhole) {
  LinkKind slow = kCable;
  slow.up_kbps = 3000;
  Story call({.video_kbps = 600, .fps = 5, .keyframe_ratio = 150});
  call.join_all({"ada", "bo", "cy", "di"}, {.link = slow});
  call.run_for(4s);
  call.mark();
  call.run_for(9s);

  // Between two keyframes, everything so far has come.
  EXPECT_TRUE(call.run_until(
      [&] {
        return std::ranges::all_of(kGuests,
                                   [&](const auto& name) { return call.missed(name) == 0; });
      },
      3s));
}

TEST(HomeLinks, AFifthLostOneWayLowersNoRateAndCostsNoFrames) {
  Story call({.video_kbps = 900});
  call.join_all({"ada", "bo", "cy", "di"});
  call.run_for(2s);
  Random random(5);
  call.lose(kEverything).from("ada").only_if([&](Reader) { return random.chance(0.2); });
  call.mark();
  call.run_for(15s);

  EXPECT_EQ(call.stats("ada").uplink_kbps, kCable.up_kbps);
  for (const std::string& name : kGuests) EXPECT_LE(call.missed(name), 2U) << name;
}

TEST(HomeLinks, AStallOfTheSpeakersLinkLowersNoRate) {
  LinkKind wifi = kCable;
  wifi.stalls_per_min = 20;
  wifi.stall_ms = {100, 500};
  wifi.stall_holds = true;
  Story call({.video_kbps = 900});
  call.join_all({"ada", "bo", "cy"}, {.link = kFibre});
  call.join("di", {.link = wifi, .max_children = 0});
  call.give_floor("di");
  for (int step = 0; step < 300; ++step) {
    call.run_for(100ms);
    ASSERT_EQ(call.stats("di").uplink_kbps, wifi.up_kbps);
  }
}

TEST(HomeLinks, ACallBehindOneBottleneckSendsLessAndRecovers) {
  Names everyone;
  for (int number = 0; number < 24; ++number) everyone.push_back("m" + std::to_string(number));
  Story call({.video_kbps = 900});
  call.join_all(everyone, untold(kCable));
  call.run_for(8s);
  const auto kbps_sent_over = [&](Duration length) {
    const auto total = [&] {
      uint64_t bytes = 0;
      for (const std::string& name : everyone) {
        const Counters counters = call.stats(name).counters;
        bytes += counters.bytes_sent + 28 * counters.datagrams_sent;
      }
      return static_cast<double>(bytes);
    };
    const double before = total();
    call.run_for(length);
    return (total() - before) * 8 / to_ms(length);
  };
  const double room_kbps = kbps_sent_over(3s) * 0.75;

  call.impair(everyone, {.shared_kbps = room_kbps});
  call.run_for(2s);
  call.mark();
  const Ticket chat = call.chat("m9", "still there?");
  EXPECT_LT(kbps_sent_over(10s), room_kbps * 1.05);
  EXPECT_EQ(call.answer(chat), Answer::kAcked);
  // Every hop crosses the queue, so audio is late deep in the tree whenever it fills.
  for (const std::string& name : std::span(everyone).subspan(1))
    EXPECT_LT(call.gap(name), 2s) << name;

  call.heal();
  call.run_for(5s);
  call.mark();
  call.run_for(2s);
  for (const std::string& name : everyone) EXPECT_EQ(call.missed(name), 0U) << name;
}

}  // namespace
}  // namespace lanternhall::story
