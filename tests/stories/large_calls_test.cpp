#include "open_microphones.h"

// Calls of over 80, in which nothing goes to every member in turn.
namespace lanternhall::story {
namespace {

using testing::Contains;

// A hundred a second, and a third of them without a NAT. Gives the longest wait for a parent.
Duration crowd_in(Story& call, const Names& all, Person person) {
  call.join(all[0], person);
  std::vector<std::pair<std::string, Time>> waiting;
  Duration longest{};
  for (size_t next = 1; (next < all.size() || !waiting.empty()) && longest < 10s; ++next) {
    if (next < all.size()) {
      person.nat = next % 3 == 0 ? NatKind::kNone : NatKind::kCone;
      call.arrive(all[next], person);
      waiting.emplace_back(all[next], call.now());
    }
    call.run_for(10ms);
    longest = std::max(longest, call.now() - waiting.front().second);
    std::erase_if(waiting, [&](const auto& one) { return !call.parent(one.first).empty(); });
  }
  return longest;
}

bool shows_as_muted(const Story& call, const std::string& at, const std::string& name) {
  const std::vector<MemberSummary> members = call.stats(at).members;
  return std::ranges::find(members, name, &MemberSummary::name)->muted;
}

TEST(ALargeCall, SeatsACrowdAtOnceAndLeavesItsEventsToTheTree) {
  const Names all = numbered(150);
  Story call({.video_kbps = 0, .council = CouncilPolicy::kServers});
  EXPECT_LT(crowd_in(call, all, {.nat = NatKind::kCone}), 2s);
  ASSERT_TRUE(call.settle());

  const Rule& news = call.watch(control::MessageType::kNews).from(call.host());
  EXPECT_EQ(call.await(call.order("m0", RequestKind::kMute, "m99")), Answer::kAcked);
  call.run_for(300ms);
  for (const std::string& name : all) EXPECT_TRUE(shows_as_muted(call, name, "m99")) << name;
  EXPECT_LT(news.hits(), all.size() / 2);
}

// A page can hold 100 connections.
TEST(ALargeCall, OfTabsNeedsNobodyToConnectToAllAndOutlivesItsHost) {
  Names all = numbered(120);
  Story call({.video_kbps = 0, .council = CouncilPolicy::kServers, .has_pages = true});
  EXPECT_LT(crowd_in(call, all, {.nat = NatKind::kCone, .client = Client::kTab}), 5s);
  call.run_for(8s);
  ASSERT_TRUE(call.settle());
  for (const std::string& name : all) EXPECT_LT(call.connections(name), 70) << name;

  const std::string host = call.host();
  call.kill(host);
  std::erase(all, host);
  call.run_for(1s);
  ASSERT_TRUE(call.settle(4s));
  const std::string last = all.back();
  EXPECT_EQ(call.await(call.chat(last, "hello")), Answer::kAcked);
  call.tell(last, [](Peer& peer, Time now) { peer.set_devices(now, {.microphone = false}); });
  call.run_for(2s);
  for (const std::string& name : all) {
    EXPECT_THAT(call.chats(name), Contains("hello")) << name;
    for (const MemberSummary& member : call.stats(name).members) {
      EXPECT_EQ(member.devices.microphone, member.name != last) << member.name << " at " << name;
      EXPECT_EQ(member.availability.silent, member.name == host) << member.name << " at " << name;
    }
  }
}

}  // namespace
}  // namespace lanternhall::story
