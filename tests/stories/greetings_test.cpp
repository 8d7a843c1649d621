#include <gtest/gtest-spi.h>

#include "open_microphones.h"

// In a large call everyone probes a newcomer at once, and its downlink may not take that.
namespace lanternhall::story {
namespace {

// The last four of the call share a downlink and arrive together. The share of the audio that
// comes to them in time, over `length` from `after` they arrive.
double audio_in_a_thin_house(size_t size, double down_kbps, Duration after, Duration length) {
  const Names all = numbered(size);
  const Names house(all.end() - 4, all.end());
  double in_time = 0;
  for (const uint64_t seed : {1, 2, 3}) {
    Story call({.seed = seed, .video_kbps = 0});
    call.join("m0");
    call.join_all({all.begin() + 1, all.end() - 4}, {.nat = NatKind::kCone});
    for (const std::string& name : house) {
      call.arrive(name, {.link = {.name = "thin",
                                  .up_kbps = 2400,
                                  .down_kbps = down_kbps,
                                  .queue_ms = 500,
                                  .delay_ms = 8,
                                  .household = {4, 4}},
                         .nat = NatKind::kCone});
    }
    call.run_for(after);
    const Time since = call.now();
    call.run_for(length);
    for (const std::string& name : house) in_time += voice_in_time(call, name, since);
  }
  return in_time / (3 * 4);
}

TEST(Greetings, AreNotRepeatedSoFastThatTheyKeepAThinHouseFlooded) {
  EXPECT_GT(audio_in_a_thin_house(36, 1280, 3s, 1500ms), 0.7);
}

// Even the first round of greetings is seconds of that line. The test fails once that is mended.
TEST(KnownIssue, AThinHouseHearsALargeCallAsSoonAsASmallOne) {
  EXPECT_GT(audio_in_a_thin_house(8, 1000, 1s, 3s), 0.7);
  const double in_a_large_call = audio_in_a_thin_house(48, 1000, 1s, 3s);
  EXPECT_NONFATAL_FAILURE(EXPECT_GT(in_a_large_call, 0.7), "");
}

// Forty tabs arrive within a second at a founder who talks. The share of the founder's audio that
// comes to them in time, in their third and fourth seconds.
double audio_in_a_crowd_of_tabs(double founders_up_kbps) {
  const Names all = numbered(41);
  const Names crowd(all.begin() + 1, all.end());
  Story call({.video_kbps = 0, .council = CouncilPolicy::kServers, .has_pages = true});
  call.join("m0", {.link = {.name = "home",
                            .up_kbps = founders_up_kbps,
                            .down_kbps = 50'000,
                            .queue_ms = 500,
                            .delay_ms = 8},
                   .nat = NatKind::kCone,
                   .client = Client::kTab});
  for (const std::string& name : crowd) {
    call.arrive(name, {.nat = NatKind::kCone, .client = Client::kTab});
    call.run_for(25ms);
  }
  call.run_for(2s);
  const Time since = call.now();
  call.run_for(2s);
  double in_time = 0;
  for (const std::string& name : crowd) in_time += voice_in_time(call, name, since);
  return in_time / static_cast<double>(crowd.size());
}

// Making all their connections would fill that uplink.
TEST(ACrowdOfTabs, HearsAFounderOnAThinUplinkAsSoonAsOneOnFibre) {
  EXPECT_GT(audio_in_a_crowd_of_tabs(50'000), 0.7);
  EXPECT_GT(audio_in_a_crowd_of_tabs(1000), 0.7);
}

// Its first datagram from anyone has already waited in the queue, so it never sees one grow.
TEST(ANewcomerInAFloodedHouse, StatesALimitWithinSeconds) {
  const Names all = numbered(34);
  const Names house(all.begin() + 30, all.end());
  int unlimited = 0;
  for (const uint64_t seed : {1, 2, 3, 4, 5, 6}) {
    Story call({.seed = seed, .video_kbps = 0});
    call.join("m0");
    call.join_all({all.begin() + 1, all.begin() + 30}, {.nat = NatKind::kCone});
    for (const std::string& name : house) {
      call.arrive(name, {.link = {.name = "thin",
                                  .up_kbps = 2400,
                                  .down_kbps = 780,
                                  .delay_ms = 8,
                                  .household = {4, 4}},
                         .nat = NatKind::kCone});
      call.run_for(300ms);
    }
    call.run_for(3s);
    for (const std::string& name : house) unlimited += call.stats(name).downlink_kbps == 0 ? 1 : 0;
  }

  EXPECT_EQ(unlimited, 0);
}

}  // namespace
}  // namespace lanternhall::story
