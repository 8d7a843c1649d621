#include "stories/lost_calls.h"

// Members who return to a call that has gone on after a loss, with or without their events.
namespace lanternhall::story {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::FieldsAre;
using testing::HasSubstr;

void expect_to_be_told_of_a_fork(Story& call, const std::string& who) {
  call.restart(who);
  call.run_for(15s);
  EXPECT_THAT(call.diary(who).all<JoinRefused>(),
              ElementsAre(FieldsAre(HasSubstr("forked"), Cause::kForked)));
}

// Bo hosts one branch, and Cy the other in the same term.
void use_a_term_twice(Story& call) {
  call.join_all({"ada", "bo"});
  call.run_for(12s);
  call.pause("ada");
  for (int line = 0; line < 10; ++line) say(call, "bo", "carried");
  call.run_for(2500ms);
  const Term lost = call.diary("bo").all<HostChanged>().back().term;
  call.kill("bo");
  suffer(call, Loss::kRolledBack);
  call.wake("ada");
  say(call, "ada", "lost", 15s);
  call.join("cy");
  EXPECT_EQ(call.await(call.transfer_host("ada", "cy")), Answer::kAcked);
  for (int line = 0; line < 20; ++line) say(call, "cy", "other");
  EXPECT_EQ(call.diary("cy").all<HostChanged>().back().term, lost);
}

TEST(TwoBranchesOfOneTerm, AreToldApartByMembers) {
  play_unchecked(with_a_lone_server(), [](Story& call) {
    use_a_term_twice(call);
    expect_to_be_told_of_a_fork(call, "bo");
    say(call, "ada", "we go on", 15s);
    say(call, "cy", "we go on");
  });
}

TEST(TwoBranchesOfOneTerm, AreToldApartAtTheServer) {
  play_unchecked(with_a_lone_server(), [](Story& call) {
    use_a_term_twice(call);
    call.run_for(35s);  // until Bo is dropped
    suffer(call, Loss::kLogs);
    say(call, "ada", "reopened", 15s);
    leave_in_turn(call, {"cy", "ada"});
    expect_to_be_told_of_a_fork(call, "bo");
  });
}

// Bo holds a line that the first reopening lacks. The second begins at a snapshot, beyond his log.
TEST(ASnapshotOfAnotherBranch, IsNotTakenForTheRestOfAMembersLog) {
  play_unchecked(with_a_lone_server(), [](Story& call) {
    call.join_all({"ada", "bo"});
    leave_in_turn(call, {"ada"});
    say(call, "bo", "carried");
    leave_in_turn(call, {"bo"});
    suffer(call, Loss::kLogs);
    call.restart("ada");
    reopen_without(call, "ada", {"bo"});
    for (int line = 0; line < 10; ++line) say(call, "ada", "other");
    call.run_for(35s);  // until Bo is dropped
    leave_in_turn(call, {"ada"});
    call.restart("ada");
    call.join("cy");
    EXPECT_EQ(call.await(call.order("ada", RequestKind::kPromote, "cy")), Answer::kAcked);
    leave_in_turn(call, {"ada"});
    suffer(call, Loss::kLogs);
    reopen_without(call, "cy", {"ada"});
    say(call, "cy", "reopened", 15s);
    leave_in_turn(call, {"cy"});
    expect_to_be_told_of_a_fork(call, "bo");
  });
}

TEST(AMemberWhoseSnapshotLiesBeyondTheFork, IsToldOfItWhileTheMeetingRuns) {
  play_unchecked(with_a_lone_server(), [](Story& call) {
    call.join_all({"ada", "bo"});
    leave_in_turn(call, {"bo", "ada"});
    call.restart("bo");
    for (int line = 0; line < 400; ++line) say(call, "bo", std::string(890, '.'));
    leave_in_turn(call, {"bo"});
    suffer(call, Loss::kLogs);
    call.restart("ada");
    reopen_without(call, "ada", {"bo"});
    expect_to_be_told_of_a_fork(call, "bo");
  });
}

// Bo has never reached the server, and so reopens with no receipt.
TEST(AHealthyServer, AsksNoEarlierHostToReopenAgain) {
  play_unchecked(with_a_lone_server(), [](Story& call) {
    const Names guests{"cy", "di", "ed", "flo", "gus"};
    call.join("ada");
    call.join_all(guests);
    call.join("bo", {.max_children = 0});
    EXPECT_EQ(call.await(call.order("ada", RequestKind::kPromote, "bo")), Answer::kAcked);
    call.set_server_up(0, false);
    call.run_for(3s);
    for (const std::string& name : guests) call.kill(name);
    for (const char* name : {"ada", "bo"}) call.kill(name);
    suffer(call, Loss::kLogs);
    call.restart("bo");
    reopen_without(call, "bo", {"ada", "cy", "di", "ed", "flo", "gus"});
    say(call, "bo", "second week");
    leave_in_turn(call, {"bo"});

    call.restart("ada");
    say(call, "ada", "third week", 20s);
    EXPECT_FALSE(is_told_to_reopen(call, "ada"));
    EXPECT_THAT(call.chats("ada"), Contains("second week"));
  });
}

TEST(ARestoredServer, IsNotReopenedByALaptopThatWakes) {
  Story call(with_a_lone_server());
  call.join_all({"ada", "bo"});
  leave_in_turn(call, {"ada"});
  say(call, "bo", "anyone there?");
  call.pause("bo");
  call.run_for(40s);
  call.restart("ada");
  say(call, "ada", "carried", 9s);
  call.kill("ada");
  suffer(call, Loss::kRestored);
  call.wake("bo");
  call.run_for(15s);
  EXPECT_EQ(call.diary("bo").all<HistoryBegan>().size(), 1);
  call.restart("ada");
  reopen_when_told(call, "ada");
  EXPECT_TRUE(call.settle());
  EXPECT_THAT(call.chats("bo"), Contains("carried"));
}

// An unban is no event, so the checker knows nothing of it.
TEST(ARestoredServer, TellsNobodyThatTheyAreKicked) {
  play_unchecked(with_a_lone_server(), [](Story& call) {
    const Names others{"ada", "cy", "di", "ed", "flo", "gus"};
    call.join_all(others);
    call.join("bo", {.max_children = 0});
    EXPECT_EQ(call.await(call.order("ada", RequestKind::kKick, "bo")), Answer::kAcked);
    call.run_for(12s);
    EXPECT_EQ(call.await(call.order("ada", RequestKind::kUnban, "bo")), Answer::kAcked);
    call.run_for(3s);
    for (const std::string& name : others) call.kill(name);
    suffer(call, Loss::kRestored);
    call.restart("bo");
    call.run_for(8s);
    EXPECT_NE(call.diary("bo").all<StateChanged>().back().state, PeerState::kKicked);
    call.restart("ada");
    reopen_without(call, "ada", {"cy", "di", "ed", "flo", "gus"});
    ASSERT_TRUE(call.is_up("bo"));
    EXPECT_TRUE(call.run_until([&] { return call.state("bo") == PeerState::kConnected; }));
  });
}

TEST(AHealthyServer, IsNotReopenedByAModeratorWhoAskedWhileOffline) {
  for (const CouncilPolicy council : {CouncilPolicy::kServers, CouncilPolicy::kMembers}) {
    Story call(with_a_lone_server(council));
    call.join_all({"ada", "bo", "cy"});
    call.run_for(5s);
    call.partition({"ada"});
    call.run_for(8s);
    const Ticket reopen = call.submit("ada", {.kind = RequestKind::kReopen});
    call.run_for(5s);
    call.heal();
    EXPECT_EQ(call.await(reopen), Answer::kRefused);
    EXPECT_TRUE(call.settle());
    EXPECT_EQ(call.diary("bo").all<HistoryBegan>().size(), 1);
  }
}

TEST(ALineThatALaterHostReplaced, IsNoForkAfterAReopening) {
  Story call(with_a_lone_server(CouncilPolicy::kMembers));
  call.join_all({"ada", "bo", "cy"});
  EXPECT_EQ(call.await(call.order("ada", RequestKind::kPromote, "bo")), Answer::kAcked);
  call.run_for(5s);
  call.partition({"ada"});
  call.chat("ada", "can you hear me?");
  say(call, "bo", "she is gone");
  for (const char* name : {"ada", "bo", "cy"}) call.kill(name);
  call.heal();
  call.restart("bo");
  call.run_for(5s);
  call.submit("bo", {.kind = RequestKind::kReopen});
  EXPECT_TRUE(call.run_until([&] { return awaited_by(call, "bo") == Names{"ada", "cy"}; }));
  EXPECT_EQ(call.await(call.submit("bo", forced_reopening())), Answer::kAcked);
  call.restart("ada");
  say(call, "ada", "hello", 10s);
}

TEST(ACreatorThatStopsBeforeAnythingIsStored, CreatesTheCallInItsNextRun) {
  Story call(with_a_lone_server());
  call.when("ada", TraceKind::kElected, [&] { call.set_server_up(0, false); });
  call.arrive("ada");
  call.run_for(1s);
  call.kill("ada");
  call.set_server_up(0, true);
  call.restart("ada");
  say(call, "ada", "hello");
}

class ALeafWhoModerates : public testing::Test {
 protected:
  void SetUp() override {
    call.join_all(others);
    call.run_for(12s);
    call.join("bo", {.max_children = 0});
    EXPECT_EQ(call.await(call.order("ada", RequestKind::kPromote, "bo")), Answer::kAcked);
    say(call, "bo", "thanks");
  }

  const Names others{"ada", "cy", "di", "ed", "flo", "gus"};
  Story call{with_a_lone_server()};
};

TEST_F(ALeafWhoModerates, ReopensABackupFromBeforeItsPromotion) {
  leave_in_turn(call, {"bo"});
  for (const std::string& name : others) call.kill(name);
  suffer(call, Loss::kRestored);
  call.restart("bo");
  reopen_without(call, "bo", {"ada", "cy", "di", "ed", "flo", "gus"});
}

TEST_F(ALeafWhoModerates, IsToldOfAServerWithANewKey) {
  call.kill("gus");
  suffer(call, Loss::kLogsAndKey);
  reopen_without(call, "bo", {"gus"});
  EXPECT_TRUE(call.settle());
}

}  // namespace
}  // namespace lanternhall::story
