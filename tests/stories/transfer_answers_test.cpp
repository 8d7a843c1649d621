#include <set>

#include "support/story.h"

// A request for a change of host is answered by what became of it, whoever hosts afterwards.
namespace lanternhall::story {
namespace {

class TransferAnswer : public testing::Test {
 protected:
  void SetUp() override {
    call.join_all({"ada", "bo", "cy", "di", "eli", "mod"});
    ASSERT_EQ(call.await(call.order("ada", RequestKind::kPromote, "mod")), Answer::kAcked);
    call.run_for(2s);
  }

  Story call{{.video_kbps = 0}};
};

TEST_F(TransferAnswer, IsNotTakenFromAHostThatHasChangedUnseen) {
  call.partition({"mod"});
  ASSERT_EQ(call.await(call.transfer_host("ada", "bo")), Answer::kAcked);
  const Ticket back = call.transfer_host("mod", "ada");
  EXPECT_EQ(call.await(back, 3s), Answer::kNone);
  call.heal();

  EXPECT_EQ(call.await(back), Answer::kRefused);
  call.run_for(5s);
  EXPECT_EQ(call.host(), "bo");
}

TEST_F(TransferAnswer, IsARefusalForAGuestThoughTheHostDiesJustThen) {
  call.kill("ada");
  const Ticket first = call.transfer_host("di");
  const Ticket second = call.transfer_host("eli");

  EXPECT_EQ(call.await(first), Answer::kRefused);
  EXPECT_EQ(call.await(second), Answer::kRefused);
}

TEST_F(TransferAnswer, ForThePresentHostNeedsTheRightToo) {
  EXPECT_EQ(call.await(call.transfer_host("di", "ada")), Answer::kRefused);
  EXPECT_EQ(call.await(call.transfer_host("mod", "ada")), Answer::kAcked);
  EXPECT_EQ(call.host(), "ada");
}

TEST_F(TransferAnswer, ReachesAnAskerThatHasOnlyTheTreeToTheHost) {
  call.place("di", "ada");
  call.place("eli", "di");
  call.place("mod", "eli");
  for (const char* host : {"ada", "bo"}) {
    call.lose(tree::TransferAsk{}).from("mod").to(host);
    call.lose(tree::TransferRefusal{}).from(host).to("mod");
  }
  call.lose(tree::TransferAsk{}).from("eli").to("ada");
  call.lose(tree::TransferRefusal{}).from("ada").to("eli");

  EXPECT_EQ(call.await(call.transfer_host("eli", "bo")), Answer::kRefused);
  EXPECT_EQ(call.host(), "ada");
  EXPECT_EQ(call.await(call.transfer_host("mod", "bo")), Answer::kAcked);
  EXPECT_EQ(call.host(), "bo");
}

class MissedTransfer : public TransferAnswer, public testing::WithParamInterface<const char*> {};

TEST_P(MissedTransfer, IsAcknowledgedThoughTheRoleHasComeBackSince) {
  call.when("ada", TransferPhase::kPrepare, [&] { call.partition({"mod"}); });
  const Ticket ticket = call.transfer_host("mod", GetParam());
  ASSERT_TRUE(call.run_until([&] { return !call.host().empty() && call.host() != "ada"; }));
  call.run_for(3s);
  ASSERT_EQ(call.await(call.transfer_host("ada", "ada")), Answer::kAcked);
  call.run_for(1s);
  ASSERT_EQ(call.answer(ticket), Answer::kNone);
  call.heal();

  EXPECT_EQ(call.await(ticket), Answer::kAcked);
  call.run_for(3s);
  EXPECT_EQ(call.host(), "ada");
}

INSTANTIATE_TEST_SUITE_P(NamedOrNot, MissedTransfer, testing::Values("bo", ""));

TEST(RefusedTransfer, DoesNotHappenWhenASuccessorThatStoodUnheardIsHeardAgain) {
  Story call({.video_kbps = 0, .rtt_same_region_ms = 100});
  call.join_all({"ada", "bo", "cy"});
  call.run_for(3s);
  call.mark();
  const Ticket ticket = call.transfer_host("ada", "bo");
  ASSERT_TRUE(call.run_until([&] { return call.count("bo", TraceKind::kRootBegan) > 0; }));
  call.run_for(30ms);
  call.partition({"bo"}, 5s, true);
  call.run_for(12s);

  EXPECT_GT(call.count("bo", TraceKind::kStood), 0U);
  EXPECT_EQ(call.answer(ticket), Answer::kRefused);
  EXPECT_EQ(call.count("bo", TraceKind::kHostBegan), 0U);
}

bool was_told_of_host(const Story& call, const std::string& witness, const std::string& host) {
  return std::ranges::count(call.diary(witness).all<HostChanged>(), host, &HostChanged::name) > 0;
}

// Bo is killed that long after its election.
Answer transfer_to_a_dying_successor(Story& call, Duration lives) {
  call.join_all({"ada", "bo", "cy"});
  call.run_for(3s);
  call.mark();
  const Ticket ticket = call.transfer_host("ada", "bo");
  EXPECT_TRUE(call.run_until([&] { return call.count("bo", TraceKind::kElected) > 0; }));
  call.run_for(lives);
  call.kill("bo");
  return call.await(ticket);
}

TEST(DyingSuccessor, IsARefusalBetweenItsElectionAndItsFirstCommit) {
  Story call(seated_members({.video_kbps = 0, .rtt_same_region_ms = 100}));

  EXPECT_EQ(transfer_to_a_dying_successor(call, 80ms), Answer::kRefused);
  EXPECT_EQ(call.count("bo", TraceKind::kHostBegan), 0U);
}

TEST(DyingSuccessor, WasTheHostForEveryoneOrForNobodyAndTheAnswerSaysWhich) {
  std::set<Answer> answers;
  for (Duration lives = 0ms; lives <= 400ms; lives += 25ms) {
    SCOPED_TRACE(to_ms(lives));
    Story call({.video_kbps = 0, .rtt_same_region_ms = 100});
    const Answer answer = transfer_to_a_dying_successor(call, lives);
    answers.insert(answer);
    EXPECT_EQ(was_told_of_host(call, "ada", "bo"), answer == Answer::kAcked);
    ASSERT_EQ(call.await(call.chat("cy", "we go on")), Answer::kAcked);
    EXPECT_EQ(was_told_of_host(call, "cy", "bo"), answer == Answer::kAcked);
    EXPECT_TRUE(answer == Answer::kAcked || !was_told_of_host(call, "bo", "bo"));
  }
  EXPECT_THAT(answers, testing::ElementsAre(Answer::kAcked, Answer::kRefused));
}

// Bo crashes at one moment after another, and is restarted at once.
bool is_ever_refused_to_a_restarted_host() {
  for (Duration after = 0ms; after <= 500ms; after += 10ms) {
    Story call({.video_kbps = 0, .rtt_same_region_ms = 40});
    call.join_all({"ada", "bo"});
    call.run_for(5s);
    const Ticket ticket = call.transfer_host("ada", "bo");
    call.run_for(after);
    call.kill("bo");
    call.run_for(20ms);
    call.restart("bo");
    const Answer answer = call.await(ticket, 40s);
    if (answer != Answer::kAcked && was_told_of_host(call, "ada", "bo")) return true;
  }
  return false;
}

TEST(RestartedSuccessor, DoesNotStandOnTheOrderThatItsLastRunWasGiven) {
  Story call({.video_kbps = 0, .rtt_same_region_ms = 10});
  call.join_all({"ada", "bo", "cy"});
  call.run_for(5s);
  bool ordered = false;
  call.lose(control::MessageType::kAppend).to("bo").only_if([&ordered](Reader body) {
    body.fixed<control::MessageType>();
    return ordered |= read_as<control::Append>(body).take_over;
  });
  const Ticket ticket = call.transfer_host("ada", "bo");
  ASSERT_TRUE(call.run_until([&] { return ordered; }));
  call.kill("bo");
  call.heal();
  call.mark();
  call.restart("bo");

  // The new run is crowned and seated, and only then told to stand.
  EXPECT_EQ(call.await(ticket), Answer::kAcked);
  EXPECT_EQ(call.count("bo", TraceKind::kStood), 1U);
}

TEST(RestartedSuccessor, ATransferIsNotRefusedIfItsSuccessorResumesThePair) {
  EXPECT_FALSE(is_ever_refused_to_a_restarted_host());
}

// Bo is no moderator, so no later host would carry out its request anew.
TEST(RestartedSuccessor, ThatBecomesTheRootWithoutItsCrownStillAnswersForIt) {
  int hosted = 0;
  for (const Names& everyone : {Names{"ada", "bo"}, Names{"ada", "bo", "cy"}}) {
    for (Duration after = 5ms; after <= 125ms; after += 20ms) {
      SCOPED_TRACE(to_ms(after));
      Story call({.video_kbps = 0, .rtt_same_region_ms = 40});
      call.join_all(everyone);
      call.run_for(5s);
      ASSERT_EQ(call.await(call.transfer_host("ada", "bo")), Answer::kAcked);
      call.run_for(5s);
      call.mark();
      const Ticket ticket = call.transfer_host("bo", "ada");
      ASSERT_TRUE(call.run_until([&] { return call.count("ada", TraceKind::kRootBegan) > 0; }));
      call.run_for(after);
      call.kill("ada");
      call.run_for(100ms);
      call.restart("ada");
      const Answer answer = call.await(ticket, 40s);
      const bool has_hosted = call.count("ada", TraceKind::kHostBegan) > 0;
      hosted += has_hosted ? 1 : 0;
      EXPECT_EQ(answer, has_hosted ? Answer::kAcked : Answer::kRefused);
    }
  }
  EXPECT_GT(hosted, 0);
}

// Ada is crowned but cannot stand, and crashes once it has stored a snapshot from after the crown.
// The answer must say whether it hosts.
bool hosts_after_a_restart_amid_chat(CouncilPolicy council, Duration down_for) {
  Story call({.video_kbps = 0, .council = council});
  const Names others{"bo", "cy", "di", "eli", "fay", "gus", "hal"};
  call.join("ada", {.link = kFibre});
  call.join_all(others, {.link = kFibre});
  call.run_for(5s);
  EXPECT_EQ(call.await(call.transfer_host("ada", "bo")), Answer::kAcked);
  call.run_for(5s);
  call.mark();
  const Ticket ticket = call.transfer_host("bo", "ada");
  EXPECT_TRUE(call.run_until([&] { return call.count("ada", TraceKind::kRootBegan) > 0; }));
  call.lose(Channel::kLog).from("ada").only_if([](Reader body) {
    return body.fixed<control::MessageType>() != control::MessageType::kFetch;
  });
  for (const std::string& name : others) {
    for (int line = 0; line < 350; ++line)
      call.chat(name, name + std::to_string(line) + std::string(880, 'x'));
  }
  while (call.chats("ada").size() < 350 && call.answer(ticket) == Answer::kNone) call.run_for(50ms);
  call.kill("ada");
  call.heal();
  call.run_for(down_for);
  call.restart("ada");
  const Answer answer = call.await(ticket, 40s);
  const bool has_hosted = call.count("ada", TraceKind::kHostBegan) > 0;
  EXPECT_EQ(answer, has_hosted ? Answer::kAcked : Answer::kRefused);
  return has_hosted;
}

TEST(RestartedSuccessor, ATransferIsNotRefusedIfItsSuccessorHostsFromALaterSnapshot) {
  int hosted = 0;
  for (const CouncilPolicy council : {CouncilPolicy::kMembers, CouncilPolicy::kServers}) {
    for (Duration down_for = 20ms; down_for <= 200ms; down_for += 20ms) {
      SCOPED_TRACE(to_ms(down_for));
      hosted += hosts_after_a_restart_amid_chat(council, down_for) ? 1 : 0;
    }
  }
  EXPECT_GT(hosted, 0);
}

enum class Mishap : uint8_t { kAsksToSleep, kLeaves, kStalls };

// The successor loses the root again while its election is under way.
class BriefSuccessor : public testing::TestWithParam<std::tuple<Mishap, Names>> {};

TEST_P(BriefSuccessor, HostsOnlyIfTheAnswerSaysSo) {
  const auto& [mishap, everyone] = GetParam();
  for (Duration after = 0ms; after <= 600ms; after += 40ms) {
    SCOPED_TRACE(to_ms(after));
    Story call({.video_kbps = 0, .rtt_same_region_ms = 100, .fsync_ms = 300});
    call.join_all(everyone);
    call.run_for(5s);
    const Ticket ticket = call.transfer_host("ada", "bo");
    call.run_for(after);
    if (mishap == Mishap::kLeaves) call.leave("bo");
    if (mishap == Mishap::kStalls) call.pause("bo", 1500ms);
    if (mishap == Mishap::kAsksToSleep)
      call.tell("bo", [](Peer& peer, Time now) { peer.prepare_to_sleep(now); });
    call.run_for(12s);

    ASSERT_EQ(call.answer(ticket),
              was_told_of_host(call, "ada", "bo") ? Answer::kAcked : Answer::kRefused);
  }
}

INSTANTIATE_TEST_SUITE_P(
    MishapAndCall, BriefSuccessor,
    testing::Combine(testing::Values(Mishap::kAsksToSleep, Mishap::kLeaves, Mishap::kStalls),
                     testing::Values(Names{"ada", "bo"}, Names{"ada", "bo", "cy"})));

TEST(HostBesideTheRoot, AnswersTransfersThoughItsRoleCannotFollowTheRoot) {
  Story call({.video_kbps = 0});
  call.join("ada");
  call.join_all({"bo", "cy"}, {.max_children = 0});
  call.run_for(2s);
  call.tell("ada", [](Peer& peer, Time now) { peer.prepare_to_sleep(now); });
  call.run_for(8s);
  const std::string host = call.host();
  ASSERT_NE(host, "ada");
  ASSERT_EQ(call.parent(host), "ada");

  EXPECT_EQ(call.await(call.transfer_host("ada", "ada"), 4s), Answer::kRefused);
  EXPECT_EQ(call.await(call.transfer_host("ada", host), 4s), Answer::kAcked);
}

TEST_F(TransferAnswer, ToASleeperIsARefusalAndChangesNothing) {
  for (const char* sleeper : {"bo", "cy", "di"}) {
    call.tell(sleeper, [](Peer& peer, Time now) { peer.prepare_to_sleep(now); });
    EXPECT_EQ(call.await(call.transfer_host("ada", sleeper)), Answer::kRefused) << sleeper;
    call.run_for(3s);
    EXPECT_EQ(call.host(), "ada") << sleeper;
  }
}

}  // namespace
}  // namespace lanternhall::story
