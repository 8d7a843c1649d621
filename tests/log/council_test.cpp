#include <gmock/gmock.h>

#include "log/call.h"

// Who votes, and how the council outlives deaths, restarts and power cuts.
namespace lanternhall::log_test {
namespace {

using testing::ElementsAre;
using testing::SizeIs;

Profile in_region(uint32_t region, Nat nat = Nat::kCone) { return {region, 15'000, 8, nat}; }

size_t voters_in(const Call& call, uint32_t region) {
  return std::ranges::count_if(
      call.voters(), [&](const Node* voter) { return voter->profile().region == region; });
}

void leave(Node& node) {
  node.input([](ControlLog& log) { log.leave(); });
}

TEST(Council, NoRegionHoldsAMajorityWhereThatCanBeAvoided) {
  Call call;
  for (const uint32_t region : {1, 1, 1, 1, 1, 1, 2, 2, 3}) call.add({}, in_region(region));
  call.gather(0);
  EXPECT_THAT(call.voters(), SizeIs(5));
  EXPECT_EQ(voters_in(call, 1), 2U);

  for (size_t home = 0; home < 6; ++home) call[home].kill();
  EXPECT_TRUE(call.converges(1s));
}

TEST(Council, ThreeSeatsAreTakenWhereOnlyThreeCanBeSpread) {
  Call call;
  for (const uint32_t region : {1, 1, 1, 1, 1, 1, 2, 3}) call.add({}, in_region(region));
  call.gather(0);

  EXPECT_THAT(call.voters(), SizeIs(3));
  EXPECT_EQ(voters_in(call, 1), 1U);
}

TEST(Council, TheBackupRootBecomesTheHeirUnlessThatCostsTheSpread) {
  Call call;
  for (const uint32_t region : {1, 1, 1, 2, 2, 2, 3, 3, 3}) call.add({}, in_region(region));
  call.gather(0);
  const auto expect = [](Call& in, const Node& backup) {
    in.host()->input([&](ControlLog& log) { log.host_role().expect_root(backup.id()); });
    in.run_for(2s);
  };
  const Node& backup = **std::ranges::find_if(call.nodes(), [](const auto& node) {
    return node->profile().region != 1 && !node->log().is_voter();
  });
  expect(call, backup);
  EXPECT_EQ(&call.heir(), &backup);

  Call tight;
  for (const uint32_t region : {1, 1, 1, 1, 2, 3}) tight.add({}, in_region(region));
  tight.gather(0);
  expect(tight, tight[1]);
  EXPECT_EQ(voters_in(tight, 1), 1U);
}

TEST(Council, AMemberThatCannotMeetTheOthersGetsNoSeat) {
  Call call;
  for (uint32_t region = 0; region < 5; ++region) call.add({}, in_region(1 + region % 3));
  const Node& hidden = call.add({}, in_region(4, Nat::kSymmetric));
  call.gather(0);

  EXPECT_FALSE(hidden.log().is_voter());
}

TEST(Council, EveryMemberKnowsTheHeirAndTheHeirTakesOver) {
  Call call;
  call.gather(9);
  Node& heir = call.heir();
  for (const auto& node : call.nodes()) EXPECT_EQ(node->log().view().succession[0], heir.id());
  call.host()->kill();

  EXPECT_TRUE(call.run_until([&] { return call.host() == &heir; }, control::kPatience + 350ms));
}

TEST(Council, ALostVoterIsReplacedWithinTwoSeconds) {
  Call call;
  call.gather(7);
  call.heir().kill();
  call.run_for(2s);

  EXPECT_THAT(call.voters(), SizeIs(5));
}

TEST(Council, AGuestOfThreeWhoReturnsAsTheHostDiesStillHasItsVote) {
  for (const Duration away : {2s, 10s, 25s}) {
    Call call;
    call.gather(3);
    call.isolate(call[1]);
    call[0].chat("while you were away");
    call.run_for(away);
    call[0].kill();
    call.heal();

    ASSERT_TRUE(call.converges(3s)) << call.describe();
    EXPECT_THAT(call[1].chats(), ElementsAre("while you were away"));
  }
}

TEST(Council, AOneWayCutTakesNoSeatAway) {
  Call call;
  call.gather(7);
  Node& host = *call.host();
  Node& heir = call.heir();
  const Node& third = call.node(host.log().view().succession[1]);
  call.lose([&](const Datagram& sent) {
    return &sent.from != &host && &sent.from != &heir && &sent.from != &third;
  });
  call.run_for(10s);
  host.kill();
  heir.start();
  call.heal();

  EXPECT_TRUE(call.converges(3s)) << call.describe();
}

TEST(Council, TheSeatOfOneWhoIsGoneForGoodGoesInTheEnd) {
  Call call;
  call.gather(5);
  call[3].kill();
  call[4].kill();
  call.run_for(35s);
  call[0].kill();

  EXPECT_TRUE(call.converges(3s)) << call.describe();
}

TEST(Council, MembersCanLeaveWhileAVoterIsAbsent) {
  for (const size_t leaver : {0, 1}) {
    Call call;
    call.gather(3);
    call[2].kill();
    call.run_for(2s);
    leave(call[leaver]);
    call.run_for(3s);

    EXPECT_EQ(call[1 - leaver].log().roster().find(call[leaver].id()), nullptr) << leaver;
    call.add();
    EXPECT_TRUE(call.converges()) << call.describe();
  }
}

TEST(Council, TwoResumeWithoutTheThirdWhomTheyKicked) {
  Call call;
  call.gather(4);
  Node& kicked = call.heir();
  call.non_voter().kill();
  const RequestId kick = call[0].request(RequestKind::kKick, kicked.name());
  ASSERT_TRUE(call.run_until([&] { return call[0].acked(kick); }, 1s));
  kicked.kill();
  call[0].start();

  EXPECT_TRUE(call.converges()) << call.describe();
}

TEST(Council, AbsentMembersDoNotLeaveItAtFourSeats) {
  Call call;
  call.gather(4);
  call.non_voter().kill();
  call.heir().kill();
  call.run_for(4s);
  call.add();
  call.run_for(2s);
  call[0].kill();

  EXPECT_TRUE(call.converges(3s)) << call.describe();
}

TEST(Council, TheHostsRoleFollowsARootThatLasts) {
  Call call;
  call.gather(8);
  Node& first = *call.host();
  Node& root = call.non_voter();
  const auto follow = [&](const Node& whom) {
    for (const auto& node : call.nodes()) {
      node->input(
          [&](ControlLog& log) { log.host_role().follow_root(whom.id(), control::kPatience); });
    }
  };
  follow(root);
  call.run_for(500ms);
  follow(first);
  call.run_for(5s);
  EXPECT_EQ(call.judge.hosts(), 1U);

  follow(root);
  EXPECT_TRUE(call.run_until([&] { return call.host() == &root; }, 3s));
}

TEST(Council, AHostThatCannotAcknowledgeCountsAsNone) {
  for (const size_t size : {2, 7}) {
    Call call;
    call.gather(size);
    for (const auto& node : call.nodes()) EXPECT_LT(node->hostless_for(), 3s);
    Node& host = *call.host();
    call.lose([&](const Datagram& sent) { return &sent.from != &host; });
    if (size == 2) call.keeper.stop();
    call.run_for(5100ms);

    for (const auto& node : call.nodes()) EXPECT_GT(node->hostless_for(), 5s) << node->name();
  }
}

TEST(Council, ACutOffVoterDeposesNobody) {
  Call call;
  call.gather(5);
  call.isolate(call.heir());
  call.run_for(10s);
  call.heal();

  EXPECT_TRUE(call.converges());
  EXPECT_EQ(call.judge.hosts(), 1U);
}

TEST(Council, ASleeperThatWasDroppedIsBackWithinASecondDespiteStaleHeartbeats) {
  Call call;
  call.gather(6);
  Node& sleeper = call.heir();
  sleeper.pause_for(40s);
  for (int number = 0; number < 399; ++number) {
    call.host()->chat(std::to_string(number) + std::string(200, '.'));
    call.run_for(100ms);
  }
  call.run_for(100ms);

  EXPECT_TRUE(call.converges(1s)) << call.describe();
}

TEST(Council, HeavyLossAloneChangesNoHost) {
  for (const size_t size : {3, 5}) {
    Call call(size, {.loss = 0.2});
    call.gather(size);
    call.run_for(30min);

    EXPECT_EQ(call.judge.hosts(), 1U) << size;
  }
}

TEST(Council, MembersCanLeaveUntilOneIsLeftAndOthersThenJoin) {
  Call call;
  call.gather(6);
  for (int left = 6; left > 1; --left) {
    Node& host = *call.host();
    leave(host);
    ASSERT_TRUE(call.run_until([&] { return !host.running(); }, 1s)) << left;
    ASSERT_TRUE(call.converges()) << call.describe();
  }
  call.gather(8);

  EXPECT_THAT(call.voters(), SizeIs(3));
}

TEST(Council, AHostWhoseOnlyCompanionCrashesAcknowledgesOnlyWithTheKeeper) {
  Call call;
  call.gather(2);
  call.keeper.stop();
  call[1].kill();
  const RequestId id = call[0].chat("anyone there?");

  EXPECT_FALSE(call.run_until([&] { return call[0].acked(id); }, 1min));
  EXPECT_EQ(call[0].log().trouble().why_no_host().text,
            explain(control::Holdup{control::Obstacle::kKeeperIsSilent}).text);
  call.keeper.start();
  // A lone server first waits to be shown whether its disk is old.
  EXPECT_TRUE(call.run_until([&] { return call[0].acked(id); }, 4500ms));
}

TEST(Council, AHostWhoseCompanionCrashesGoesOnSoonerIfTheKeeperWasOnlyOutOfReach) {
  Call call;
  call.gather(2);
  call[0].reaches_keeper = false;
  call[1].kill();
  const RequestId id = call[0].chat("anyone there?");

  EXPECT_FALSE(call.run_until([&] { return call[0].acked(id); }, 1min));
  call[0].reaches_keeper = true;
  EXPECT_TRUE(call.run_until([&] { return call[0].acked(id); }, 1500ms));
}

class PowerCut : public testing::TestWithParam<size_t> {};

TEST_P(PowerCut, LosesNoAcknowledgedEventWhicheverOneDiskIsOldOrEmpty) {
  for (size_t trial = 0; trial < 2 * GetParam(); ++trial) {
    Call call(trial);
    call.gather(GetParam());
    Node& forgetful = call[trial / 2];
    const StoredState earlier = trial % 2 == 0 ? StoredState{} : forgetful.disk;
    const RequestId id = call[1].chat("acknowledged");
    ASSERT_TRUE(call.run_until([&] { return call[1].acked(id); }, 1s));
    for (const auto& node : call.nodes()) node->kill();
    forgetful.disk = earlier;
    for (const auto& node : call.nodes()) node->start();

    ASSERT_TRUE(call.converges(6s)) << call.describe();
    EXPECT_THAT(forgetful.chats(), ElementsAre("acknowledged"));
  }
}

INSTANTIATE_TEST_SUITE_P(Members, PowerCut, testing::Values(2, 3, 7));

TEST(Council, AnEmptyDiskIsFilledByALeaderThatCameLateAndNeedsIt) {
  Call call;
  call.gather(1);
  for (int line = 0; line < 80; ++line)
    ASSERT_TRUE(says(call, call[0], std::to_string(line) + std::string(800, '.')));
  call.lose([](const Datagram& sent) {
    const auto fetch = sent.as<control::Fetch>();
    return fetch && fetch->purpose == control::Fetch::Purpose::kBackfill;
  });
  call.gather(3);
  call.keeper.stop();
  for (const auto& node : call.nodes()) node->kill();
  call[0].restore_folder({});
  for (const auto& node : call.nodes()) node->start();
  const auto leads = [&](size_t node) { return !call[node].terms_led.empty(); };
  ASSERT_TRUE(call.run_until([&] { return leads(1) || leads(2); }, 10s)) << call.describe();
  call[leads(1) ? 2 : 1].kill();

  // It first asks everyone for 30 s, since another member may have its earlier events.
  EXPECT_TRUE(call.run_until([&] { return call.host() != nullptr; }, 40s)) << call.describe();
}

TEST(Council, TwoStaleDisksOfAPairGoOnWithAllThatWasSaidSince) {
  for (const bool empty : {false, true}) {
    SCOPED_TRACE(empty ? "empty" : "old");
    Call call;
    call.gather(2);
    const StoredState earlier = empty ? StoredState{} : call[0].disk;
    call[1].kill();
    call.run_for(2s);
    call.gather(3);
    ASSERT_TRUE(says(call, call[2], "from a visitor"));
    leave(call, call[2]);
    call[0].restore_folder(earlier);
    call[0].start();
    call[1].start();

    ASSERT_TRUE(call.converges(6s)) << call.describe();
    EXPECT_THAT(call[1].chats(), ElementsAre("from a visitor"));
  }
}

TEST(Council, ACompanionGoesOnWithACommitThatItsHostsOldDiskLacks) {
  Call call;
  call.gather(2);
  const StoredState earlier = call[0].disk;
  const RequestId id = call[1].chat("acknowledged");
  ASSERT_TRUE(call.run_until([&] { return call[1].acked(id); }, 1s));
  call[0].kill();
  call[0].disk = earlier;
  call[0].start();

  ASSERT_TRUE(call.converges(6s)) << call.describe();
  EXPECT_THAT(call[0].chats(), ElementsAre("acknowledged"));
}

TEST(Council, AHostOfTwoGetsBackInThoughItsOldDiskNamesThreeVoters) {
  Call call;
  call.gather(3);
  const StoredState earlier = call[0].disk;
  leave(call[2]);
  call.run_for(3s);
  ASSERT_EQ(call[1].stored().seating().members(), 2U);
  call[0].kill();
  call[0].disk = earlier;
  call[0].start();

  EXPECT_TRUE(call.converges(6s)) << call.describe();
}

TEST(Council, SlowDisksDelayATransferButDoNotUndoIt) {
  Call call;
  call.gather(5);
  call.quickest_write = call.slowest_write = 600ms;
  call[0].chat("measures the disks");
  call.run_for(2s);
  Node& heir = call.heir();
  const Term before = heir.log().term();
  call[0].hand_over_to(heir);
  call.run_for(5s);

  EXPECT_EQ(call.host(), &heir);
  EXPECT_EQ(heir.log().term(), before + 1);
}

TEST(Council, TooFewDisksElectNobodyWhateverTheRendezvousSays) {
  Call call;
  call.gather(5);
  for (const auto& node : call.nodes()) node->kill();
  call.keeper.stop();
  for (size_t back = 0; back < 3; ++back) call[back].start();
  call.run_for(30s);
  EXPECT_EQ(call.judge.hosts(), 1U);

  call[3].start();
  EXPECT_TRUE(call.converges(6s));
  EXPECT_EQ(call[3].told.history, 0U);

  for (const auto& node : call.nodes()) node->kill();
  call.keeper.start();
  for (size_t back = 0; back < 2; ++back) call[back].start();
  EXPECT_FALSE(call.run_until([&] { return call.host() != nullptr; }, 5min));
  for (size_t back = 2; back < 5; ++back) call[back].start();
  EXPECT_TRUE(call.converges(6s));
  EXPECT_EQ(call[0].told.history, 0U);
}

// To the two that are left, this looks just like one voter gone and another back with a good disk.
TEST(Council, TwoDisksOfThreeDoNotResumeEvenIfEveryOtherMemberAgreesWithThem) {
  Call call;
  call.gather(4);
  Node& first = *call.host();
  Node& onlooker = call.non_voter();
  Node& lost = call.heir();
  Node& forgetful = call.node(first.log().view().succession[1]);
  const StoredState earlier = forgetful.disk;
  const auto stays = [&](const Node& node) { return &node == &first || &node == &onlooker; };
  call.lose([&](const Datagram& sent) { return stays(sent.from) != stays(sent.to); });
  const RequestId id = lost.chat("acknowledged");
  ASSERT_TRUE(call.run_until([&] { return lost.acked(id); }, control::kPatience + 850ms));
  lost.kill();
  forgetful.kill();
  forgetful.disk = earlier;
  forgetful.start();
  call.heal();
  call.run_for(30s);
  EXPECT_EQ(call.host(), nullptr);

  lost.start();
  ASSERT_TRUE(call.converges(6s)) << call.describe();
  EXPECT_THAT(onlooker.chats(), ElementsAre("acknowledged"));
}

TEST(StateFolder, DamageIsNamed) {
  Call call;
  call.gather(2);
  call[1].kill();
  const StoredState good = call[1].disk;
  const auto start = [&] { call[1].start(); };

  call[1].disk.records[1].pop_back();
  EXPECT_THAT(start, testing::ThrowsMessage<std::runtime_error>(testing::HasSubstr("entry 2")));
  call[1].disk = good;
  call[1].disk.header[0] = 99;
  EXPECT_THAT(start, testing::ThrowsMessage<std::runtime_error>(testing::HasSubstr("format 99")));
}

TEST(Messages, EveryTruncatedOneIsCountedAndChangesNothing) {
  Call call;
  std::map<uint8_t, Bytes> samples;
  call.lose([&](const Datagram& sent) {
    if (!sent.message.empty())
      samples[sent.message[0]] = {sent.message.begin(), sent.message.end()};
    return false;
  });
  call.gather(5);
  call[0].kill();
  call.add("m1");
  call[4].chat("hello");
  call.gather(5);

  const auto add_sample = [&](const auto& body) {
    Message message(Channel::kLog);
    Encoder{message}(body.kType, body, control::HistoryId{0});
    samples[message.written()[0]] = {message.written().begin(), message.written().end()};
  };
  add_sample(control::Errand{});
  add_sample(control::News{});
  add_sample(control::Fetch{});
  add_sample(control::SnapshotPart{});
  add_sample(control::Distances{});
  add_sample(control::Unmuted{});
  ASSERT_THAT(samples, SizeIs(static_cast<size_t>(MessageType::kUnmuted) + 1));

  size_t sent = 0;
  for (auto& [type, message] : samples) {
    for (message.pop_back(); !message.empty(); message.pop_back()) {
      call[2].receive(call[3].run(), call[2].run().boot, message);
      ++sent;
    }
  }
  call.run_for(1s);
  EXPECT_EQ(call[2].told.malformed, sent);
  EXPECT_TRUE(call.converged());
}

}  // namespace
}  // namespace lanternhall::log_test
