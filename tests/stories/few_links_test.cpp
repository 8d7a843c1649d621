#include "support/story.h"

namespace lanternhall::story {
namespace {

using testing::Contains;
using testing::IsEmpty;

const Person kTab{.nat = NatKind::kCone, .max_children = 4, .client = Client::kTab};

// More tabs than link to each other, behind NATs.
class ManyTabs : public testing::Test {
 protected:
  ManyTabs() {
    while (names.size() < 24) call.join(names.emplace_back(fmt::format("t{}", names.size())), kTab);
    call.run_for(8s);
  }
  // Those to whom everyone is connected are not among them.
  Names leaves() const {
    Names found = names;
    std::erase_if(found, [&](const std::string& name) {
      return !call.stats(name).children.empty() || call.connections(name) + 1 >= names.size();
    });
    return found;
  }
  void close_tab(const std::string& name) {
    call.kill(name);
    std::erase(names, std::string(name));
  }
  bool sees_microphone(const std::string& who, const std::string& of) const {
    const std::vector<MemberSummary> members = call.stats(who).members;
    return std::ranges::find(members, of, &MemberSummary::name)->devices.microphone;
  }

  Story call{{.video_kbps = 0, .council = CouncilPolicy::kServers, .has_pages = true}};
  Names names;
};

TEST_F(ManyTabs, LeavesKeepAtMostTwelveConnectionsAndAllShareOneChat) {
  ASSERT_GE(leaves().size(), 12);
  for (const std::string& leaf : leaves()) EXPECT_LE(call.connections(leaf), 12) << leaf;
  EXPECT_EQ(call.await(call.chat(leaves().back(), "hello")), Answer::kAcked);
  ASSERT_TRUE(call.settle());
  for (const std::string& name : names) EXPECT_THAT(call.chats(name), Contains("hello"));
}

// A connection takes longer to make than either gap may last.
TEST_F(ManyTabs, RepairsWaitForNoConnectionAndNoRendezvous) {
  const std::string speaker = leaves().front();
  call.give_floor(speaker);
  call.set_rendezvous_up(false);
  for (const std::string& victim : {call.parent(leaves().back()), call.host()}) {
    call.run_for(2s);
    call.mark();
    close_tab(victim);
    call.run_for(1s);
    for (const std::string& name : names) {
      if (name == speaker) continue;
      EXPECT_LT(call.gap(name), 220ms) << name << " after " << victim;
    }
  }
}

TEST_F(ManyTabs, TheCallOutlivesAllToWhomEveryoneIsConnected) {
  const size_t others = names.size() - 1;
  for (const std::string& name : Names(names)) {
    if (call.connections(name) == others) close_tab(name);
  }
  ASSERT_EQ(names.size(), others - 2);
  call.run_for(1s);
  EXPECT_TRUE(call.settle(5s));
}

TEST_F(ManyTabs, ATabMovesToAnyOtherWhileNoRendezvousRuns) {
  const Names all = leaves();
  call.set_rendezvous_up(false);
  std::vector<Ticket> moves;
  for (size_t i = 0; i + 1 < all.size(); i += 2) moves.push_back(call.move(all[i], all[i + 1]));
  for (const Ticket& move : moves) EXPECT_EQ(call.await(move), Answer::kAcked) << move.who;
}

TEST_F(ManyTabs, ASwitchReachesEveryoneAndATabThatSleptThroughIt) {
  const std::string switcher = leaves().front();
  call.pause(leaves().back(), 8s);
  call.tell(switcher, [](Peer& peer, Time now) { peer.set_devices(now, {.microphone = false}); });
  call.run_for(1s);
  for (const std::string& name : names)
    EXPECT_EQ(sees_microphone(name, switcher), !call.is_active(name)) << name;
  call.run_for(10s);
  for (const std::string& name : names) EXPECT_FALSE(sees_microphone(name, switcher)) << name;
}

TEST(Tabs, BehindASymmetricNatJoinOnlyByTurn) {
  for (const bool turn : {false, true}) {
    Story call({.council = CouncilPolicy::kServers, .has_pages = true, .turn = turn});
    call.join_all({"ada", "bo"}, kTab);
    call.arrive("cy",
                {.nat = NatKind::kSymmetric, .ports = NatPorts::kRandom, .client = Client::kTab});
    call.run_for(7s);
    EXPECT_EQ(call.state("cy"), turn ? PeerState::kConnected : PeerState::kDisconnected);
  }
}

TEST(APhone, HostsAndRelaysOnlyUntilALaptopCan) {
  Story call({.council = CouncilPolicy::kServers, .has_pages = true});
  const Names phones{"ada", "bo", "cy", "di"};
  call.join_all(phones, {.link = kFibre, .client = Client::kPhone});
  call.join_all({"ed", "fay"}, {.max_children = 3, .client = Client::kTab});
  call.run_for(20s);
  EXPECT_THAT(call.host(), testing::AnyOf("ed", "fay"));
  for (const std::string& phone : phones) EXPECT_THAT(call.stats(phone).children, IsEmpty());
}

}  // namespace
}  // namespace lanternhall::story
