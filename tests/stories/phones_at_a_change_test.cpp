#include "check/meters/reception.h"
#include "support/story.h"

// On mobile links a hop takes a quarter of the time that audio has, and an uplink has no room to
// spare. So every level, every link that has yet to open and every resend counts.
namespace lanternhall::story {
namespace {

const std::vector<double> kLayers{140, 450, 1400};
const LinkKind kMobile{
    .name = "mobile", .up_kbps = 3e3, .down_kbps = 15e3, .queue_ms = 400, .delay_ms = 30};

Names members(int count) {
  Names names;
  for (int number = 0; number < count; ++number) names.push_back("m" + std::to_string(number));
  return names;
}

size_t pictures_in_time(const Story& call, const std::string& of, Time since) {
  std::array<check::Reception, kMaxLayers> receptions;
  std::vector<check::Picture> pictures;
  for (const auto& [at, stamp] : call.diary(of).arrivals) {
    if (stamp.kind == MediaKind::kVideo && stamp.floor == 0)
      receptions[stamp.layer].add_video(at, stamp, 0, pictures);
  }
  return std::ranges::count_if(pictures, [&](const auto& one) { return one.captured > since; });
}

TEST(ATalkerWhoseUplinkFades, IsSoonHeardAgain) {
  for (uint64_t seed = 1; seed <= 4; ++seed) {
    Story call({.seed = seed, .layers_kbps = kLayers, .cameras = 4});
    call.join_all({"ada", "bo", "cy"}, {.link = kFibre});
    call.join("di", {.link = kMobile, .max_children = 0});
    call.give_floor("di");
    call.run_for(8s);
    call.mark();
    call.impair({"di"}, {.up_kbps = 400});
    call.run_for(4s);
    EXPECT_LT(call.gap("cy"), 800ms) << seed;
  }
}

TEST(APhoneThatFoundsACall, StaysTheRootWhileItLearnsItsUplink) {
  for (uint64_t seed = 1; seed <= 4; ++seed) {
    Story call({.seed = seed, .layers_kbps = kLayers, .cameras = 6, .has_pages = true});
    const Person phone{.link = kMobile, .claimed_kbps = 0, .client = Client::kPhone};
    call.join("ada", phone);
    call.give_floor("ada");
    for (const std::string& name : members(6)) call.arrive(name, phone);
    call.run_for(5s);
    EXPECT_EQ(call.count("", TraceKind::kRootBegan), 1U) << seed;  // the founder's own
  }
}

// The phones' accusations tell of bursts only after the backup has begun to send them audio.
TEST(ABackupWhoseSiblingsHaveFollowedItsBridge, TakesOverWithoutSittingOutTheirBursts) {
  for (uint64_t seed = 1; seed <= 4; ++seed) {
    Story call({.seed = seed});
    call.join_all({"ada", "bo"}, {.link = kFibre});
    const Names phones = members(3);
    call.join_all(phones, {.link = kPhone, .max_children = 0});
    call.run_for(6s);
    for (const std::string& name : phones) ASSERT_EQ(call.parent(name), "ada") << call.tree();
    for (int burst = 0; burst < 2; ++burst) {
      call.impair(phones, {.loss = {1}}, 60ms);
      call.run_for(400ms);
    }
    call.give_floor("m0");
    call.run_for(100ms);
    call.mark();
    call.kill("ada");
    call.run_for(2s);
    for (const char* name : {"bo", "m1", "m2"}) EXPECT_LT(call.gap(name), 300ms) << name << seed;
  }
}

TEST(AQueueThatSurgesOnAListenersDownlink, CostsItsSiblingsNoPicture) {
  LinkKind deep_queue = kCable;
  deep_queue.down_kbps = 2500;
  deep_queue.queue_ms = 400;
  Story call({.video_kbps = 900, .keyframe_ratio = 15});
  call.join("ada", {.link = kFibre});
  call.join_all({"bo", "cy"});
  call.join("di", {.link = deep_queue, .max_children = 0});
  call.run_for(5s);
  const Time since = call.now();
  call.run_for(10s);
  EXPECT_GE(pictures_in_time(call, "bo", since), 297U);
}

TEST(AFullRelayUnderLoss, LeavesRoomForRepair) {
  LinkKind line = kMobile;
  line.up_kbps = 7500;
  Story call({.layers_kbps = kLayers, .cameras = 6, .rtt_same_region_ms = 40});
  call.join("ada", {.link = line});
  call.join_all(members(5), {.link = kMobile, .max_children = 0});
  call.give_floor("m0");
  call.run_for(5s);
  call.impair({"ada"}, {.loss = {.share = 0.1}});
  call.run_for(8s);
  const Time since = call.now();
  call.run_for(10s);
  for (const char* name : {"m1", "m2", "m3", "m4"})
    EXPECT_GE(pictures_in_time(call, name, since), 250U) << name;
}

// On a full uplink, the root feeds bo and eli. di hears through bo, and has the root as its
// standby.
void hang_di_below_bo(Story& call) {
  call.join("ada", {.link = kMobile});
  call.join("bo", {.link = kMobile, .max_children = 1});
  call.join("di", {.link = kMobile, .max_children = 0});
  call.place("di", "bo");
  call.join("eli", {.link = kMobile, .max_children = 0});
  call.run_for(8s);
  ASSERT_EQ(call.parent("di"), "bo");
  ASSERT_EQ(call.stats("di").standby, "ada");
}

TEST(TheChildOfADeadRelay, HearsItsStandbyAtOnceThoughPicturesFillThatUplink) {
  Story call({.layers_kbps = kLayers, .cameras = 4, .rtt_same_region_ms = 50});
  hang_di_below_bo(call);
  call.mark();
  call.kill("bo");
  call.run_for(1s);
  EXPECT_LT(call.gap("di"), 190ms);
}

TEST(TheChildOfADeadRelay, DoesNotWaitLongerForOneEarlierBurstOfLoss) {
  Story call({.layers_kbps = kLayers, .cameras = 4, .rtt_same_region_ms = 50});
  hang_di_below_bo(call);
  Rule& burst = call.lose(kEverything).from("bo").to("di");
  call.run_for(60ms);
  burst.end();
  call.run_for(1s);
  ASSERT_EQ(call.parent("di"), "bo");
  call.mark();
  call.kill("bo");
  call.run_for(1s);
  EXPECT_LT(call.gap("di"), 190ms);
}

TEST(TheChildrenOfADeadRoot, AllGoToItsBackupThoughItsPicturesMustBeThinned) {
  LinkKind thin = kMobile;
  thin.up_kbps = 2200;
  Story call({.layers_kbps = kLayers, .cameras = 8});
  call.join("ada", {.link = kFibre});
  call.join_all(members(7), {.link = thin});
  call.give_floor("m0");
  call.run_for(15s);
  for (const std::string& name : members(7)) ASSERT_EQ(call.parent(name), "ada") << call.tree();
  call.mark();
  call.kill("ada");
  call.run_for(450ms);
  const std::vector<Step> takeovers = call.steps("", TraceKind::kRootBegan);
  ASSERT_EQ(takeovers.size(), 1U);
  for (const std::string& name : members(7))
    EXPECT_EQ(call.parent(name), name != takeovers[0].who ? takeovers[0].who : "") << call.tree();
}

TEST(APhoneOnFibreThatIsTheRoot, ThinsItsPicturesToWhatItsProcessorCanPassOn) {
  Story call({.packet_bytes = 500, .layers_kbps = kLayers, .cameras = 9, .has_pages = true});
  call.join("ada", {.link = kFibre, .client = Client::kPhone});
  call.join_all(members(8), {.link = kFibre, .max_children = 0, .client = Client::kTab});
  call.give_floor("m0");
  call.run_for(15s);
  const Time since = call.now();
  call.mark();
  call.run_for(5s);
  EXPECT_LT(call.gap("m1"), 100ms);
  EXPECT_GE(pictures_in_time(call, "m1", since), 130U);
  Duration oldest{};
  for (const auto& [at, stamp] : call.diary("m1").arrivals) {
    if (at > since && stamp.kind == MediaKind::kAudio)
      oldest = std::max(oldest, at - stamp.captured);
  }
  EXPECT_LT(oldest, 120ms);
}

class ASuccessorAmongPages : public testing::TestWithParam<uint64_t> {};
INSTANTIATE_TEST_SUITE_P(Seeds, ASuccessorAmongPages, testing::Range<uint64_t>(1, 11));

TEST_P(ASuccessorAmongPages, HasALinkToTheTalkerBeforeThatSendsItAudio) {
  Story call({.seed = GetParam(), .video_kbps = 0, .has_pages = true});
  call.join("ada", {.link = kFibre, .client = Client::kTab});
  LinkKind link = kCable;
  link.delay_ms = 35;
  call.join_all(members(24), {.link = link, .client = Client::kPhone});
  const auto has_link = [&](const std::string& name) {
    return std::ranges::any_of(call.peer(name).paths(),
                               [](const auto& path) { return path.name == "m20" && path.direct; });
  };
  // An idle link is listed only for 3 s after each keepalive, so one look would miss most of them.
  Names strangers = members(20);
  for (int second = 0; second < 27; ++second) {
    if (second == 25) call.give_floor("m20");
    call.run_for(1s);
    std::erase_if(strangers, has_link);
  }
  const auto stranger = strangers.begin();
  ASSERT_NE(stranger, strangers.end());
  call.when("ada", TransferPhase::kProbe, [&] { EXPECT_TRUE(has_link(*stranger)); });
  EXPECT_EQ(call.await(call.transfer_host("ada", *stranger)), Answer::kAcked);
}

}  // namespace
}  // namespace lanternhall::story
