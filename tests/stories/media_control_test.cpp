#include <gtest/gtest-spi.h>

#include "support/story.h"

// Who gets which media: orders, newcomers, and links that are weaker than they seem.
namespace lanternhall::story {
namespace {

// Packets of that kind that the member was given after `since`.
size_t got(const Story& call, const std::string& name, MediaKind kind, Time since) {
  return std::ranges::count_if(call.diary(name).arrivals, [&](const Arrival& arrival) {
    return arrival.time > since && arrival.stamp.kind == kind;
  });
}

// The synthetic speaker stops when it is muted. This one does not.
void keep_talking(Story& call, const std::string& name, Duration length) {
  const Bytes payload(80, 1);
  for (const Time end = call.now() + length; call.now() < end; call.run_for(20ms)) {
    call.tell(name, [&](Peer& peer, Time now) { peer.publish(now, {.payload = payload}); });
  }
}

TEST(MediaOrders, AMutedMemberThatKeepsTalkingIsNotHeard) {
  Story call;
  call.join_all({"ada", "bo", "cy"});
  ASSERT_EQ(call.await(call.order("ada", RequestKind::kMute, "bo")), Answer::kAcked);
  ASSERT_TRUE(call.settle());
  const uint64_t before = call.stats("ada").counters.packets_delivered;
  keep_talking(call, "bo", 1s);

  EXPECT_EQ(call.stats("ada").counters.packets_delivered, before);
}

void mute_across_a_split() {
  Story call;
  call.join_all({"ada", "bo", "cy", "di", "eve", "fay", "gus"});
  call.run_for(2s);
  call.partition({"fay", "gus"});
  call.run_for(8s);
  ASSERT_EQ(call.await(call.order("ada", RequestKind::kMute, "gus")), Answer::kAcked);
  keep_talking(call, "gus", 1s);
}

// No message crosses a split, so no design could pass. It shows that the checker would notice.
TEST(MediaOrders, TheCheckerObjectsToTalkThatAMuteCannotReach) {
  EXPECT_NONFATAL_FAILURE(mute_across_a_split(), "fay was given 80 bytes that gus");
}

TEST(MediaOrders, AMuteBindsThoseWhoWereCutOffFromItOnceTheyAreBack) {
  Story call;
  call.join_all({"ada", "bo", "cy", "di", "eve", "fay", "gus"});
  call.run_for(2s);
  call.partition({"fay", "gus"});
  call.run_for(6s);
  ASSERT_EQ(call.await(call.order("ada", RequestKind::kMute, "gus")), Answer::kAcked);
  for (const char* name : {"fay", "gus"}) EXPECT_EQ(call.state(name), PeerState::kDisconnected);
  call.heal();
  ASSERT_TRUE(call.settle());
  call.give_floor("gus");
  call.run_for(1s);
  const uint64_t before = call.stats("fay").counters.packets_delivered;
  keep_talking(call, "gus", 1s);

  EXPECT_EQ(call.stats("fay").counters.packets_delivered, before);
}

// A member that missed an event acts on a stale roster (LiveKit client-sdk-js 561).
TEST(MediaOrders, TheHostEnforcesAMuteThatItsTargetHasNotHeardOf) {
  Story call;
  call.join_all({"ada", "bo", "cy", "di", "eve"});
  call.run_for(2s);
  call.lose(Channel::kLog).to("eve");
  ASSERT_EQ(call.await(call.order("ada", RequestKind::kMute, "eve")), Answer::kAcked);
  const uint64_t before = call.stats("ada").counters.packets_delivered;
  const Rule& uploads = call.watch(Channel::kMedia).from("eve").to("ada");
  keep_talking(call, "eve", 600ms);

  EXPECT_GE(uploads.hits(), 30U);
  EXPECT_EQ(call.stats("ada").counters.packets_delivered, before);
}

TEST(MediaOrders, ARelayWhoseLogIsBehindDoesNotEnforceAMuteThatHasEnded) {
  Story call;
  call.join_all({"ada", "bo", "cy", "di", "eve", "fay"});
  call.run_for(2s);
  call.place("di", "fay");
  ASSERT_EQ(call.await(call.order("ada", RequestKind::kMute, "bo")), Answer::kAcked);
  ASSERT_TRUE(call.settle());
  call.lose(Channel::kLog).to("fay");
  ASSERT_EQ(call.await(call.order("ada", RequestKind::kUnmute, "bo")), Answer::kAcked);
  ASSERT_TRUE(call.run_until(
      [&] { return call.diary("di").all<Applied>().back().kind == EventKind::kUnmute; }));
  call.give_floor("bo");
  call.mark();
  call.run_for(800ms);

  ASSERT_EQ(call.parent("di"), "fay");
  EXPECT_EQ(call.missed("di"), 0U);
  EXPECT_GT(call.missed("fay"), 0U);
}

TEST(MediaOrders, AMuteThatTheHostAcknowledgedAsItDiedBindsItsHeir) {
  const Names others{"bo", "cy", "di", "eve"};
  Story call;
  call.join("ada");
  call.join_all(others);
  call.run_for(3s);
  const Ticket mute = call.order("ada", RequestKind::kMute, "eve");
  call.run_for(5ms);
  call.lose(Channel::kLog).from("ada");  // the voters get the entry, but never hear of its commit
  ASSERT_EQ(call.await(mute), Answer::kAcked);
  call.kill("ada");
  keep_talking(call, "eve", 1s);

  // The checker does not know these packets, so delivering one is a violation.
  EXPECT_NE(call.host(), "");
  EXPECT_EQ(call.diary("cy").all<Applied>().back().kind, EventKind::kMute);
}

TEST(MediaOrders, AKickedMemberGetsNoMoreMedia) {
  Story call;
  call.join_all({"ada", "bo", "cy", "di"});
  call.place("di", "bo");
  call.lose(Channel::kLog).to("di");
  ASSERT_EQ(call.await(call.order("ada", RequestKind::kKick, "di")), Answer::kAcked);
  call.run_for(200ms);
  const Rule& feed = call.watch(Channel::kFeed).to("di");
  call.run_for(2s);

  EXPECT_EQ(feed.hits(), 0U);
}

TEST(MediaNewcomers, APictureComesAtOnceAndACrowdCostsOneKeyframe) {
  Story call;
  call.join_all({"ada", "bo"});
  call.run_for(1s);
  const size_t keyframes = call.diary("ada").all<KeyframeWanted>().size();
  const Names crowd{"cy", "di", "eve", "fay"};
  for (const std::string& name : crowd) call.arrive(name);
  ASSERT_TRUE(call.settle());
  call.run_for(1s);

  for (const std::string& name : crowd) {
    const std::vector<Arrival>& arrivals = call.diary(name).arrivals;
    const auto picture = std::ranges::find_if(arrivals, [](const Arrival& arrival) {
      return arrival.stamp.kind == MediaKind::kVideo && arrival.stamp.since_keyframe == 0;
    });
    ASSERT_NE(picture, arrivals.end()) << name;
    EXPECT_LT(picture->time - arrivals.front().time, 150ms) << name;
  }
  EXPECT_EQ(call.diary("ada").all<KeyframeWanted>().size(), keyframes + 1);
}

TEST(MediaUplink, ThoseBelowAThinOneKnowThatTheyGetNoVideoUntilThereIsRoom) {
  Story call({.video_kbps = 900});
  call.join("ada", {.max_children = 1});
  call.join("bo", {.max_children = 1, .claimed_kbps = 400});
  call.join_all({"cy", "di"}, {.max_children = 1, .claimed_kbps = 400});
  call.run_for(6s);
  const Names guests{"bo", "cy", "di"};
  const Time since = call.now();
  call.run_for(2s);
  for (const std::string& name : guests) {
    const bool fed_by_host = call.parent(name) == "ada";
    EXPECT_EQ(got(call, name, MediaKind::kVideo, since) > 0, fed_by_host) << name;
    EXPECT_EQ(call.stats(name).receives_video, fed_by_host) << name;
  }

  call.join("eli", {.link = kFibre});
  const auto receives = [&](const std::string& name) { return call.stats(name).receives_video; };
  EXPECT_TRUE(call.run_until([&] { return std::ranges::all_of(guests, receives); }, 30s));
}

TEST(MediaDownlink, AWeakOneKeepsAudioAndChatAndCostsItsSiblingsNothing) {
  Story call({.video_kbps = 900});
  call.join_all({"ada", "bo", "cy"});
  call.join("di", {.link = {.name = "weak", .up_kbps = 400, .down_kbps = 400, .delay_ms = 20}});
  ASSERT_TRUE(call.run_until([&] { return !call.stats("di").receives_video; }, 4s));
  call.run_for(500ms);
  call.mark();
  const Time since = call.now();
  EXPECT_EQ(call.await(call.chat("di", "still here")), Answer::kAcked);
  call.run_for(30s);

  EXPECT_GE(got(call, "di", MediaKind::kAudio, since), 30 * 49U);
  EXPECT_LT(call.gap("di"), 200ms);
  EXPECT_EQ(call.missed("bo"), 0U);
}

// A node that failed once is never probed again (jicofo 1143).
TEST(MediaUplink, ARelayShedsChildrenWhileItIsSlowAndIsTrustedAgainAfterwards) {
  Story call({.video_kbps = 900});
  const Names leaves{"di", "eve", "fay", "gus"};
  call.join_all({"ada", "bo", "cy"});
  call.join_all(leaves, {.link = kPhone, .max_children = 0});
  for (const std::string& leaf : leaves) call.place(leaf, "cy");

  call.impair({"cy"}, {.up_kbps = 2500}, 8s);
  call.run_for(4s);
  EXPECT_LE(call.stats("cy").children.size(), 2U);
  EXPECT_NEAR(call.stats("cy").uplink_kbps, 2200, 500);
  call.mark();
  call.run_for(3s);
  for (const std::string& leaf : leaves) EXPECT_EQ(call.missed(leaf), 0U) << leaf;

  EXPECT_TRUE(call.run_until([&] { return call.stats("cy").uplink_kbps > 10'000; }, 40s));
}

TEST(MediaUplink, ARouteThatGetsLongerOneWayIsNotAQueue) {
  Story call({.video_kbps = 900});
  call.join_all({"ada", "bo"});
  call.run_for(3s);
  call.mark();
  call.delay(kEverything, 60ms).from("ada");
  for (int second = 0; second < 10; ++second) {
    call.run_for(1s);
    ASSERT_EQ(call.stats("ada").uplink_kbps, kCable.up_kbps);
  }
  EXPECT_EQ(call.missed("bo"), 0U);
}

TEST(MediaUplink, WithNoClaimAPeerFindsASafeFigure) {
  Story call({.video_kbps = 900});
  call.join("ada", {.link = kFibre, .claimed_kbps = 0});
  call.join("bo", {.link = kFibre, .claimed_kbps = 0});
  call.join("cy", {.link = kCable, .claimed_kbps = 0});
  call.join("di", {.link = kPhone, .claimed_kbps = 0});
  call.run_for(5s);

  for (const auto& [name, link] : {std::pair{"bo", kFibre}, {"cy", kCable}, {"di", kPhone}}) {
    EXPECT_LE(call.stats(name).uplink_kbps, link.up_kbps) << name;
    EXPECT_GE(call.stats(name).uplink_kbps, link.up_kbps / 2) << name;
  }
}

}  // namespace
}  // namespace lanternhall::story
