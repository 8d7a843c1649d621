#include "stories/open_microphones.h"

// Each connection costs a page a second and some of its processor, so a crowd must make few.
namespace lanternhall::story {
namespace {

const Person kOnAPhone{.link = kPhone, .nat = NatKind::kCone, .client = Client::kPhone};

struct Entry {
  Duration took = kForever;
  size_t connections = 0;  // that it held or was making when it was first fed
};

// The founder is in the call, and the others arrive one after another.
std::vector<Entry> let_in(Story& call, const Names& crowd, Duration between) {
  const Time began = call.now();
  std::vector<Entry> entries(crowd.size());
  for (size_t step = 0; call.now() < began + between * std::ssize(crowd) + 5s; ++step) {
    if (step < crowd.size()) call.arrive(crowd[step], kOnAPhone);
    call.run_for(between);
    size_t fed = 0;
    for (size_t one = 0; one < std::min(step + 1, crowd.size()); ++one) {
      if (entries[one].took == kForever && !call.parent(crowd[one]).empty()) {
        entries[one] = {call.now() - began - between * static_cast<int>(one),
                        call.connections(crowd[one])};
      }
      fed += entries[one].took != kForever ? 1 : 0;
    }
    if (fed == crowd.size()) break;
  }
  return entries;
}

TEST(ACrowdOfPhones, GetsInThroughOnePhone) {
  Story call({.video_kbps = 0, .council = CouncilPolicy::kServers, .has_pages = true});
  call.join("founder", kOnAPhone);
  for (const Entry& entry : let_in(call, numbered(50), 40ms)) EXPECT_LT(entry.took, 5s);
}

TEST(ACrowdOfPhones, MakesAFewConnectionsEachToGetIntoACall) {
  Story call({.video_kbps = 0, .council = CouncilPolicy::kServers, .has_pages = true});
  call.join_all({"ada", "bo", "cy", "di", "ed", "flo"},
                {.nat = NatKind::kCone, .client = Client::kTab});
  call.run_for(2s);
  const std::vector<Entry> entries = let_in(call, numbered(40), 70ms);

  size_t connections = 0;
  for (const Entry& entry : entries) {
    EXPECT_LT(entry.took, 4s);
    connections += entry.connections;
  }
  EXPECT_LT(connections, 8 * entries.size());
}

TEST(APhoneThatBecomesTheRoot, PassesSoundOnInTimeWhileEveryCameraDialsIt) {
  Story call({.layers_kbps = {12, 33, 100},
              .cameras = 40,
              .council = CouncilPolicy::kServers,
              .has_pages = true});
  const Person tab{.nat = NatKind::kCone, .client = Client::kTab};
  call.join("ada", {.link = kFibre, .client = Client::kTab});
  const Names others = numbered(36);
  for (const std::string& name : others) {
    call.arrive(name, tab);
    call.run_for(50ms);
  }
  call.join("phone", {.nat = NatKind::kCone, .client = Client::kPhone});
  call.run_for(8s);
  ASSERT_LT(call.connections("phone"), 14U);
  const Time since = call.now();
  ASSERT_EQ(call.await(call.transfer_host("ada", "phone")), Answer::kAcked);
  call.run_for(3s);

  Duration oldest{};
  for (const auto& [at, stamp] : call.diary("m20").arrivals) {
    if (at > since && stamp.kind == MediaKind::kAudio)
      oldest = std::max(oldest, at - stamp.captured);
  }
  EXPECT_LT(oldest, 250ms);
}

bool page_behind_a_symmetric_nat_joins(uint64_t seed, bool open_page_hosts) {
  Story call({.seed = seed, .video_kbps = 0, .has_pages = true});
  if (open_page_hosts) call.join("open", {.client = Client::kTab});
  call.join_all(numbered(10), {.nat = NatKind::kCone, .client = Client::kTab});
  if (!open_page_hosts) call.join("open", {.client = Client::kTab});
  call.run_for(5s);
  call.arrive("new", {.nat = NatKind::kSymmetric, .client = Client::kTab});
  return call.run_until([&] { return !call.parent("new").empty(); }, 6s);
}

// A page cannot tell that it has no NAT, so the anchors may all be pages that have one.
TEST(APageBehindASymmetricNat, FindsTheOnlyPageWithoutANat) {
  EXPECT_TRUE(page_behind_a_symmetric_nat_joins(1, true));
  for (uint64_t seed = 1; seed <= 20; ++seed)
    EXPECT_TRUE(page_behind_a_symmetric_nat_joins(seed, false)) << seed;
}

}  // namespace
}  // namespace lanternhall::story
