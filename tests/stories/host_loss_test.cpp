#include "either_council.h"

// Promises 2 and 4 when the host goes without warning. In each story ada hosts, bo to eli vote with
// her if members do, fay speaks and gus listens.
namespace lanternhall::story {
namespace {

using control::MessageType;
using testing::ElementsAre;
using testing::Values;

const Names kEveryone = {"ada", "bo", "cy", "di", "eli", "fay", "gus"};

class HostLoss : public testing::Test {
 protected:
  explicit HostLoss(const Setting& setting = {}) : call(setting) {}

  void SetUp() override {
    call.join_all({"ada", "bo", "cy", "di", "eli"});
    ASSERT_TRUE(council_forms(call, 5));
    call.join_all({"fay", "gus"});
    call.give_floor("fay");
    ASSERT_EQ(call.await(call.chat("gus", "before")), Answer::kAcked);
    call.run_for(1s);
    call.mark();
  }

  size_t elections() const { return call.count("", TraceKind::kHostBegan); }

  void expect_the_call_goes_on(const std::string& witness) {
    EXPECT_TRUE(call.settle());
    EXPECT_EQ(call.await(call.chat(witness, "after")), Answer::kAcked);
    EXPECT_THAT(call.chats(witness), ElementsAre("before", "after"));
  }

  Story call;
};

class HostLossAmongVoters : public HostLoss {
 protected:
  HostLossAmongVoters() : HostLoss(seated_members()) {}
};

TEST_F(HostLoss, TheHeirFeedsEveryoneWithinASixthOfASecond) {
  call.kill("ada");
  call.run_for(2s);

  EXPECT_EQ(elections(), 1U);
  EXPECT_LT(call.gap("gus"), 166ms);
  expect_the_call_goes_on("gus");
}

TEST_F(HostLoss, ARequestMadeAsItDiesIsAnsweredWithinHalfASecond) {
  call.kill("ada");

  EXPECT_EQ(call.await(call.chat("gus", "after"), 500ms), Answer::kAcked);
  EXPECT_EQ(elections(), 1U);
}

TEST_F(HostLoss, TheHeirMayDieAsItStands) {
  call.when("", TraceKind::kStood, [&] { call.kill(call.steps("", TraceKind::kStood)[0].who); });
  call.kill("ada");
  call.run_for(3s);

  EXPECT_LT(call.gap("gus"), 1s);
  expect_the_call_goes_on("gus");
}

TEST_F(HostLoss, FourHostsMayDieOneAfterAnother) {
  call.join_all({"hal", "ida"});
  Names dead;
  while (dead.size() < 4) {
    call.kill(dead.emplace_back(call.host()));
    call.run_for(2s);
  }

  EXPECT_EQ(elections(), 4U);
  const auto listens = [&](const std::string& name) {
    return name != call.host() && std::ranges::count(dead, name) == 0;
  };
  expect_the_call_goes_on(*std::ranges::find_if(kEveryone, listens));
}

TEST_F(HostLoss, AWokenHostFeedsNobodyAndComesBackAsAChild) {
  call.pause("ada", 3s);
  call.run_for(5s);

  EXPECT_EQ(call.count("", TraceKind::kRootBegan), 1U);
  for (const Step& swap : call.steps("", TraceKind::kSwapped)) EXPECT_NE(swap.other, "ada");
  EXPECT_EQ(elections(), 1U);
  EXPECT_NE(call.parent("ada"), "");
  EXPECT_LT(call.gap("gus"), 333ms);
  expect_the_call_goes_on("ada");
}

TEST_F(HostLoss, ABriefStallChangesNothing) {
  call.pause("ada", 100ms);
  call.run_for(2s);

  EXPECT_EQ(call.count("", TraceKind::kRootBegan), 0U);
  EXPECT_EQ(elections(), 0U);
  EXPECT_EQ(call.missed("gus"), 0U);
}

TEST_F(HostLoss, AfterOneNeedlessChangeTheCallBearsSuchStalls) {
  for (int stalls = 0; stalls < 4; ++stalls) {
    call.pause(call.host(), 300ms);
    call.run_for(20s);
  }

  EXPECT_EQ(elections(), 1U);
  EXPECT_EQ(call.count("", TraceKind::kRootBegan), 1U);
}

TEST_F(HostLoss, AStallOfAnyLengthLosesNothingAndEndsWithOneRoot) {
  for (const Duration stall : {70ms, 85ms, 100ms, 120ms, 150ms, 300ms, 600ms}) {
    const std::string listener = call.host() == "gus" ? "eli" : "gus";
    call.mark();
    call.pause(call.host(), stall);
    call.run_for(5s);

    EXPECT_LE(call.count("", TraceKind::kRootBegan), 2U) << to_ms(stall);
    EXPECT_LT(call.gap(listener), 166ms) << to_ms(stall);
    EXPECT_EQ(call.missed(listener), 0U) << to_ms(stall);
    EXPECT_TRUE(call.settle(1s));
    call.run_for(2min);  // or the stalls would be learnt
  }
}

TEST_F(HostLoss, HostsThatFrozeForLongDoNotSlowTheNextFailover) {
  for (const Duration calm : {60s, 12s}) {
    call.pause(call.host(), 1400ms);
    call.run_for(calm);
  }
  const std::string host = call.host();
  const std::string listener = host == "gus" ? "eli" : "gus";
  call.give_floor(host == "fay" ? "di" : "fay");
  call.run_for(500ms);
  call.mark();
  call.kill(host);
  call.run_for(2s);

  EXPECT_LT(call.gap(listener), 333ms);
}

TEST_F(HostLoss, ACutOffHostFallsSilentAndSaysSo) {
  call.partition({"ada", "gus"});
  call.run_for(6s);

  EXPECT_EQ(call.state("ada"), PeerState::kDisconnected);
  EXPECT_EQ(call.state("gus"), PeerState::kDisconnected);
  EXPECT_EQ(call.state("fay"), PeerState::kConnected);
  call.heal();
  expect_the_call_goes_on("gus");
  EXPECT_EQ(elections(), 1U);
}

TEST_F(HostLoss, AHostThatIsHeardButDeafGivesWay) {
  call.lose(kEverything).to("ada");
  call.run_for(3s);
  call.heal();

  EXPECT_NE(call.host(), "ada");
  EXPECT_LT(call.gap("gus"), 1s);
  expect_the_call_goes_on("ada");
}

TEST_F(HostLoss, ASuddenlySlowNetworkHasAHostAgainWithinThreeSeconds) {
  call.impair(kEveryone, {.delay_ms = 300});
  call.run_for(3s);
  call.mark();
  call.run_for(8s);

  EXPECT_EQ(elections(), 0U);
  for (const std::string& name : kEveryone) EXPECT_EQ(call.state(name), PeerState::kConnected);
}

TEST_F(HostLossAmongVoters, WithoutAMajorityNothingIsAcknowledgedUntilItIsBack) {
  call.partition({"ada", "bo"});
  call.partition({"cy"});
  const Ticket ticket = call.chat("gus", "waits");
  call.run_for(6s);
  EXPECT_EQ(call.answer(ticket), Answer::kNone);
  EXPECT_EQ(call.state("gus"), PeerState::kDisconnected);

  call.heal();
  EXPECT_EQ(call.await(ticket), Answer::kAcked);
  EXPECT_TRUE(call.settle());
}

TEST(HostWithoutRoom, HandsOverAsSoonAsItIsElected) {
  Story call;
  call.join("ada", {.region = "north"});
  call.join("bo", {.region = "east", .max_children = 0});
  call.join("cy", {.region = "west", .max_children = 0});
  call.join_all({"di", "eli"}, {.region = "north"});
  call.give_floor("di");
  call.run_for(2s);
  ASSERT_TRUE(council_is_servers_or(call, {"ada", "bo", "cy"}));
  call.mark();
  call.kill("ada");
  call.run_for(4s);

  EXPECT_THAT(call.host(), testing::AnyOf("di", "eli"));
  EXPECT_LT(call.gap("eli"), 1500ms);
}

class EachElectionMessage : public HostLossAmongVoters,
                            public testing::WithParamInterface<MessageType> {
 protected:
  void lose_the_host_despite(Rule& rule) {
    rule.times(8);
    call.kill("ada");
    call.run_for(3s);

    EXPECT_GT(rule.hits(), 0U);
    EXPECT_EQ(elections(), 1U);
    EXPECT_LT(call.gap("gus"), 500ms);
    expect_the_call_goes_on("gus");
  }
};

TEST_P(EachElectionMessage, MayBeLost) { lose_the_host_despite(call.lose(GetParam())); }
TEST_P(EachElectionMessage, MayBeRepeated) { lose_the_host_despite(call.repeat(GetParam(), 1s)); }
TEST_P(EachElectionMessage, MayComeLate) { lose_the_host_despite(call.delay(GetParam(), 1s)); }

INSTANTIATE_TEST_SUITE_P(Host, EachElectionMessage,
                         Values(MessageType::kSuspicion, MessageType::kBallot, MessageType::kVote));

class EachDisk : public HostLoss, public testing::WithParamInterface<DiskFate> {};

TEST_P(EachDisk, AHostThatRestartsAtOnceComesBackAsAModerator) {
  const Generation before = call.generation("ada");
  call.kill("ada", GetParam());
  call.restart("ada");

  expect_the_call_goes_on("ada");
  EXPECT_GT(call.generation("ada"), before);
  EXPECT_LT(call.gap("gus"), 333ms);
  EXPECT_EQ(call.await(call.order("ada", RequestKind::kMute, "gus")), Answer::kAcked);
}

TEST_P(EachDisk, TheWholeCallComesBackFromAPowerCut) {
  for (const std::string& name : kEveryone) {
    call.kill(name, name == "bo" ? GetParam() : DiskFate::kIntact);
  }
  call.run_for(1s);
  for (const std::string& name : kEveryone) call.restart(name);

  expect_the_call_goes_on("bo");
}

INSTANTIATE_TEST_SUITE_P(Host, EachDisk,
                         Values(DiskFate::kIntact, DiskFate::kOld, DiskFate::kEmpty));

}  // namespace
}  // namespace lanternhall::story
