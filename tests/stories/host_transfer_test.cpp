#include "either_council.h"
#include "sim/transcript/names.h"

// Promises 2 to 4 for a planned change of host. In each story ada hosts and hands over to bo. The
// speaker is fay, who is also a moderator, and gus listens.
namespace lanternhall::story {
namespace {

using control::MessageType;
using testing::Combine;
using testing::Contains;
using testing::Values;
using testing::ValuesIn;

constexpr Duration kPlannedGap = 300ms;

class Transfer : public testing::Test {
 protected:
  explicit Transfer(const Setting& setting = {}) : call(setting) {}

  void SetUp() override {
    call.join_all({"ada", "bo", "cy", "di", "eli"});
    ASSERT_TRUE(council_forms(call, 5));
    call.join_all({"fay", "gus"});
    call.give_floor("fay");
    ASSERT_EQ(call.await(call.order("ada", RequestKind::kPromote, "fay")), Answer::kAcked);
    call.run_for(1s);
    term = call.stats("ada").term;
    call.mark();
  }

  Ticket hand_over() { return call.transfer_host("fay", "bo"); }

  void expect_bo_hosts_without_a_break() {
    call.run_for(2s);
    EXPECT_EQ(call.host(), "bo");
    EXPECT_EQ(call.stats("gus").term, term + 1);
    EXPECT_LT(call.gap("gus"), kPlannedGap);
    EXPECT_EQ(call.missed("gus"), 0U);
  }

  Story call;
  Term term = 0;
};

class TransferAmongVoters : public Transfer {
 protected:
  TransferAmongVoters() : Transfer(seated_members()) {}
};

TEST_F(Transfer, MovesTheTreeAndLosesNoPacket) {
  EXPECT_EQ(call.await(hand_over()), Answer::kAcked);

  expect_bo_hosts_without_a_break();
  EXPECT_LT(call.gap("gus"), 100ms);
  EXPECT_EQ(call.parent("ada"), "bo");
}

TEST_F(TransferAmongVoters, SeatsASuccessorThatWasNoVoter) {
  EXPECT_EQ(call.await(call.transfer_host("fay", "gus")), Answer::kAcked);

  EXPECT_EQ(call.host(), "gus");
  EXPECT_THAT(call.voters(), Contains("gus"));
  EXPECT_LT(call.gap("cy"), 100ms);
}

TEST_F(Transfer, IsNotForAnOrdinaryMemberToAsk) {
  EXPECT_EQ(call.await(call.transfer_host("gus", "gus")), Answer::kRefused);
  EXPECT_EQ(call.host(), "ada");
}

TEST_F(Transfer, ToAMemberThatTakesNoChildrenIsRefused) {
  call.join("hal", {.max_children = 0});

  EXPECT_EQ(call.await(call.transfer_host("fay", "hal")), Answer::kRefused);
  EXPECT_EQ(call.host(), "ada");
  EXPECT_LT(call.gap("gus"), 100ms);
}

TEST_F(Transfer, ComesFirstWhenTheHostLeaves) {
  call.leave("ada");
  call.run_for(2s);

  EXPECT_EQ(call.diary("ada").all<StateChanged>().back().state, PeerState::kLeft);
  EXPECT_LT(call.gap("gus"), 100ms);
  EXPECT_EQ(call.missed("gus"), 0U);
}

TEST(DistantSuccessor, IsEasedTowardsByTheOldHostAndItsChildren) {
  Story call({.rtt_cross_region_ms = 270});
  call.join_all({"ada", "bo", "cy", "di"});
  call.join("eli", {.region = "overseas"});
  call.give_floor("di");
  call.run_for(5s);
  call.mark();

  EXPECT_EQ(call.await(call.transfer_host("ada", "eli")), Answer::kAcked);
  call.run_for(2s);
  for (const char* name : {"ada", "bo", "cy"}) {
    EXPECT_LT(call.gap(name), 250ms) << name;
    EXPECT_EQ(call.missed(name), 0U) << name;
  }
}

TEST(DistantSuccessor, IsPassedOverForANearOneAsGood) {
  Story call({.rtt_cross_region_ms = 200});
  call.join("ada");
  call.join_all({"bo", "cy"}, {.region = "overseas"});
  call.join("di");
  call.run_for(3s);

  EXPECT_EQ(call.await(call.transfer_host("ada")), Answer::kAcked);
  EXPECT_EQ(call.host(), "di");
}

TEST(FullSuccessor, FeedsAnOldHostWhoseReservedSeatBringsNothing) {
  Story call({.rtt_same_region_ms = 100});
  call.join("ada");
  call.join("bo", {.max_children = 2, .claimed_kbps = 800});
  const Names others{"cy", "di", "eli", "fay"};
  call.join_all(others);
  call.run_for(5s);
  for (const std::string& name : others) call.place(name, name == "cy" ? "bo" : "cy");
  call.give_floor("di");
  call.run_for(5s);
  call.mark();
  call.when("ada", TransferPhase::kCommit, [&] {
    for (const std::string& name : others) call.lose(Channel::kFeed).from(name).to("ada");
  });

  EXPECT_EQ(call.await(call.transfer_host("ada", "bo")), Answer::kAcked);
  EXPECT_TRUE(call.run_until([&] { return call.parent("ada") == "bo"; }, 300ms));
  EXPECT_LT(call.gap("ada"), kPlannedGap);
}

TEST_F(Transfer, ReachesASpeakerThatTheMapDoesNot) {
  call.place("fay", "gus");
  call.impair({"fay"}, {.delay_ms = 60});
  call.run_for(3s);
  call.lose(tree::MapUpdate{}).from("gus");
  call.mark();

  EXPECT_EQ(call.await(hand_over()), Answer::kAcked);
  call.run_for(1s);
  EXPECT_LT(call.gap("cy"), 100ms);
}

TEST_F(Transfer, AChildWaitsForItsCommitAtASuccessorThatItsMapStillHasBelowIt) {
  call.place("cy", "ada");
  call.place("gus", "cy");
  call.place("bo", "gus");
  call.lose(tree::Commit{}).from("cy").times(3);
  call.mark();

  EXPECT_EQ(call.await(hand_over()), Answer::kAcked);
  call.run_for(500ms);
  EXPECT_EQ(call.parent("cy"), "bo");
  EXPECT_EQ(call.count("cy", kPlannedAttempt), 1U);
}

TEST(FullSuccessor, LeavesTheOldHostASeatUnderAFormerChild) {
  Story call({.rtt_same_region_ms = 120});
  call.join("ada", {.max_children = 2});
  call.join_all({"bo", "cy", "di", "eli"}, {.max_children = 2});
  call.run_for(5s);
  call.place("bo", "ada");
  call.place("cy", "ada");
  call.place("di", "bo");
  call.place("eli", "cy");
  call.give_floor("cy");
  call.run_for(1s);
  call.mark();

  EXPECT_EQ(call.await(call.transfer_host("ada", "di")), Answer::kAcked);
  call.run_for(1s);
  EXPECT_EQ(call.count("ada", AbortReason::kRefused), 0U);
  EXPECT_LT(call.gap("ada"), kPlannedGap);
}

TEST_F(Transfer, IsPlannedOnlyOnceAnAdvisedMoveIsOver) {
  call.place("eli", "di");
  call.place("gus", "eli");
  call.place("fay", "gus");
  call.mark();
  call.watch(tree::Advice{}).then([&] { call.transfer_host("ada", "bo"); });
  call.when("ada", TransferPhase::kProbe,
            [&] { EXPECT_GT(call.count("", TraceKind::kSwapped), 0U); });

  EXPECT_TRUE(call.run_until([&] { return call.host() == "bo"; }, 70s));
}

class LeavingHost : public testing::TestWithParam<double> {};

// The log hands over by itself after a second, and the tree must not take that for a failure.
TEST_P(LeavingHost, HandsOverOnceThoughItsSuccessorIsSlowToSeatAndAChildCannotMove) {
  Story call({.rtt_same_region_ms = 100, .fsync_ms = GetParam()});
  call.join_all({"ada", "bo", "cy", "di", "eli"});
  ASSERT_TRUE(council_forms(call, 5));
  call.give_floor("bo");
  call.run_for(2s);
  call.arrive("fay", {.link = kFibre});
  ASSERT_TRUE(call.run_until([&] { return call.count("fay", TraceKind::kMayVote) > 0; }));
  call.run_for(100ms);
  call.lose(tree::Advice{});
  const Term term = call.stats("ada").term;
  call.mark();
  call.leave("ada");
  call.run_for(4s);

  EXPECT_EQ(call.count("", TraceKind::kRootBegan), 1U);
  EXPECT_EQ(call.count(call.host(), TraceKind::kRootBegan), 1U);
  EXPECT_EQ(call.stats("fay").term, term + 1);
}

INSTANTIATE_TEST_SUITE_P(Disks, LeavingHost, Values(5, 50, 100));

TEST_F(Transfer, ComesFirstWhenTheHostIsAboutToSleep) {
  call.tell("ada", [](Peer& peer, Time now) { peer.prepare_to_sleep(now); });
  ASSERT_TRUE(call.run_until([&] { return call.peer("ada").ready_to_sleep(); }, 2s));
  call.pause("ada");
  call.run_for(2s);

  EXPECT_LT(call.gap("gus"), 100ms);
}

TEST_F(Transfer, GoesToAMemberThatHasJustWoken) {
  call.tell("bo", [](Peer& peer, Time now) { peer.prepare_to_sleep(now); });
  ASSERT_TRUE(call.run_until([&] { return !call.stats("bo").voter; }));
  call.run_for(400ms);
  call.tell("bo", [](Peer& peer, Time now) { peer.network_changed(now); });

  EXPECT_EQ(call.await(hand_over()), Answer::kAcked);
  EXPECT_EQ(call.host(), "bo");
}

TEST_F(Transfer, FollowsTheArrivalOfAFibrePeer) {
  call.join("hal", {.link = kFibre});

  EXPECT_TRUE(call.run_until([&] { return call.host() == "hal"; }));
  EXPECT_LT(call.gap("gus"), 100ms);
}

TEST_F(Transfer, ThatTheSuccessorNeverHearsOfRollsBackUnderANewerEpoch) {
  call.lose(tree::Crown{});

  EXPECT_EQ(call.await(hand_over()), Answer::kRefused);
  call.run_for(2s);
  EXPECT_EQ(call.host(), "ada");
  EXPECT_EQ(call.count("ada", TraceKind::kRootBegan), 1U);
  EXPECT_EQ(call.count("bo", TraceKind::kRootBegan), 0U);
  EXPECT_LT(call.gap("gus"), kPlannedGap);
}

TEST_F(Transfer, ThatFailedIsSoonTriedAgain) {
  Rule& no_crown = call.lose(tree::Crown{});
  call.join("hal", {.link = kFibre});
  ASSERT_TRUE(call.run_until([&] { return call.count("ada", TransferPhase::kAborted) > 0; }));
  no_crown.end();

  EXPECT_TRUE(call.run_until([&] { return call.host() == "hal"; }, 5s));
}

TEST_F(TransferAmongVoters, BackToAStalledHostIsNotMadeIfItsUplinkIsTooThin) {
  LinkKind thin = kCable;
  thin.up_kbps = 700;
  call.join("hal", {.link = thin});
  ASSERT_EQ(call.await(call.transfer_host("fay", "hal")), Answer::kAcked);
  call.run_for(3s);
  ASSERT_EQ(call.host(), "hal");
  call.mark();
  call.pause("hal", 500ms);
  call.run_for(8s);

  EXPECT_EQ(call.count("hal", TraceKind::kRootEnded), 1U);
  EXPECT_EQ(call.count("", TraceKind::kRootBegan), 1U);
  EXPECT_NE(call.host(), "hal");
}

// So thin a host may hand over before it stalls. Either way it does not get the role back.
TEST(ThinHost, DoesNotGetTheRoleBackAfterAStall) {
  LinkKind thin = kCable;
  thin.up_kbps = 700;
  int stalled_as_host = 0;
  for (uint64_t seed = 1; seed <= 6; ++seed) {
    SCOPED_TRACE(seed);
    Story call({.seed = seed});
    call.join_all({"ada", "bo", "cy", "di", "eli", "fay", "gus"});
    call.give_floor("fay");
    call.run_for(1s);
    call.join("hal", {.link = thin});
    ASSERT_EQ(call.await(call.transfer_host("ada", "hal")), Answer::kAcked);
    call.mark();
    call.run_for(3s);
    if (call.host() == "hal") ++stalled_as_host;
    call.pause("hal", 500ms);
    call.run_for(8s);

    EXPECT_EQ(call.count("hal", TraceKind::kRootEnded), 1U);
    EXPECT_EQ(call.count("", TraceKind::kRootBegan), 1U);
    EXPECT_NE(call.host(), "hal");
  }
  EXPECT_GT(stalled_as_host, 0);
}

TEST_F(TransferAmongVoters, ThatNoVoterHearsOfCostsNoMediaAndIsAnswered) {
  call.lose(MessageType::kBallot).from("bo");

  EXPECT_EQ(call.await(hand_over()), Answer::kRefused);
  call.heal();
  call.run_for(5s);
  EXPECT_THAT(call.host(), testing::Not(testing::AnyOf("", "bo")));
  EXPECT_LT(call.gap("gus"), kPlannedGap);
}

TEST_F(TransferAmongVoters, ToARootThatCannotBeElectedStopsNoEvent) {
  call.lose(MessageType::kBallot).from("bo");
  hand_over();

  for (int line = 0; line < 30; ++line) {
    ASSERT_EQ(call.await(call.chat("gus", std::to_string(line)), 2s), Answer::kAcked) << line;
    call.run_for(500ms);
  }
}

template <class Body>
Body body_of(Reader in) {
  in.fixed<MessageType>();
  return read_as<Body>(in);
}

TEST_F(TransferAmongVoters, DoesNotSendTheRootBackWhileTheHostsRoleIsOnItsWay) {
  Rule& no_order = call.lose(MessageType::kAppend).to("bo").only_if([](Reader in) {
    return body_of<control::Append>(in).take_over;
  });
  call.lose(MessageType::kSuspicion);
  hand_over();
  call.run_for(5500ms);
  no_order.end();
  call.when("bo", TraceKind::kStood, [&] { call.delay(MessageType::kVote, 350ms); });
  call.when("bo", TraceKind::kElected, [&] { call.delay(MessageType::kAppendReply, 700ms); });
  call.run_for(3s);
  call.heal();
  call.run_for(3s);

  EXPECT_EQ(call.host(), "bo");
  EXPECT_EQ(call.count("ada", TraceKind::kRootBegan), 0U);
}

struct Message {
  const char* name;
  Kind kind;
  const char* from;
  const char* to;  // empty for anyone
  bool (*test)(Reader) = [](Reader) { return true; };
};

const Message kMessages[] = {{"Ask", tree::TransferAsk{}, "fay", "ada"},
                             {"OrderToMove", tree::Advice{}, "ada", "gus"},
                             {"OldHostsMove", tree::Prepare{}, "ada", "bo"},
                             {"TakeOver", MessageType::kAppend, "ada", "bo",
                              [](Reader in) { return body_of<control::Append>(in).take_over; }},
                             {"Ballot", MessageType::kBallot, "bo", ""},
                             {"Vote", MessageType::kVote, "", "bo"},
                             {"FirstAppend", MessageType::kAppend, "bo", "ada"},
                             {"Release", MessageType::kAppendReply, "ada", "bo"}};

bool is_among_voters(const Message& message) { return *message.from == 0 || *message.to == 0; }

class EachTransferMessage : public Transfer, public testing::WithParamInterface<Message> {
 protected:
  EachTransferMessage() : Transfer(is_among_voters(GetParam()) ? seated_members() : Setting{}) {}

  // Strikes the first copy, or the first to or from each of the four other voters.
  void transfer_despite(Rule& rule) {
    const Message& message = GetParam();
    const bool to_or_from_all = is_among_voters(message);
    rule.from(message.from).to(message.to).only_if(message.test).times(to_or_from_all ? 4 : 1);
    const Ticket chat = call.chat("gus", "meanwhile");

    EXPECT_EQ(call.await(hand_over()), Answer::kAcked);
    expect_bo_hosts_without_a_break();
    EXPECT_EQ(call.answer(chat), Answer::kAcked);
    EXPECT_GT(rule.hits(), 0U);
  }
};

TEST_P(EachTransferMessage, MayBeLost) { transfer_despite(call.lose(GetParam().kind)); }
TEST_P(EachTransferMessage, MayBeRepeated) {
  transfer_despite(call.repeat(GetParam().kind, 200ms));
}
TEST_P(EachTransferMessage, MayComeLate) { transfer_despite(call.delay(GetParam().kind, 1s)); }

INSTANTIATE_TEST_SUITE_P(Host, EachTransferMessage, ValuesIn(kMessages),
                         [](const auto& message) { return message.param.name; });

using Death = std::tuple<Names, TransferPhase>;

class EachTransferDeath : public Transfer, public testing::WithParamInterface<Death> {};

TEST_P(EachTransferDeath, EndsWithOneHostAndEveryMessageOnce) {
  const auto& [victims, phase] = GetParam();
  ASSERT_EQ(call.await(call.chat("gus", "before")), Answer::kAcked);
  call.when("ada", phase, [&, &victims = victims] {
    call.chat("gus", "during");
    for (const std::string& victim : victims) call.kill(victim);
  });
  const Ticket ticket = hand_over();
  call.run_for(5s);

  EXPECT_TRUE(call.settle());
  EXPECT_NE(call.answer(ticket), Answer::kNone);
  EXPECT_THAT(victims, testing::Not(Contains(call.host())));
  EXPECT_THAT(call.chats("fay"), testing::ElementsAre("before", "during"));
  EXPECT_LT(call.gap("gus"), 1s);
}

std::string death_name(const testing::TestParamInfo<Death>& death) {
  std::string name;
  for (const std::string& victim : std::get<Names>(death.param)) name += victim + "_";
  return name.append("at_").append(sim::name_of(std::get<TransferPhase>(death.param)));
}

INSTANTIATE_TEST_SUITE_P(Host, EachTransferDeath,
                         Combine(Values(Names{"ada"}, Names{"bo"}, Names{"cy"}, Names{"ada", "bo"}),
                                 Values(TransferPhase::kPrepare, TransferPhase::kProbe,
                                        TransferPhase::kCommit, TransferPhase::kDrain)),
                         death_name);

}  // namespace
}  // namespace lanternhall::story
