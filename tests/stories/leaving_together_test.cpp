#include "leavers.h"
#include "support/seeds.h"

// Seats change hands one at a time, so a leave waits while those who stay depend on its vote.
namespace lanternhall::story {
namespace {

const Names kSix{"ada", "bo", "cy", "di", "eli", "fay"};

bool has_left(const Story& call, const std::string& name) {
  return call.diary(name).all<StateChanged>().back().state == PeerState::kLeft;
}

bool all_leave_within(Story& call, const Names& leavers, Duration time) {
  const auto is_gone = [&](const std::string& name) { return has_left(call, name); };
  return call.run_until([&] { return std::ranges::all_of(leavers, is_gone); }, time);
}

struct Exodus {
  double round_trip_ms = 0;
  double fsync_ms = 0;
  Duration apart{};
};

class LeavingTogether : public testing::TestWithParam<Exodus> {};

TEST_P(LeavingTogether, LeavesTheLastMemberACallThatWorks) {
  const auto [round_trip_ms, fsync_ms, apart] = GetParam();
  Story call({.video_kbps = 0, .rtt_same_region_ms = round_trip_ms, .fsync_ms = fsync_ms});
  Names present = kSix;
  Names leavers;
  call.join_all(present);
  call.run_for(8s);
  while (present.size() > 1) {
    const std::string host = call.stats(present.back()).host.value_or("");
    leavers.push_back(std::ranges::count(present, host) > 0 ? host : present.front());
    std::erase(present, leavers.back());
    call.leave(leavers.back());
    call.run_for(apart);
  }
  ASSERT_TRUE(all_leave_within(call, leavers, 20s));

  EXPECT_EQ(call.await(call.chat(present[0], "still here"), 3s), Answer::kAcked);
  // The servers can answer before the last goodbye has crossed such a path.
  call.run_for(scenario::from_ms(round_trip_ms));
  EXPECT_THAT(call.stats(present[0]).members, testing::SizeIs(1));
}

std::vector<Exodus> exoduses() {
  std::vector<Exodus> all{{700, 150, 560ms}, {1000, 5, 350ms}};
  for (const auto& [round_trip_ms, fsync_ms] : {std::pair(260., 5.), {700., 5.}, {20., 200.}}) {
    for (const Duration apart : {0ms, 200ms, 500ms, 900ms}) {
      all.push_back({round_trip_ms, fsync_ms, apart});
    }
  }
  return all;
}

INSTANTIATE_TEST_SUITE_P(PathDiskAndPace, LeavingTogether, testing::ValuesIn(exoduses()));

class SlowLeavers : public testing::TestWithParam<std::tuple<int, double, Duration>> {};

TEST_P(SlowLeavers, DoNotTakeTheHostAlong) {
  const auto [size, fsync_ms, apart] = GetParam();
  for_each_seed(3, [size = size, fsync_ms = fsync_ms, apart = apart](uint64_t seed) {
    Story call({.seed = seed, .video_kbps = 0, .fsync_ms = fsync_ms});
    Names present(kSix.begin(), kSix.begin() + size);
    for (const std::string& name : present) {
      call.arrive(name);
      call.run_for(5s);
    }
    call.run_for(10s);
    leave_host_by_host(call, present, apart);
    call.run_for(20s);

    EXPECT_EQ(call.await(call.chat(present[0], "still here"), 3s), Answer::kAcked);
    EXPECT_THAT(call.stats(present[0]).members, testing::SizeIs(1));
  });
}

INSTANTIATE_TEST_SUITE_P(SizeDiskAndPace, SlowLeavers,
                         testing::Combine(testing::Values(2, 3, 6), testing::Values(600., 1000.),
                                          testing::Values(0ms, 1500ms)));

class PromptLeave : public testing::Test {
 protected:
  void SetUp() override {
    call.join_all(kSix);
    call.run_for(8s);
  }

  Story call{seated_members({.video_kbps = 0, .rtt_same_region_ms = 260})};
};

TEST_F(PromptLeave, IsEveryonesWhenNobodyStays) {
  for (const std::string& name : kSix) call.leave(name);

  EXPECT_TRUE(all_leave_within(call, kSix, 2700ms));
}

TEST_F(PromptLeave, IsThatOfAHostThatIsCutOff) {
  const std::string host = call.host();
  call.partition({host});
  call.run_for(2s);
  call.leave(host);

  EXPECT_TRUE(all_leave_within(call, {host}, 2700ms));
}

TEST_F(PromptLeave, IsThatOfAVoterWhoseFellowsDieMeanwhile) {
  for (const std::string& name : kSix) {
    if (name != "fay") call.leave(name);
  }
  call.run_for(600ms);
  ASSERT_THAT(call.voters(), testing::Not(testing::IsEmpty()));
  const Names voters = call.voters();
  const std::string last = *std::ranges::find_if(
      voters, [&](const std::string& name) { return name != "fay" && !has_left(call, name); });
  for (const std::string& name : kSix) {
    if (name != last && !has_left(call, name)) call.kill(name);
  }

  EXPECT_TRUE(all_leave_within(call, {last}, 2100ms));
}

TEST_F(PromptLeave, IsThatOfAMemberWithoutASeatWhoseLeaveIsLoggedAllTheSame) {
  const Names voters = call.voters();
  const std::string guest = *std::ranges::find_if(
      kSix, [&](const std::string& name) { return std::ranges::count(voters, name) == 0; });
  // It never learns that its line is in the log, and so never offers what follows that.
  call.lose(control::MessageType::kNews).to(guest);
  call.chat(guest, "bye");
  call.leave(guest);

  EXPECT_TRUE(all_leave_within(call, {guest}, 2700ms));
  call.run_for(1s);
  EXPECT_THAT(call.stats(call.host()).members, testing::SizeIs(5));
}

TEST(PromptLeaveOfAHost, WhoseGuestAnswersAndCannotTakeOver) {
  Story call({.video_kbps = 0});
  call.join_all({"ada", "bo"});
  call.run_for(3s);
  call.hang_disk("bo");
  call.leave("ada");

  EXPECT_TRUE(all_leave_within(call, {"ada"}, 2850ms));
}

TEST(LongLeave, CarriesNoneOfTheLeaversMedia) {
  Story call(
      seated_members({.video_kbps = 0, .rtt_same_region_ms = 700, .rtt_cross_region_ms = 700}));
  call.join_all({"ada", "bo"});
  call.run_for(8s);
  ASSERT_THAT(call.voters(), testing::SizeIs(2));
  call.leave("ada");
  call.give_floor("ada");
  const Time left = call.now();
  call.run_for(2500ms);

  ASSERT_FALSE(has_left(call, "ada"));
  for (const Arrival& arrival : call.diary("bo").arrivals) {
    ASSERT_TRUE(arrival.stamp.speaker != 0 || arrival.stamp.captured <= left);
  }
}

TEST(LeaveBesideAHungHost, DoesNotMakeTheCouncilDependOnThatDisk) {
  Story call(seated_members({.video_kbps = 0}));
  call.join_all({"ada", "bo", "cy"});
  call.run_for(3s);
  call.hang_disk("ada");
  ASSERT_EQ(call.await(call.chat("bo", "before")), Answer::kAcked);
  call.leave("cy");
  call.run_for(200ms);

  EXPECT_EQ(call.await(call.chat("bo", "after"), 1s), Answer::kAcked);
}

}  // namespace
}  // namespace lanternhall::story
