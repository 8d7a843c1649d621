#include "core/link/messages.h"
#include "either_council.h"
#include "support/seeds.h"

// Media without a vote: backup roots, last resorts, splits, and standbys. ada is the first root.
namespace lanternhall::story {
namespace {

const Names kEveryone = {"ada", "bo", "cy", "di", "eli", "fay", "gus", "hal", "ida"};

class Roots : public testing::Test {
 protected:
  void SetUp() override {
    call.join_all(kEveryone);
    call.run_for(3s);
    guests = plain_guests(call, kEveryone);
    ASSERT_GE(guests.size(), 2U);
    call.give_floor(guests.front());
    call.run_for(1s);
    call.mark();
  }

  std::string root_of(const std::string& name) const {
    return call.diary(name).all<RootChanged>().back().name.value_or("");
  }
  Names all_but_guests() const {
    Names names = kEveryone;
    for (const std::string& guest : guests) std::erase(names, guest);
    return names;
  }
  std::string backup() const { return call.stats(guests.back()).standby.value_or(""); }
  size_t reigns() const { return call.count("", TraceKind::kRootBegan); }

  Story call;
  Names guests;  // who have no vote. The first speaks
};

TEST_F(Roots, TheBackupTakesOverWithoutAnElection) {
  const std::string heir = backup();
  call.lose(Channel::kLog);
  call.kill("ada");
  call.run_for(1s);

  EXPECT_EQ(root_of(guests.back()), heir);
  EXPECT_EQ(reigns(), 1U);
  EXPECT_LT(call.gap(guests.back()), 150ms);
  EXPECT_EQ(call.missed(guests.back()), 0U);
}

// The backup sends the speakers' audio ahead, so nobody waits for a trip after giving the root up.
TEST(RootsOnSlowLinks, TheRootsChildrenHearAgainAsSoonAsTheBackupDoes) {
  Story call({.video_kbps = 0, .rtt_same_region_ms = 60});
  const Names children = {"bo", "cy", "di", "eli"};
  call.join("ada", {.link = kFibre});
  call.join_all(children);
  for (const std::string& child : children) call.place(child, "ada");
  call.run_for(4s);
  const std::string speaker = call.stats("eli").standby ? "eli" : "di";
  call.give_floor(speaker);
  call.run_for(2s);

  call.mark();
  call.pause("ada", 90ms);
  call.run_for(2s);
  EXPECT_EQ(call.count("", TraceKind::kSwapped), 0U);

  call.mark();
  call.kill("ada");
  call.run_for(1s);
  for (const std::string& child : children) {
    if (child != speaker) EXPECT_LT(call.gap(child), 140ms) << child;
  }
}

TEST(RootsOnSlowLinks, ABackupThatLeavesAsTheRootDiesCostsNoSeconds) {
  for (Duration after = -50ms; after <= 150ms; after += 50ms) {
    Story call({.video_kbps = 0, .rtt_same_region_ms = 60});
    Names guests = {"bo", "cy", "di", "eli"};
    call.join("ada");
    call.join_all(guests);
    call.run_for(8s);
    const std::string backup = call.stats("eli").standby.value_or("eli");
    std::erase(guests, backup);
    call.give_floor(guests.back());
    guests.pop_back();
    call.run_for(2s);
    call.mark();

    if (after < 0ms) call.leave(backup);
    call.run_for(std::max(-after, Duration{}));
    call.kill("ada");
    call.run_for(std::max(after, Duration{}));
    if (after >= 0ms) call.leave(backup);
    call.run_for(4s);

    for (const std::string& guest : guests)
      EXPECT_LT(call.gap(guest), 800ms) << guest << ", " << to_ms(after);
    if (HasFailure()) return;
  }
}

// A page that changes networks while the servers are down is cut off in this way.
TEST_F(Roots, OneThatHearsNobodyStepsDownAndComesBackAsAMember) {
  call.partition({"ada"}, 8s);
  call.run_for(5s);
  EXPECT_EQ(call.count("ada", TraceKind::kRootEnded), 1U);

  call.run_for(3s);
  ASSERT_TRUE(call.settle());
  EXPECT_EQ(call.count("ada", TraceKind::kRootBegan), 0U);
}

Duration median_gap_under_loss(Story& call, const std::string& speaker) {
  call.impair(kEveryone, {.loss = {0.1}});
  call.run_for(5s);
  call.mark();
  call.kill("ada");
  call.run_for(500ms);

  std::vector<Duration> gaps;
  for (const std::string& name : kEveryone) {
    if (name != "ada" && name != speaker) gaps.push_back(call.gap(name));
  }
  std::ranges::sort(gaps);
  EXPECT_EQ(call.count("", TraceKind::kRootBegan), 1U);
  return gaps[gaps.size() / 2];
}

TEST_F(Roots, UnderLossCopiesOfAudioLetTheBackupTakeOverSooner) {
  EXPECT_LT(median_gap_under_loss(call, guests.front()), 95ms);
}

// The losses are random, and make about one call in twenty slower.
TEST(RootsAmongVoters, TakeOverAsSoonUnderLoss) {
  int slower = 0;
  for (uint64_t seed = 1; seed <= 12; ++seed) {
    Story call(seated_members({.seed = seed}));
    call.join_all(kEveryone);
    call.run_for(3s);
    const std::string speaker = plain_guests(call, kEveryone).front();
    call.give_floor(speaker);
    call.run_for(1s);
    if (median_gap_under_loss(call, speaker) >= 95ms) ++slower;
  }
  EXPECT_LE(slower, 2);
}

TEST_F(Roots, ThatStalledDoesNotTakeTheCallBackFromItsEqual) {
  const std::string heir = backup();
  call.pause("ada", 300ms);
  call.run_for(20s);

  EXPECT_EQ(root_of(guests.back()), heir);
  EXPECT_EQ(reigns(), 1U);
  EXPECT_EQ(call.host(), heir);
}

TEST_F(Roots, TheNextInLineTakesOverIfTheBackupDiesToo) {
  call.kill(backup());
  call.kill("ada");
  call.run_for(2s);

  EXPECT_EQ(reigns(), 1U);
  EXPECT_LT(call.gap(guests.back()), 500ms);
}

TEST_F(Roots, AnOldRootWhoseOwnMoveHangsJoinsItsSuccessorInTime) {
  // The children use up the time for moves, and the root's own move would last for its whole lease.
  call.lose(tree::ProbeEcho{});
  call.transfer_host("ada", backup());
  ASSERT_TRUE(call.run_until([&] { return reigns() == 1; }));

  EXPECT_TRUE(call.run_until([&] { return !call.parent("ada").empty(); }, 2400ms));
}

TEST_F(Roots, AnOldRootThatFindsNoParentStopsInTime) {
  call.lose(tree::Prepare{}).from("ada");
  call.lose(tree::Rescue{}).from("ada");
  call.transfer_host("ada", backup());
  ASSERT_TRUE(call.run_until([&] { return reigns() == 1; }));
  call.run_for(3s);

  EXPECT_EQ(call.count("ada", TraceKind::kRootEnded), 1U);
  EXPECT_EQ(reigns(), 1U);
}

// As when taking on the tree has filled the successor's link.
TEST_F(Roots, AnOldRootDoesNotOutbidASuccessorWhoseProclamationsStop) {
  const std::string successor = backup();
  call.lose(tree::Prepare{}).from("ada");
  call.lose(tree::Rescue{}).from("ada");
  call.lose(tree::Proclaim{}).from(successor).to("ada").after(1);
  call.transfer_host("ada", successor);
  call.run_for(4s);

  EXPECT_EQ(call.count("ada", TraceKind::kRootEnded), 1U);
  EXPECT_EQ(reigns(), 1U);
}

TEST_F(Roots, AnOldRootDoesNotOutbidASuccessorThatOnlyOthersStillHear) {
  const std::string successor = backup();
  call.lose(tree::Prepare{}).from("ada");
  call.lose(tree::Rescue{}).from("ada");
  call.when("", kPlannedAttempt, [&] { call.lose(kEverything).from(successor).to("ada"); });
  call.transfer_host("ada", successor);
  call.run_for(3s);

  EXPECT_EQ(call.count("ada", TraceKind::kRootEnded), 1U);
  EXPECT_EQ(reigns(), 1U);
}

TEST_F(Roots, AnOldRootTakesTheCallBackFromASuccessorThatDiesAsItsChildrenCross) {
  const std::string successor = backup();
  call.when("", kPlannedAttempt, [&] { call.kill(successor); });
  call.transfer_host("ada", successor);
  call.run_for(3s);

  EXPECT_EQ(root_of(guests.back()), "ada");
  EXPECT_EQ(call.count("ada", TraceKind::kRootEnded), 0U);
  EXPECT_LT(call.gap(guests.back()), 100ms);
}

TEST_F(Roots, MembersWithoutAnyVoterGoOnHearingEachOtherAndSaySo) {
  lose_council(call, all_but_guests());
  const Ticket ticket = call.chat(guests.back(), "anyone there?");
  call.run_for(6s);
  for (const std::string& name : guests) EXPECT_EQ(call.state(name), PeerState::kDisconnected);
  call.run_for(40s);

  EXPECT_EQ(reigns(), 1U);
  EXPECT_LT(call.gap(guests.back()), 1s);
  EXPECT_EQ(call.answer(ticket), Answer::kNone);
}

TEST_F(Roots, ABackupThatIsCutOffDoesNotTakeItsOwnOutageForTheRoots) {
  call.partition({backup()}, 4s);
  call.run_for(8s);

  EXPECT_EQ(reigns(), 0U);
}

TEST_F(Roots, ABackupThatCannotHearTheRootDoesNotPullTheCallAway) {
  call.lose(kEverything).from("ada").to(backup());
  call.run_for(5s);

  EXPECT_EQ(root_of(guests.back()), "ada");
  EXPECT_LT(call.gap(guests.back()), 100ms);
}

TEST_F(Roots, WhenPartsMeetAgainTheLargerKeepsItsRootAndItsEdges) {
  const Names island{backup(), guests.back()};
  const std::string stayer = *std::ranges::find_if(kEveryone, [&](const std::string& name) {
    return call.parent(name) == "ada" && name != guests.front() &&
           std::ranges::count(island, name) == 0;
  });
  call.partition(island, 4s);
  call.run_for(3s);
  ASSERT_THAT(island, testing::Contains(root_of(guests.back())));
  ASSERT_TRUE(call.settle());
  call.run_for(3s);

  for (const std::string& name : kEveryone) EXPECT_EQ(root_of(name), "ada") << name;
  EXPECT_EQ(reigns(), 2U);
  EXPECT_LT(call.gap(stayer), 100ms);
}

TEST_F(Roots, ASpeakerThatHasLeftALivingRootGoesOnSendingToIt) {
  const std::string speaker = guests.front();
  const std::string stayer = guests.back();
  const std::string usurper = backup();
  ASSERT_EQ(call.parent(stayer), "ada");
  Rule& to_speaker = call.lose(Channel::kFeed).from("ada").to(speaker);
  call.lose(Channel::kFeed).from("ada").to(usurper);
  call.lose(tree::Pulse{}).from("ada");
  // Or a sibling would feed them before the root's time is up.
  Rule& hails = call.lose(tree::HailReply{});
  Rule& rescues = call.lose(tree::Rescue{}).from(usurper);
  ASSERT_TRUE(call.run_until([&] { return reigns() == 1; }));
  for (Rule* rule : {&to_speaker, &hails, &rescues}) rule->end();
  call.run_for(2s);

  EXPECT_EQ(root_of(stayer), "ada");
  EXPECT_LT(call.gap(stayer), 100ms);
}

TEST_F(Roots, ThatHaveNoPathToEachOtherAreIntroducedByAMember) {
  ASSERT_GE(guests.size(), 4U);
  const Names island{guests[1], guests[2]};
  const std::string bridge = guests[3];
  call.partition(island, 3s);
  call.run_for(2900ms);
  const std::string root = root_of(island[0]);
  const std::string follower = root == island[0] ? island[1] : island[0];
  for (const std::string& other : kEveryone) {
    for (const std::string& name : island) {
      if (other == root || other == follower || (name == follower && other == bridge)) continue;
      call.lose(kEverything).from(name).to(other);
      call.lose(kEverything).from(other).to(name);
    }
  }

  const auto one_tree = [&] { return root_of(root) == "ada" && root_of(follower) == "ada"; };
  EXPECT_TRUE(call.run_until(one_tree, 4s));
}

TEST_F(Roots, AreIntroducedThoughNeitherHasHalfOfTheCall) {
  ASSERT_GE(guests.size(), 4U);
  const Names island{guests[1], guests[2]};
  Names lost = all_but_guests();
  std::erase(lost, "ada");
  lose_council(call, lost);
  call.partition(island, 3s);
  call.run_for(2900ms);
  const std::string root = root_of(island[0]);
  const std::string follower = root == island[0] ? island[1] : island[0];
  for (const std::string& other : kEveryone) {
    for (const std::string& name : island) {
      if (other == root || other == follower || (name == follower && other == "ada")) continue;
      call.lose(kEverything).from(name).to(other);
      call.lose(kEverything).from(other).to(name);
    }
  }
  call.lose(Channel::kLink).from(follower).only_if([](Reader body) {
    return body.fixed<link::Kind>() == link::Kind::kForwarded;
  });
  call.lose(tree::Proclaim{}).from(root);

  const auto one_tree = [&] { return root_of(root) == "ada" && root_of(follower) == "ada"; };
  EXPECT_TRUE(call.run_until(one_tree, 5s));
}

TEST_F(Roots, TheSmallerIsInvitedByAMemberOfTheLargerTreeThatAloneHearsIt) {
  ASSERT_GE(guests.size(), 4U);
  const Names island{guests[1], guests[2]};
  const std::string bridge = guests[3];
  call.partition(island, 3s);
  call.run_for(2900ms);
  const std::string root = root_of(island[0]);
  const auto cut = [&](const std::string& one, const std::string& other) {
    call.lose(kEverything).from(one).to(other);
    call.lose(kEverything).from(other).to(one);
  };
  for (const std::string& other : kEveryone) {
    if (std::ranges::count(island, other) > 0) continue;
    for (const std::string& name : island) {
      if (name != root || other != bridge) cut(name, other);
    }
  }
  call.lose(Channel::kLink).from(bridge).only_if([](Reader body) {
    return body.fixed<link::Kind>() == link::Kind::kForwarded;
  });

  const auto one_tree = [&] { return root_of(island[0]) == "ada" && root_of(island[1]) == "ada"; };
  EXPECT_TRUE(call.run_until(one_tree, 3s));
}

TEST_F(Roots, AMemberThatFollowedARootNowDeadIsLetBackIn) {
  const Names island{backup(), guests.back()};
  call.partition(island);
  call.run_for(2s);
  const std::string root = root_of(guests.back());
  const std::string follower = root == island[0] ? island[1] : island[0];
  call.kill(root);
  call.heal();

  EXPECT_TRUE(call.run_until([&] { return root_of(follower) == "ada"; }, 3s));
}

TEST_F(Roots, OneThatHearsButIsNotHeardSaysDisconnectedWithinSixSeconds) {
  call.partition({"ada"}, kForever, true);
  for (int chats = 0; chats < 11; ++chats) {
    call.chat(guests.back(), "on it goes");
    call.run_for(500ms);
  }
  call.run_for(400ms);

  EXPECT_EQ(call.state("ada"), PeerState::kDisconnected);
  EXPECT_LT(call.gap(guests.back()), 166ms);
}

TEST_F(Roots, StallsThatKeepComingStopChangingTheRoot) {
  const auto stall_for = [&](int seconds) {
    for (int second = 0; second < seconds; ++second) {
      call.pause(root_of(guests.back()), 220ms);
      call.run_for(1s);
    }
  };
  stall_for(10);
  call.mark();
  stall_for(10);

  EXPECT_LE(reigns(), 1U);
}

TEST_F(Roots, AStandbysAudioIsNeverDeliveredWhileTheParentIsHeard) {
  const std::string listener = guests.back();
  const Rule& pulses = call.watch(tree::Pulse{}).to(listener);
  call.delay(Channel::kFeed, 20ms).to(listener);
  call.run_for(4s);

  EXPECT_GT(pulses.hits(), 50U);
  EXPECT_EQ(call.count(listener, TraceKind::kSwapped), 0U);
}

TEST(YieldingRoot, TakesARelayedSeatAtOnceWhereThereIsNoOther) {
  Story call({.video_kbps = 0});
  call.join("ada", {.nat = NatKind::kCone, .max_children = 1});
  call.join("open", {.max_children = 1});
  call.join("hidden", {.nat = NatKind::kSymmetric, .max_children = 1});
  call.run_for(3s);
  call.partition({"ada"}, 2s);
  call.run_for(1900ms);
  call.mark();
  ASSERT_TRUE(call.run_until([&] { return call.count("ada", kRepairAttempt) > 0; }));

  EXPECT_TRUE(call.run_until([&] { return call.parent("ada") == "hidden"; }, 300ms));
}

TEST(Backup, HearsASpeakerThatHasNoDirectPathToIt) {
  Story call;
  call.join("ada", {.link = kFibre});
  call.join_all({"bo", "cy", "di"}, {.nat = NatKind::kCone});
  call.join("open", {.link = kPhone});
  call.join("hidden", {.nat = NatKind::kSymmetric});
  call.give_floor("hidden");
  call.run_for(5s);
  call.mark();
  call.kill("ada");
  call.run_for(2s);

  for (const char* name : {"bo", "cy", "di"}) EXPECT_LT(call.gap(name), 250ms) << name;
}

TEST(Overload, AParentThatCannotCarryEvenAudioSendsChildrenAway) {
  Story call({.floors = 2, .video_kbps = 0});
  call.join("ada", {.link = kFibre});
  call.join("relay");
  const Names leaves{"bo", "cy", "di", "eli", "fay", "gus"};
  call.join_all(leaves, {.max_children = 0});
  for (const std::string& leaf : leaves) call.place(leaf, "relay");
  call.lose(tree::Advice{});
  call.impair({"relay"}, {.up_kbps = 400});
  call.run_for(5s);

  EXPECT_LE(call.stats("relay").children.size(), 3U);
  EXPECT_TRUE(call.settle(1s));
}

// Those who move find each other through the rendezvous. Some pairs that stay are not listed there.
TEST(Islands, ThatHaveLostEachOthersAddressesMeetThroughTheRendezvous) {
  for (size_t first = 1; first + 1 < kEveryone.size(); ++first) {
    Story call({.seed = first, .rtt_same_region_ms = 60});
    call.join_all(kEveryone, {.nat = NatKind::kCone});
    call.run_for(6s);
    for (size_t i = 0; i < kEveryone.size(); ++i) {
      if (i != first && i != first + 1) call.roam(kEveryone[i], 130ms);
    }
    call.run_for(1s);

    const auto is_loose = [&](const std::string& name) { return call.parent(name).empty(); };
    const auto one_tree = [&] { return std::ranges::count_if(kEveryone, is_loose) == 1; };
    EXPECT_TRUE(call.run_until(one_tree, 2500ms)) << call.tree();
  }
}

// Only the anchors are listed there. Their new addresses lead to the rest only if it calls too.
TEST(Islands, MeetThoughEveryAnchorOfTheLargerHasMoved) {
  for (uint64_t seed = 1; seed <= 8; ++seed) {
    Story call({.seed = seed, .video_kbps = 0, .rtt_same_region_ms = 60});
    call.join_all(kEveryone, {.nat = NatKind::kCone});
    call.run_for(30s);
    Names anchors(kEveryone.begin() + 1, kEveryone.end());
    std::ranges::sort(anchors, {}, [&](const std::string& name) { return call.peer(name).id(); });
    for (const std::string& name : {kEveryone[0], anchors[0], anchors[1]}) call.roam(name, 150ms);
    call.run_for(1s);

    const auto is_loose = [&](const std::string& name) { return call.parent(name).empty(); };
    const auto one_tree = [&] { return std::ranges::count_if(kEveryone, is_loose) == 1; };
    EXPECT_TRUE(call.run_until(one_tree, 1500ms)) << "seed " << seed << ": " << call.tree();
  }
}

TEST(Islands, ThatHearTheRestButAreNotHeardDoNotWaitForEveryoneAhead) {
  Story call({.video_kbps = 0});
  call.join("ada", {.link = kFibre});
  for (int number = 0; number < 4; ++number) call.join("voter" + std::to_string(number));
  LinkKind thin = kCable;
  thin.up_kbps = 8e3;
  const Names pair{"bo", "cy"};
  call.join_all(pair, {.link = thin});
  for (const std::string& name : pair) call.place(name, "ada");
  for (int number = 0; number < 50; ++number) call.join("guest" + std::to_string(number));
  call.run_for(3s);
  call.partition(pair, kForever, true);
  call.kill("ada");

  const auto joined = [&] { return call.parent("bo") == "cy" || call.parent("cy") == "bo"; };
  EXPECT_TRUE(call.run_until(joined, 3s));
}

TEST(Speaker, WhoseParentCeasesToBeTheRootSendsOnThroughIt) {
  Story call({.video_kbps = 0});
  call.join("ada");
  call.join_all({"bo", "cy"}, {.nat = NatKind::kCone});
  // It hears of no backup and no rival, so ada is its one target throughout.
  call.lose(tree::MapUpdate{});
  call.join("hidden", {.nat = NatKind::kSymmetric, .max_children = 0});
  call.give_floor("hidden");
  call.run_for(3s);
  ASSERT_EQ(call.parent("hidden"), "ada");
  call.lose(tree::Proclaim{}).after(1);
  ASSERT_EQ(call.await(call.transfer_host("ada", "bo")), Answer::kAcked);
  call.run_for(3s);
  call.mark();
  call.run_for(3s);

  EXPECT_LT(call.gap("cy"), 100ms);
}

TEST(Standby, FarAwayCostsNoRoundTrip) {
  Story call({.rtt_same_region_ms = 160});
  call.join_all({"ada", "bo", "cy", "di"});
  call.place("bo", "ada");
  call.place("di", "bo");
  call.run_for(3s);
  call.mark();
  call.kill("bo");
  call.run_for(1s);

  EXPECT_LT(call.gap("di"), 120ms);
  EXPECT_EQ(call.missed("di"), 0U);
}

TEST(Standby, SendsNoMoreAudioThanItsUplinkHasToSpare) {
  Story call({.floors = 3, .video_kbps = 0, .rtt_same_region_ms = 100});
  call.join("ada", {.link = kFibre, .max_children = 5});
  LinkKind thin = kCable;
  thin.up_kbps = 1100;
  call.join("spare", {.link = thin});
  call.join("own", {.max_children = 0});
  call.give_floor("own", 1);
  call.give_floor("spare", 2);
  call.run_for(4s);
  call.place("own", "spare");
  // Full relays, so that all their children have the one standby.
  for (const std::string relay : {"r", "s", "t", "u"}) {
    call.join(relay, {.link = kFibre, .max_children = 3});
    call.place(relay, "ada");
    for (const std::string& leaf : {relay + "1", relay + "2", relay + "3"}) {
      call.join(leaf, {.max_children = 0});
      call.place(leaf, relay);
    }
  }
  call.give_floor("r", 1);
  call.give_floor("s", 2);
  call.run_for(4s);
  call.mark();
  call.run_for(4s);

  EXPECT_EQ(call.parent("own"), "spare");
  EXPECT_EQ(call.missed("own"), 0U);
  EXPECT_LT(call.gap("own"), 60ms);
}

TEST(Standby, PromisesNoMoreSeatsThanItHas) {
  Story call;
  call.join("ada", {.link = kFibre, .max_children = 2});
  call.join("relay");
  const Names leaves{"bo", "cy", "di", "eli"};
  call.join_all(leaves, {.max_children = 0});
  for (const std::string& leaf : leaves) call.place(leaf, "relay");
  // It comes last, since a leaf that it refused while it fed others would not ask again for 6 s.
  call.join("spare", {.max_children = 2});
  call.run_for(3s);

  const auto covered = [&](const std::string& leaf) { return call.stats(leaf).standby == "spare"; };
  EXPECT_EQ(std::ranges::count_if(leaves, covered) + call.stats("spare").children.size(), 2U);
}

TEST(ACallOfNewcomers, HasARootSoonAfterItHasAHost) {
  for_each_seed(6, [](uint64_t seed) {
    Story call({.seed = seed, .video_kbps = 0, .fsync_ms = 100, .servers = 1});
    call.join_all({"founder", "ada"});
    call.kill("founder");
    call.kill("ada", DiskFate::kEmpty);
    call.set_rendezvous_up(false);
    for (const char* name : {"bo", "cy"}) call.arrive(name);
    call.run_for(3s);
    call.restart("ada");
    call.run_for(3s);
    call.set_rendezvous_up(true);
    call.mark();
    ASSERT_TRUE(call.run_until([&] { return !call.host().empty(); }));
    EXPECT_TRUE(call.run_until([&] { return call.count("", TraceKind::kRootBegan) > 0; }, 800ms));
  });
}

TEST(TheLastMemberLeft, IsTheRootAsSoonAsItHostsThoughItHasCalledTheRollForLong) {
  for (const Duration outage : {8000ms, 8400ms, 8800ms}) {
    Story call({.video_kbps = 0});
    call.join_all({"ada", "bo"});
    call.run_for(2s);
    call.set_rendezvous_up(false);
    call.kill("ada");
    call.run_for(outage);
    call.set_rendezvous_up(true);
    ASSERT_TRUE(call.run_until([&] { return call.host() == "bo"; }));
    call.run_for(300ms);
    EXPECT_EQ(call.count("bo", TraceKind::kRootBegan), 1U) << to_ms(outage);
  }
}

}  // namespace
}  // namespace lanternhall::story
