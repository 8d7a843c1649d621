#include "stories/open_microphones.h"

// What calls of tabs and phones need: slow links that fade, and processors that each datagram
// costs.
namespace lanternhall::story {
namespace {

TEST(ARelayWhoseUplinkFades, IsLeftByItsChildBeforeTheAudioIsTooLateToPlay) {
  Story call({.video_kbps = 900});
  LinkKind deep_queue = kCable;
  deep_queue.queue_ms = 600;
  call.join("ada", {.link = kFibre, .max_children = 2});
  call.join("bo", {.link = deep_queue});
  call.join_all({"cy", "di"}, {.link = kPhone});
  for (const char* name : {"bo", "cy"}) call.place(name, "ada");
  call.place("di", "bo");
  call.run_for(61s);  // until the parent is no longer the application's choice
  ASSERT_EQ(call.parent("di"), "bo");
  call.mark();
  call.impair({"bo"}, {.up_kbps = 400});
  EXPECT_TRUE(call.run_until([&] { return call.parent("di") != "bo"; }, 400ms));
  call.run_for(3s);
  EXPECT_LT(call.gap("di"), 250ms);
}

TEST(AChildWhoseOwnLinkGetsSlower, StaysWithItsParent) {
  Story call;
  call.join("ada", {.max_children = 2});
  call.join_all({"bo", "cy", "di"});
  for (const char* name : {"bo", "cy"}) call.place(name, "ada");
  call.place("di", "bo");
  call.run_for(61s);
  ASSERT_EQ(call.parent("di"), "bo");
  call.mark();
  call.impair({"di"}, {.delay_ms = 90}, 2s);
  call.run_for(4s);
  EXPECT_EQ(call.count("di", TraceKind::kSwapped), 0U);
}

TEST(ARootsOnlyChild, TakesOverWithoutARollCall) {
  Story call({.video_kbps = 0});
  call.join("ada", {.link = kFibre, .max_children = 1});
  call.join("bo", {.link = kPhone});
  call.join_all({"cy", "di"}, {.link = kPhone});
  call.give_floor("cy");
  call.run_for(3s);
  ASSERT_EQ(call.parent("bo"), "ada");
  call.mark();
  call.kill("ada");
  EXPECT_TRUE(call.run_until([&] { return call.count("bo", TraceKind::kRootBegan) > 0; }, 190ms));
}

TEST(OneOrdinaryBurstOfLoss, DoesNotMakeTheBackupWaitLonger) {
  Story call;
  call.join("ada", {.link = kFibre});
  call.join_all({"bo", "cy", "di"});
  call.run_for(5s);
  call.impair({"ada"}, {.loss = {.share = 1}}, 75ms);
  call.run_for(400ms);
  ASSERT_EQ(call.count("", TraceKind::kRootBegan), 1U);
  call.mark();
  call.kill("ada");
  EXPECT_TRUE(call.run_until([&] { return call.count("", TraceKind::kRootBegan) > 0; }, 250ms));
}

// Of all that the member sends to the root about media, in a second.
size_t uploads_in_a_second(Story& call, const std::string& name, size_t largest = SIZE_MAX) {
  constexpr int kSeconds = 4;
  size_t count = 0;
  Rule& rule = call.watch(Channel::kMedia).from(name).to("ada").only_if([&](Reader body) {
    const auto type = body.fixed<media::MessageType>();
    count += type == media::MessageType::kUpload && body.remaining() <= largest ? 1 : 0;
    return true;
  });
  call.run_for(kSeconds * 1s);
  rule.end();
  return count / kSeconds;
}

TEST(ACameraWhoseOwnerIsSilent, SendsTheRootFewHeartbeats) {
  constexpr size_t kHeartbeatBytes = 28;
  Story call({.fps = 15, .layers_kbps = {140, 450, 1400}, .cameras = 3});
  call.join("ada", {.link = kFibre});
  call.join_all({"bo", "cy"}, {.link = kPhone});
  call.run_for(5s);
  EXPECT_GE(uploads_in_a_second(call, "cy"), 15U);
  EXPECT_LE(uploads_in_a_second(call, "cy", kHeartbeatBytes), 2U);
}

TEST(APhoneOnFibre, IsPassedOverAsTheRootForALaptopOnASlowLine) {
  Story call({.layers_kbps = {140, 450, 1400}, .cameras = 8, .has_pages = true});
  call.join("ada", {.link = kFibre, .client = Client::kTab});
  LinkKind slow_line = kCable;
  slow_line.up_kbps = 1200;
  call.join("bo", {.link = slow_line, .client = Client::kTab});
  call.join_all(numbered(6), {.link = kFibre, .client = Client::kPhone});
  call.run_for(8s);
  ASSERT_EQ(call.await(call.transfer_host("ada")), Answer::kAcked);
  EXPECT_EQ(call.host(), "bo");
}

TEST(APhoneOnFibre, OffersFewerSlotsThanALaptopThere) {
  Story call({.video_kbps = 1500, .has_pages = true});
  call.join_all({"ada", "bo"}, {.link = kFibre, .client = Client::kTab});
  call.join("cy", {.link = kFibre, .client = Client::kPhone});
  call.run_for(10s);
  EXPECT_EQ(call.stats("bo").capacity, 8U);
  EXPECT_LE(call.stats("cy").capacity, 4U);
}

TEST(ACameraThatNobodyWatches, UploadsNothingInABigCallUntilItsOwnerTalks) {
  Story call({.layers_kbps = {100}, .cameras = 14, .has_pages = true});
  call.join("ada", {.link = kFibre, .client = Client::kTab});
  call.join_all(numbered(13), {.client = Client::kTab});
  for (const std::string& name : numbered(13))
    call.tell(name, [](Peer& peer, Time now) { peer.watch(now, {.tiles = 1}); });
  call.tell("ada", [](Peer& peer, Time now) { peer.watch(now, {.tiles = 0}); });
  call.run_for(8s);
  EXPECT_EQ(uploads_in_a_second(call, "m12"), 0U);
  call.mark();
  call.give_floor("m12");
  call.run_for(1s);
  EXPECT_LT(call.gap("m3"), 100ms);
}

TEST(ATabThatIsFedSoundAndTiles, GetsThemInSharedDatagrams) {
  Story call({.layers_kbps = {140}, .cameras = 4, .has_pages = true});
  call.join("ada", {.link = kFibre, .client = Client::kTab});
  call.join_all({"bo", "cy", "di", "eve"}, {.client = Client::kTab});
  call.run_for(8s);
  ASSERT_EQ(call.parent("eve"), "ada");
  const uint64_t before = call.stats("eve").counters.datagrams_received;
  call.mark();
  call.run_for(2s);
  // Each second has 50 packets of speech, 120 frames, and some 20 pulses.
  EXPECT_LT((call.stats("eve").counters.datagrams_received - before) / 2, 150U);
  EXPECT_EQ(call.missed("eve"), 0U);
}

TEST(ACrowdAtACallOfPhones, TakesTurnsAtTheDoorAndIsSoonHeardInTime) {
  Story call({.video_kbps = 0, .has_pages = true});
  call.join_all({"ada", "bo", "cy"}, {.nat = NatKind::kCone, .client = Client::kPhone});
  call.run_for(4s);
  const Names crowd = numbered(72);
  for (const std::string& name : crowd) {
    call.arrive(name, {.nat = NatKind::kCone, .client = Client::kTab});
    call.run_for(60ms);
  }
  call.run_for(1700ms);
  call.mark();
  call.run_for(1s);
  for (const std::string& name : crowd) EXPECT_LT(call.gap(name), 300ms) << name;
}

// Sixty come 40 ms apart. From the one at `first` on, each has its connections counted when `lag`
// more have come.
size_t connections_on_the_way_in(Client client, size_t first, size_t lag) {
  Story call({.video_kbps = 0, .has_pages = true});
  call.join_all({"ada", "bo", "cy"},
                {.link = kPhone, .nat = NatKind::kCone, .client = Client::kTab});
  const Names crowd = numbered(60);
  size_t connections = 0;
  for (size_t place = 0; place < crowd.size(); ++place) {
    call.arrive(crowd[place], {.link = kPhone, .nat = NatKind::kCone, .client = client});
    call.run_for(40ms);
    if (place >= first + lag) connections += call.connections(crowd[place - lag]);
  }
  EXPECT_TRUE(call.settle(4s));
  return connections / (crowd.size() - first - lag);
}

TEST(ACrowdOfTabs, CallsFewMembersOnItsWayIn) {
  EXPECT_LT(connections_on_the_way_in(Client::kTab, 10, 25), 18U);
  EXPECT_LT(connections_on_the_way_in(Client::kPhone, 13, 37), 18U);
}

}  // namespace
}  // namespace lanternhall::story
