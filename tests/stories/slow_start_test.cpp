#include "support/story.h"

// Whom a peer asks for media at the end of a long wait, when each refusal costs a long round trip.
namespace lanternhall::story {
namespace {

TEST(SlowJoin, EndsWithAnAskToAMemberThatHasRoomThoughNoMapCame) {
  Story call({.video_kbps = 0});
  call.join_all({"ada", "bo", "cy"}, {.max_children = 2});
  call.run_for(3s);
  ASSERT_EQ(call.stats(call.host()).children.size(), 2U);
  call.mark();
  call.lose(tree::MapUpdate{}).to("di");
  Rule& unheard = call.lose(control::MessageType::kKnock);
  call.arrive("di", {.max_children = 2});
  call.run_for(2s);
  unheard.end();

  ASSERT_TRUE(call.run_until([&] { return call.state("di") == PeerState::kConnected; }, 1s));
  EXPECT_EQ(call.count("di", AbortReason::kRefused), 0U);
}

TEST(SlowJoin, FindsRoomThatOnlyARelayedPathLeadsTo) {
  const Person hidden{.nat = NatKind::kSymmetric};
  Story call({.video_kbps = 0});
  call.join("ada", {.link = kFibre, .max_children = 2});
  call.join_all({"bo", "cy"}, hidden);
  call.run_for(3s);
  Rule& unheard = call.lose(control::MessageType::kKnock);
  call.arrive("di", hidden);
  call.run_for(2s);
  unheard.end();

  EXPECT_TRUE(call.run_until([&] { return call.state("di") == PeerState::kConnected; }, 300ms));
}

TEST(LongElection, AnOrphanKeepsASlotAtTheHeirThroughout) {
  for (Duration length = 1s; length < 4s; length += 500ms) {
    Story call(seated_members({.video_kbps = 0, .rtt_same_region_ms = 100}));
    call.join_all({"ada", "bo", "cy", "di"});
    call.run_for(3s);
    call.mark();
    Rule& no_election = call.lose(control::MessageType::kSuspicion);
    call.kill("ada");
    call.run_for(length);
    no_election.end();
    ASSERT_TRUE(call.run_until([&] { return call.count("", TraceKind::kHostBegan) > 0; }));

    // One trip from the new host. An ask would make it three.
    call.run_for(120ms);
    for (const char* name : {"bo", "cy", "di"}) {
      EXPECT_EQ(call.state(name), PeerState::kConnected) << name << " after " << to_ms(length);
    }
  }
}

}  // namespace
}  // namespace lanternhall::story
