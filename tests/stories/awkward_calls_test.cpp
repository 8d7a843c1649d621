#include <fmt/format.h>

#include "either_council.h"

// Calls at the edge of what works: one reachable member, media over a second old, two bad disks.
namespace lanternhall::story {
namespace {

class OnePublicMember : public testing::TestWithParam<uint64_t> {};

INSTANTIATE_TEST_SUITE_P(Seeds, OnePublicMember, testing::Range<uint64_t>(1, 4));

TEST_P(OnePublicMember, CarriesACallOfSymmetricNatsThatAnotherFounded) {
  const Person hidden{.nat = NatKind::kSymmetric};
  const Names listeners{"cy", "di", "eli"};
  Story call({.seed = GetParam()});
  call.join("ada", hidden);
  call.join("bo");
  call.join_all(listeners, hidden);
  call.join("fay", hidden);
  call.give_floor("fay");
  call.run_for(10s);

  call.mark();
  const Ticket chat = call.chat("cy", "through bo");
  call.run_for(3s);
  EXPECT_EQ(call.answer(chat), Answer::kAcked);
  for (const std::string& name : listeners) {
    EXPECT_EQ(call.parent(name), "bo") << name;
    EXPECT_EQ(call.missed(name), 0U) << name;
    EXPECT_EQ(call.chats(name), Names{"through bo"}) << name;
  }
}

TEST(HostFails, NobodyInAChainOfVeryLongPathsClaimsToBeConnectedSixSecondsLater) {
  const Names chain{"bo", "cy", "di", "eli"};
  Story call({.video_kbps = 0, .rtt_same_region_ms = 600});
  call.join("ada", {.max_children = 1});
  for (const std::string& name : chain) {
    call.arrive(name, {.max_children = 1});
    ASSERT_TRUE(call.run_until([&] { return !call.diary(name).all<RootChanged>().empty(); }, 30s));
  }
  call.run_for(10s);
  ASSERT_EQ(call.stats("eli").depth, 4U);
  ASSERT_EQ(call.state("di"), PeerState::kConnected);
  call.lose(Channel::kLog);
  lose_council(call, {call.host()});

  call.run_for(6s);
  for (const std::string& name : chain) {
    EXPECT_EQ(call.state(name), PeerState::kDisconnected) << name;
  }
}

// The second disk fills before the first one's owner can have its seat back.
class TwoFullDisksOfThree
    : public testing::TestWithParam<std::tuple<std::string, std::string, int>> {};

INSTANTIATE_TEST_SUITE_P(Apart, TwoFullDisksOfThree,
                         testing::Combine(testing::Values("ada", "bo"),
                                          testing::Values("ada", "bo", "cy"),
                                          testing::Values(0, 600, 2000)));

TEST_P(TwoFullDisksOfThree, LeaveAHostWhileOnlyOneIsFull) {
  const auto& [first, second, pause_ms] = GetParam();
  const Names all{"ada", "bo", "cy"};
  Story call({.video_kbps = 0});
  call.join_all(all);
  ASSERT_TRUE(council_forms(call, 3));

  Names said;
  const auto chat_through = [&](const std::string& full) {
    call.set_disk_full(full, true);
    for (int line = 0; line < 8; ++line) {
      said.push_back(fmt::format("line {}", said.size()));
      EXPECT_EQ(call.await(call.chat(full == "cy" ? "bo" : "cy", said.back()), 6s), Answer::kAcked);
      call.run_for(500ms);
    }
    call.set_disk_full(full, false);
  };
  chat_through(first);
  call.run_for(std::chrono::milliseconds(pause_ms));
  chat_through(second);

  ASSERT_TRUE(call.settle());
  for (const std::string& name : all) EXPECT_EQ(call.chats(name), said) << name;
}

}  // namespace
}  // namespace lanternhall::story
