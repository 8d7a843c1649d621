#include <set>

#include "stories/lost_calls.h"

// A reopening takes in all that those present hold, whoever of them holds it.
namespace lanternhall::story {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::IsEmpty;

void write_long_lines(Story& call, const std::string& who, size_t lines) {
  for (size_t line = 0; line < lines; ++line)
    say(call, who, std::to_string(line) + std::string(890, '.'));
}

constexpr size_t kLinesForASnapshot = 60;
constexpr size_t kLinesBeyondMemory = 340;

class Gathering : public testing::TestWithParam<Loss> {
 protected:
  void SetUp() override {
    call.join_all({"ada", "bo"});
    call.run_for(12s);
  }
  void meet_again(const Names& names, const Names& absent = {}) {
    suffer(call, GetParam());
    for (const std::string& name : names) call.restart(name);
    reopen_without(call, "ada", absent);
    EXPECT_TRUE(call.settle());
  }

  Story call{with_a_lone_server()};
};

TEST_P(Gathering, KeepsWhatAGuestWroteAfterTheModeratorLeft) {
  leave_in_turn(call, {"ada"});
  say(call, "bo", "carried");
  leave_in_turn(call, {"bo"});
  meet_again({"ada", "bo"});
  EXPECT_THAT(call.chats("ada"), ElementsAre("carried"));
  EXPECT_TRUE(call.is_up("bo"));
}

TEST_P(Gathering, KeepsWhatAHostAcknowledgedJustBeforeAPowerCut) {
  leave_in_turn(call, {"ada"});
  say(call, "bo", "carried");
  call.kill("bo");
  meet_again({"ada", "bo"});
  EXPECT_THAT(call.chats("ada"), ElementsAre("carried"));
}

TEST_P(Gathering, KeepsWhatOnlyAGuestsDiskHolds) {
  leave_in_turn(call, {"ada"});
  write_long_lines(call, "bo", kLinesBeyondMemory);
  leave_in_turn(call, {"bo"});
  meet_again({"ada", "bo"});
  EXPECT_EQ(call.chats("ada").size(), kLinesBeyondMemory);
}

TEST_P(Gathering, PrefersAnAcknowledgedLineToTheReopenersUnconfirmedOne) {
  call.partition({"ada"});
  call.chat("ada", "can you hear me?");
  say(call, "bo", "carried");
  call.kill("ada");
  leave_in_turn(call, {"bo"});
  call.heal();
  meet_again({"ada", "bo"});
  EXPECT_THAT(call.chats("ada"), ElementsAre("carried"));
}

TEST_P(Gathering, BridgesAMeetingThatNobodyPresentWasAt) {
  call.join("di");
  leave_in_turn(call, {"di"});
  say(call, "ada", "before the gap");
  leave_in_turn(call, {"ada"});
  say(call, "bo", "unheard");
  leave_in_turn(call, {"bo"});
  call.join("cy");
  say(call, "cy", "carried");
  leave_in_turn(call, {"cy"});
  meet_again({"ada", "cy"}, {"bo", "di"});
  EXPECT_THAT(call.chats("ada"), Contains("carried"));
  leave_in_turn(call, {"cy", "ada"});
  call.restart("di");
  say(call, "di", "hello", 15s);
  EXPECT_THAT(call.chats("di"), ElementsAre("before the gap", "carried", "hello"));
}

TEST_P(Gathering, KeepsAllOfALongLogThatBeganAtALaterMeeting) {
  leave_in_turn(call, {"bo", "ada"});
  call.restart("ada");
  call.join_all({"cy", "di"});
  EXPECT_EQ(call.await(call.order("ada", RequestKind::kPromote, "cy")), Answer::kAcked);
  leave_in_turn(call, {"di", "ada"});
  write_long_lines(call, "cy", kLinesBeyondMemory);
  leave_in_turn(call, {"cy"});
  suffer(call, GetParam());
  call.restart("cy");
  reopen_without(call, "cy", {"ada", "bo", "di"});
  leave_in_turn(call, {"cy"});
  call.restart("di");
  say(call, "di", "what did I miss?", 15s);
  EXPECT_EQ(call.chats("di").size(), kLinesBeyondMemory + 1);
}

TEST_P(Gathering, TakesFromAGuestWhoMissedThePromotionsOfTheReopenerAndHerSponsor) {
  call.join("absent");
  leave_in_turn(call, {"absent"});
  say(call, "bo", "carried");
  leave_in_turn(call, {"bo", "ada"});
  for (const auto& [from, to] : {std::pair("ada", "cy"), std::pair("cy", "di")}) {
    call.restart(from);
    call.join(to);
    EXPECT_EQ(call.await(call.order(from, RequestKind::kPromote, to)), Answer::kAcked);
    say(call, to, std::string("thanks, ") + from);
    leave_in_turn(call, {from, to});
  }
  suffer(call, GetParam());
  for (const char* name : {"bo", "di"}) call.restart(name);
  reopen_without(call, "di", {"absent", "ada", "cy"});
  say(call, "bo", "hello", 20s);
  leave_in_turn(call, {"bo"});
  call.restart("absent");
  say(call, "absent", "what did I miss?", 20s);
  EXPECT_THAT(call.chats("absent"), Contains("carried"));
  EXPECT_THAT(call.chats("di"), testing::Not(Contains("carried")));
}

TEST_P(Gathering, BringsNoDeletedLineBack) {
  EXPECT_EQ(call.await(call.order("ada", RequestKind::kPromote, "bo")), Answer::kAcked);
  leave_in_turn(call, {"ada"});
  say(call, "bo", "secret");
  EXPECT_EQ(call.await(call.submit("bo", {.kind = RequestKind::kDeleteChat})), Answer::kAcked);
  say(call, "bo", "carried");
  leave_in_turn(call, {"bo"});
  meet_again({"ada", "bo"});
  EXPECT_THAT(call.chats("ada"), ElementsAre("carried"));
}

INSTANTIATE_TEST_SUITE_P(Losses, Gathering,
                         testing::Values(Loss::kLogs, Loss::kLogsAndKey, Loss::kRestored));

class ReopeningUnasked : public Gathering {};

TEST_P(ReopeningUnasked, ALatecomerPassesOnEarlierMeetingsWithoutShowingThem) {
  leave_in_turn(call, {"bo"});
  say(call, "ada", "first meeting");
  leave_in_turn(call, {"ada"});
  call.restart("ada");
  write_long_lines(call, "ada", kLinesForASnapshot);
  call.join("cy");
  EXPECT_EQ(call.await(call.order("ada", RequestKind::kPromote, "cy")), Answer::kAcked);
  EXPECT_EQ(call.await(call.transfer_host("ada", "cy")), Answer::kAcked);
  suffer(call, GetParam());
  say(call, "ada", "we go on", 15s);
  leave_in_turn(call, {"ada", "cy"});
  call.restart("bo");
  say(call, "bo", "what did I miss?");
  EXPECT_EQ(call.chats("bo").size(), kLinesForASnapshot + 3);
  EXPECT_THAT(gaps_of(call, "bo"), IsEmpty());
  EXPECT_THAT(call.chats("cy"), testing::Not(Contains("first meeting")));
}

TEST_P(ReopeningUnasked, GoesAheadThoughAGuestHasRestarted) {
  call.join("cy");
  call.set_server_up(0, false);
  call.run_for(3s);
  call.kill("bo");
  call.restart("bo");
  call.run_for(3s);
  suffer(call, GetParam());
  say(call, "bo", "still here", 20s);
}

// Her new run did not hear the server fail, so she must ask, but need leave nobody out.
TEST_P(ReopeningUnasked, IsLeftToAModeratorWhoHasRestarted) {
  call.join("cy");
  call.run_for(12s);
  call.set_server_up(0, false);
  call.run_for(3s);
  call.kill("ada");
  call.restart("ada");
  call.run_for(3s);
  suffer(call, GetParam());
  const Ticket line = call.chat("ada", "still here");
  reopen_without(call, "ada", {});
  EXPECT_EQ(call.await(line), Answer::kAcked);
}

TEST_P(ReopeningUnasked, IsDoneByTheModeratorThoughAGuestHosts) {
  EXPECT_EQ(call.await(call.transfer_host("ada", "bo")), Answer::kAcked);
  say(call, "bo", "carried");
  suffer(call, GetParam());
  say(call, "bo", "still here", 10s);
  EXPECT_THAT(call.chats("ada"), ElementsAre("carried", "still here"));
  EXPECT_THAT(gaps_of(call, "bo"), IsEmpty());
}

// Nobody keeps a link with one whose kick waits, so he cannot answer.
TEST_P(ReopeningUnasked, DoesNotWaitForAGuestWhoseKickWaits) {
  call.join_all({"cy", "pest"});
  call.pause("cy");
  suffer(call, GetParam());
  call.run_for(6s);
  const Ticket kick = call.order("ada", RequestKind::kKick, "pest");
  call.run_for(8s);
  call.wake("cy");
  EXPECT_EQ(call.await(kick, 20s), Answer::kAcked);
}

TEST_P(ReopeningUnasked, IsNeverDoneByGuests) {
  call.join("cy");
  leave_in_turn(call, {"ada"});
  suffer(call, GetParam());
  const Ticket line = call.chat("bo", "still here");
  EXPECT_EQ(call.await(line, 1min), Answer::kNone);
  call.restart("ada");
  reopen_when_told(call, "ada");
  EXPECT_EQ(call.await(line), Answer::kAcked);
}

// Until a moderator asks, and then it needs no force.
void expect_it_to_wait_to_be_asked(Story& call) {
  const Ticket line = call.chat("bo", "still here");
  EXPECT_EQ(call.await(line, 20s), Answer::kNone);
  reopen_when_told(call, "ada");
  EXPECT_EQ(call.await(line), Answer::kAcked);
}

TEST_P(ReopeningUnasked, IsNotDoneAfterALongSilenceOfTheServer) {
  call.set_server_up(0, false);
  call.run_for(20s);
  suffer(call, GetParam());
  expect_it_to_wait_to_be_asked(call);
}

TEST_P(ReopeningUnasked, IsTriedAgainIfTheServerFailsHalfway) {
  call.mark();
  suffer(call, GetParam());
  ASSERT_TRUE(call.run_until([&] { return call.count("ada", TraceKind::kStood) > 0; }));
  call.set_server_up(0, false);
  call.run_for(5s);
  call.set_server_up(0, true);
  say(call, "bo", "still here", 20s);
}

// That is too long to go on unasked, but nobody need be left out.
TEST_P(ReopeningUnasked, IsFinishedOnRequestIfTheServerFailsHalfwayForLong) {
  call.mark();
  suffer(call, GetParam());
  ASSERT_TRUE(call.run_until([&] { return call.count("ada", TraceKind::kStood) > 0; }));
  call.set_server_up(0, false);
  call.run_for(15s);
  call.set_server_up(0, true);
  const Ticket line = call.chat("bo", "still here");
  reopen_without(call, "ada", {});
  EXPECT_EQ(call.await(line), Answer::kAcked);
}

TEST_P(ReopeningUnasked, IsFinishedOnRequestIfTheReopenerRestartsHalfway) {
  suffer(call, GetParam());
  call.when("ada", TraceKind::kStood, [&] { call.kill("ada"); });
  ASSERT_TRUE(call.run_until([&] { return !call.is_up("ada"); }));
  call.run_for(10s);
  call.restart("ada");
  reopen_when_told(call, "ada");
  say(call, "bo", "still here");
}

TEST_P(ReopeningUnasked, IsFinishedByAnotherModeratorIfTheReopenerVanishesHalfway) {
  call.join_all({"cy", "di"});
  EXPECT_EQ(call.await(call.order("ada", RequestKind::kPromote, "cy")), Answer::kAcked);
  call.run_for(12s);
  say(call, "ada", "carried");
  suffer(call, GetParam());
  call.when("ada", TraceKind::kElected, [&] { call.kill("ada"); });
  ASSERT_TRUE(call.run_until([&] { return !call.is_up("ada"); }, 30s));
  call.run_for(10s);
  reopen_without(call, "cy", {"ada"});
  say(call, "bo", "still here");
  EXPECT_THAT(call.chats("bo"), ElementsAre("carried", "still here"));
}

INSTANTIATE_TEST_SUITE_P(Losses, ReopeningUnasked, testing::Values(Loss::kLogs, Loss::kRestored));

// Weekly meetings of whoever comes, on poor links. The server loses the call up to twice.
// Then the moderator and the last to leave both come, so that no index is used twice.
class RandomWeeks : public testing::TestWithParam<uint64_t> {};

TEST_P(RandomWeeks, LoseNoLineThatSomeonePresentHeld) {
  Random random(GetParam());
  Setting setting = with_a_lone_server();
  setting.seed = GetParam();
  Story call(setting);
  call.join_all({"ada", "archiver"});
  leave_in_turn(call, {"archiver", "ada"});
  std::set<std::string> known{"ada", "archiver"};
  std::set<std::string> owed;
  std::string last = "ada";
  int losses = 0;
  for (int week = 0; week < 6 && !HasFailure(); ++week) {
    call.run_for(random.between(0s, 15s));
    const bool is_lost = random.below(2) == 0 && losses < 2;
    losses += is_lost ? 1 : 0;
    if (is_lost) suffer(call, static_cast<Loss>(random.below(3)));
    Names present;
    for (const std::string name : {"ada", "bo", "cy", "di", "ed"}) {
      const bool is_needed =
          is_lost ? name == "ada" || name == last : name == "ed" && present.empty();
      if (is_needed || random.below(3) == 0) present.push_back(name);
    }
    std::set<std::string> held;
    for (const std::string& name : present) {
      known.insert(name).second ? call.arrive(name) : call.restart(name);
      for (const std::string& line : call.chats(name)) held.insert(line);
    }
    if (is_lost) {
      std::erase_if(owed, [&](const std::string& line) { return !held.contains(line); });
      call.impair(present, {.loss = {0.05}});
      Names absent;
      std::ranges::set_difference(known, present, std::back_inserter(absent));
      reopen_without(call, "ada", absent);
      call.heal();
    }
    for (const std::string& name : present) {
      for (uint64_t lines = 1 + 100 * (random.below(4) / 3); lines > 0; --lines) {
        const std::string line = name + std::to_string(1000 * week + lines) + std::string(800, '.');
        say(call, name, line, 30s);
        owed.insert(line);
      }
    }
    std::swap(present[random.below(present.size())], present.back());
    last = present.back();
    leave_in_turn(call, present);
  }
  call.restart("archiver");
  say(call, "archiver", "what did I miss?", 30s);
  for (const std::string& line : call.chats("archiver")) owed.erase(line);
  EXPECT_EQ(owed.size(), 0);
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomWeeks, testing::Range<uint64_t>(1, 13));
INSTANTIATE_TEST_SUITE_P(OnceFailed, RandomWeeks, testing::Values(56));

TEST(AModeratorWhoReturnsToReopen, EndsNoMeetingThatTheOthersNeverLeft) {
  Story call(with_a_lone_server());
  call.join_all({"ada", "bo", "cy"});
  call.run_for(3s);
  call.set_server_up(0, false);
  call.kill("ada");
  call.run_for(40s);
  suffer(call, Loss::kLogsAndKey);
  call.run_for(40s);
  call.restart("ada");
  reopen_when_told(call, "ada");
  say(call, "bo", "still here");
  EXPECT_EQ(std::ranges::count(call.diary("bo").all<Applied>(), true, &Applied::begins_meeting), 1);
}

TEST(AMemberWhoMissedWhatNobodyHas, IsToldSoAndJoinsTheMeeting) {
  for (const CouncilPolicy council : {CouncilPolicy::kServers, CouncilPolicy::kMembers}) {
    Story call(with_a_lone_server(council));
    call.join_all({"ada", "bo"});
    leave_in_turn(call, {"bo"});
    say(call, "ada", "unheard");
    leave_in_turn(call, {"ada"});
    call.restart("ada");
    call.join("cy");
    EXPECT_EQ(call.await(call.order("ada", RequestKind::kPromote, "cy")), Answer::kAcked);
    leave_in_turn(call, {"ada"});
    suffer(call, Loss::kLogs);
    reopen_without(call, "cy", {"ada"});
    call.run_for(10s);
    call.restart("bo");
    say(call, "bo", "hello", 10s);
    EXPECT_EQ(gaps_of(call, "bo").size(), 1);
  }
}

// The servers are down for Ada's lines, and her successors have fetched few of them as she leaves.
size_t lines_of_one_who_returns(bool ada_returns) {
  size_t lines = 0;
  play_unchecked({.video_kbps = 0, .council = CouncilPolicy::kMembers}, [&](Story& call) {
    call.join_all({"ada", "bo"});
    leave_in_turn(call, {"bo"});
    call.join_all({"cy", "di"});
    call.run_for(5s);
    for (const size_t server : {0, 1, 2}) call.set_server_up(server, false);
    for (int line = 0; line < 600; ++line) say(call, "ada", std::string(890, '.'));
    call.set_server_up(0, true);
    call.join_all({"ed", "flo", "gus"});
    call.impair({"ada", "cy", "di"}, {.up_kbps = 400});
    leave_in_turn(call, {"cy", "di", "ada"});
    for (const size_t server : {1, 2}) call.set_server_up(server, true);
    call.restart("bo");
    call.run_for(1min);
    if (ada_returns) call.restart("ada");
    call.run_for(90s);
    lines = call.chats("bo").size();
  });
  return lines;
}

// To go on without them would lose them for good, in the first story too.
TEST(KnownIssue, AMemberGetsInThoughOnlyThoseWhoLeftHoldWhatItMissed) {
  EXPECT_EQ(lines_of_one_who_returns(true), 600);
  const size_t lines = lines_of_one_who_returns(false);

  EXPECT_NONFATAL_FAILURE(EXPECT_GT(lines, 0), "lines");
}

TEST(AMemberFromBeforeAGap, GetsEveryLineAfterIt) {
  Story call(with_a_lone_server());
  call.join_all({"ada", "bo"});
  leave_in_turn(call, {"bo", "ada"});
  call.restart("ada");
  call.join("cy");
  EXPECT_EQ(call.await(call.order("ada", RequestKind::kPromote, "cy")), Answer::kAcked);
  leave_in_turn(call, {"ada"});
  write_long_lines(call, "cy", kLinesBeyondMemory);
  leave_in_turn(call, {"cy"});
  suffer(call, Loss::kLogs);
  call.restart("cy");
  reopen_without(call, "cy", {"ada", "bo"});
  leave_in_turn(call, {"cy"});
  call.restart("bo");
  say(call, "bo", "what did I miss?", 15s);
  EXPECT_EQ(call.chats("bo").size(), kLinesBeyondMemory + 1);
}

// Bo misses a reopening, and then so many terms that nobody has a tag of his log, as with a folder
// of release 0.5.0. He comes to a second one. Gives what the server has after that.
Names kept_of_an_untagged_folder(bool has_branch) {
  Names kept;
  play_unchecked(with_a_lone_server(), [&](Story& call) {
    call.join_all({"ada", "bo", "absent"});
    leave_in_turn(call, {"absent"});
    say(call, "bo", "carried");
    if (has_branch) {
      leave_in_turn(call, {"ada"});
      say(call, "bo", "left behind");
    }
    leave_in_turn(call, has_branch ? Names{"bo"} : Names{"bo", "ada"});
    suffer(call, Loss::kLogs);
    call.restart("ada");
    reopen_without(call, "ada", {"absent", "bo"});
    for (int meeting = 0; meeting < 130; ++meeting) {
      say(call, "ada", std::to_string(meeting), 15s);
      leave_in_turn(call, {"ada"});
      call.restart("ada");
    }
    call.join("cy");
    EXPECT_EQ(call.await(call.order("ada", RequestKind::kPromote, "cy")), Answer::kAcked);
    leave_in_turn(call, {"ada", "cy"});
    suffer(call, Loss::kLogs);
    for (const char* name : {"bo", "cy"}) call.restart(name);
    reopen_without(call, "cy", {"absent", "ada"});
    if (call.is_up("bo")) call.kill("bo");
    call.restart("absent");
    say(call, "absent", "hello", 20s);
    kept = call.chats("absent");
  });
  return kept;
}

TEST(AnUntaggedFolder, GivesWhatTheReopeningThatItMissedKept) {
  EXPECT_THAT(kept_of_an_untagged_folder(false), ElementsAre("carried", "hello"));
  EXPECT_THAT(kept_of_an_untagged_folder(true), ElementsAre("carried", "hello"));
}

constexpr Duration kServersLead = 1h;  // of their simulated clocks over members'

struct Dates {
  Duration writer = 720h;
  Duration reopener = 720h;
  Duration second_server = 720h;
  bool is_limit_lifted_for_the_reopening = false;
};

// Chat is kept for a day. Cy hosts and writes a line, which Ada reopens with, and Bo comes last.
bool is_served_after_reopening(Duration before, Duration after, const Dates& dates = {}) {
  bool is_served = false;
  play_unchecked(with_a_lone_server(), [&](Story& call) {
    call.set_keeper_limits({.chat_days = 1});
    call.keeper_config().wall_clock = 720h - kServersLead;
    suffer(call, Loss::kLogs);
    call.join("ada", {.date_ahead = dates.reopener});
    call.join("bo", {.date_ahead = 720h});
    call.join("cy", {.date_ahead = dates.writer});
    leave_in_turn(call, {"bo"});
    EXPECT_EQ(call.await(call.transfer_host("ada", "cy")), Answer::kAcked);
    say(call, "cy", std::string(kMaxChatBytes, '.'));
    leave_in_turn(call, {"cy", "ada"});
    call.run_for(before);
    call.keeper_config().wall_clock = dates.second_server - kServersLead;
    if (dates.is_limit_lifted_for_the_reopening) call.set_keeper_limits({});
    suffer(call, Loss::kLogs);
    call.restart("ada");
    reopen_without(call, "ada", {"bo", "cy"});
    leave_in_turn(call, {"ada"});
    if (dates.is_limit_lifted_for_the_reopening) {
      call.set_keeper_limits({.chat_days = 1});
      call.set_server_up(0, false);
      call.set_server_up(0, true);
    }
    call.run_for(after);
    call.restart("bo");
    say(call, "bo", "hello", 15s);
    is_served = call.chats("bo").size() == 2;
  });
  return is_served;
}

TEST(ChatThatIsStoredAgain, ExpiresWhenItWouldHave) {
  EXPECT_FALSE(is_served_after_reopening(24h + 5min, 0h));
  EXPECT_FALSE(is_served_after_reopening(20h, 4h + 5min));
  EXPECT_TRUE(is_served_after_reopening(20h, 4h - 5min));
}

TEST(ChatThatIsStoredAgain, KeepsItsAgeForALimitThatIsSetLater) {
  const Dates dates{.is_limit_lifted_for_the_reopening = true};
  EXPECT_FALSE(is_served_after_reopening(20h, 4h + 5min, dates));
  EXPECT_TRUE(is_served_after_reopening(20h, 4h - 5min, dates));
}

TEST(ChatThatIsStoredAgain, IsNotErasedByOneWrongDate) {
  EXPECT_TRUE(is_served_after_reopening(20h, 3h, {.writer = 0h}));
  EXPECT_TRUE(is_served_after_reopening(20h, 3h, {.reopener = 2000h}));
  EXPECT_TRUE(is_served_after_reopening(20h, 3h, {.second_server = 2000h}));
  EXPECT_FALSE(is_served_after_reopening(25h, 0h, {.writer = 0h}));
}

// Neither machine has timed the gap, so only their dates can tell a fresh line from an old one.
TEST(ChatThatIsStoredAgain, CannotTellTwoDatesThatAreAheadFromALongStop) {
  EXPECT_FALSE(is_served_after_reopening(20h, 0h, {.reopener = 2000h, .second_server = 2000h}));
  EXPECT_FALSE(is_served_after_reopening(25h, 0h));
}

TEST(KnownIssue, RecentChatIsStoredAgainThoughTwoDatesAreAhead) {
  const bool is_served =
      is_served_after_reopening(20h, 0h, {.reopener = 2000h, .second_server = 2000h});
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_served), "is_served");
}

// Ada's date is a month behind. She hosts the meeting with which the reopener's log begins.
bool is_served_after_a_newcomers_reopening(bool had_limit, Duration before) {
  bool is_served = false;
  play_unchecked(with_a_lone_server(), [&](Story& call) {
    call.set_keeper_limits({.chat_days = had_limit ? 1U : 0U});
    call.keeper_config().wall_clock = 720h - kServersLead;
    suffer(call, Loss::kLogs);
    call.join("ada");
    call.join("bo", {.date_ahead = 720h});
    leave_in_turn(call, {"bo", "ada"});
    call.restart("ada");
    say(call, "ada", "early");
    call.join("cy", {.date_ahead = 720h});
    EXPECT_EQ(call.await(call.order("ada", RequestKind::kPromote, "cy")), Answer::kAcked);
    leave_in_turn(call, {"cy", "ada"});
    call.run_for(before);
    call.set_keeper_limits({.chat_days = 1});
    suffer(call, Loss::kLogs);
    call.restart("cy");
    reopen_without(call, "cy", {"ada", "bo"});
    leave_in_turn(call, {"cy"});
    call.restart("bo");
    say(call, "bo", "hello", 15s);
    is_served = call.chats("bo").size() == 2;
  });
  return is_served;
}

TEST(ChatThatIsStoredAgain, KeepsItsAgeThoughItsHostsDateWasBehind) {
  EXPECT_TRUE(is_served_after_a_newcomers_reopening(true, 0h));
  EXPECT_TRUE(is_served_after_a_newcomers_reopening(false, 0h));
  EXPECT_FALSE(is_served_after_a_newcomers_reopening(true, 25h));
}

TEST(ChatThatIsStoredAgain, KeepsItsAgeThoughTheServerHadNoLimitWhenItWasWritten) {
  EXPECT_FALSE(is_served_after_a_newcomers_reopening(false, 25h));
}

TEST(ACallOfOverSixty, IsReopenedWithAllOfThemListed) {
  Story call(with_a_lone_server());
  call.join("ada");
  for (int guest = 0; guest < 62; ++guest) call.arrive("guest" + std::to_string(guest));
  ASSERT_TRUE(call.settle());
  suffer(call, Loss::kLogs);
  say(call, "ada", "we go on", 15s);
}

TEST(ReopeningThreeServers, AMeetingGoesOnOnceTheSurvivorIsRestored) {
  Story call({.video_kbps = 0, .council = CouncilPolicy::kServers});
  call.join_all({"ada", "bo", "cy"});
  say(call, "bo", "before");
  for (const size_t server : {1, 2}) call.set_server_up(server, false, DiskFate::kEmpty);
  call.set_server_up(0, false);
  call.run_for(8s);
  call.keeper_config().restore = true;
  call.set_server_up(0, true);
  call.run_for(3s);
  call.set_server_up(1, true);
  say(call, "bo", "after", 20s);
}

TEST(ReopeningThreeServers, AMeetingGoesOnAfterASlowRestoreOnlyIfTheMachinesHaveKeptWatch) {
  for (const bool reboots : {false, true}) {
    Story call({.video_kbps = 0, .council = CouncilPolicy::kServers});
    call.join_all({"ada", "bo", "cy"});
    for (const size_t server : {1, 2}) call.set_server_up(server, false, DiskFate::kEmpty);
    call.set_server_up(0, false);
    call.run_for(20s);
    if (reboots) *call.keeper_config().memory = {};
    call.keeper_config().restore = true;
    for (const size_t server : {0, 1}) call.set_server_up(server, true);
    EXPECT_EQ(call.await(call.chat("bo", "after"), 15s), reboots ? Answer::kNone : Answer::kAcked);
  }
}

TEST(ReopeningThreeServers, NobodyWasCutOffBecauseTheSecondCameLate) {
  for (const size_t first : {0, 1}) {
    Story call({.video_kbps = 0, .council = CouncilPolicy::kServers});
    call.join_all({"ada", "bo", "cy"});
    for (const size_t server : {1, 2}) call.set_server_up(server, false, DiskFate::kEmpty);
    call.set_server_up(0, false);
    call.run_for(5s);
    call.keeper_config().restore = true;
    call.set_server_up(first, true);
    call.run_for(2min);
    call.set_server_up(1 - first, true);
    say(call, "bo", "after", 20s);
  }
}

class ACouncilOfMembers : public testing::TestWithParam<Loss> {
 protected:
  Story call{with_a_lone_server(CouncilPolicy::kMembers)};
};

TEST_P(ACouncilOfMembers, RefillsTheServerWithWhatAnyonePresentHolds) {
  call.join_all({"ada", "bo"});
  leave_in_turn(call, {"bo"});
  call.run_for(12s);
  say(call, "ada", "carried");
  leave_in_turn(call, {"ada"});
  call.join("cy");
  call.restart("ada");
  say(call, "ada", "second meeting");
  EXPECT_EQ(call.await(call.order("ada", RequestKind::kPromote, "cy")), Answer::kAcked);
  call.join("di");
  call.run_for(3s);
  ASSERT_EQ(call.voters().size(), 3);
  suffer(call, GetParam());
  call.run_for(15s);
  leave_in_turn(call, {"ada", "di", "cy"});
  call.restart("bo");
  say(call, "bo", "hello", 15s);
  EXPECT_THAT(call.chats("bo"), ElementsAre("carried", "second meeting", "hello"));
  EXPECT_THAT(call.chats("cy"), ElementsAre("second meeting"));
}

TEST_P(ACouncilOfMembers, RevivesNoMeetingThatLapsedBeforeTheLoss) {
  const Names all{"ada", "bo", "cy"};
  call.join_all(all);
  say(call, "ada", "secret");
  call.run_for(3s);
  for (const std::string& name : all) call.kill(name);
  call.run_for(50s);
  suffer(call, GetParam());
  for (const std::string& name : all) call.restart(name);
  say(call, "ada", "hello", 20s);
  call.join("stranger");
  ASSERT_TRUE(call.settle());
  EXPECT_THAT(call.chats("stranger"), ElementsAre("hello"));
}

bool is_muted(const Story& call, const std::string& name) {
  return std::ranges::any_of(call.stats("ada").members, [&](const MemberSummary& member) {
    return member.name == name && member.muted;
  });
}

TEST_P(ACouncilOfMembers, LiftsNoMuteIfAllCrashAsTheServerLosesTheCall) {
  const Names all{"ada", "bo", "cy"};
  call.join_all(all);
  call.run_for(50s);
  ASSERT_EQ(call.await(call.order("ada", RequestKind::kMute, "cy")), Answer::kAcked);
  call.run_for(35s);
  for (const std::string& name : all) call.kill(name);
  call.run_for(28s);
  suffer(call, GetParam());
  for (const std::string& name : all) call.restart(name);
  say(call, "ada", "after", 20s);
  ASSERT_TRUE(call.settle());
  EXPECT_TRUE(is_muted(call, "cy"));
}

INSTANTIATE_TEST_SUITE_P(Losses, ACouncilOfMembers, testing::Values(Loss::kLogs, Loss::kRestored));

TEST(AReopeningAfterACrashOfAll, LiftsNoMuteAndGivesALatecomerNoChatFromBeforeAnUntimedBreak) {
  for (const Loss loss : {Loss::kLogs, Loss::kLogsAndKey, Loss::kRestored}) {
    for (const auto& [lull, gap] : {std::pair(3s, 0s), std::pair(35s, 0s), std::pair(3s, 31s)}) {
      Story call(with_a_lone_server());
      call.join_all({"ada", "bo"});
      call.run_for(50s);
      say(call, "ada", "before");
      ASSERT_EQ(call.await(call.order("ada", RequestKind::kMute, "bo")), Answer::kAcked);
      call.run_for(lull);
      for (const char* name : {"ada", "bo"}) call.kill(name);
      suffer(call, loss);
      call.run_for(gap);
      for (const char* name : {"ada", "bo"}) call.restart(name);
      reopen_when_told(call, "ada");
      say(call, "ada", "after");
      call.join("latecomer");
      EXPECT_TRUE(call.settle());
      EXPECT_THAT(call.chats("latecomer"), ElementsAre("after"));
      EXPECT_TRUE(is_muted(call, "bo"));
    }
  }
}

TEST(AReopeningAfterAllHaveLeft, RevivesNoMeetingWhoseLastLeaveIsLost) {
  Story call(with_a_lone_server());
  call.join_all({"ada", "bo"});
  say(call, "ada", "secret");
  leave_in_turn(call, {"ada", "bo"});
  suffer(call, Loss::kLogs);
  call.restart("ada");
  reopen_without(call, "ada", {"bo"});
  call.join("stranger");
  EXPECT_THAT(call.chats("stranger"), ElementsAre());
}

// Only the host of three servers writes a line to its disk before they have it.
TEST(AnUnconfirmedLine, ComesUnderTheHistoryThatConfirmedIt) {
  play_unchecked({.video_kbps = 0, .council = CouncilPolicy::kServers}, [](Story& call) {
    call.join_all({"ada", "bo", "cy"});
    say(call, "ada", "confirmed");
    call.run_for(3s);
    call.kill("cy");
    call.partition({"ada"});
    call.chat("ada", "can you hear me?");
    call.run_for(100ms);
    call.kill("ada");
    say(call, "bo", "carried");
    call.kill("bo");
    call.heal();
    for (const size_t server : {0, 1, 2}) call.set_server_up(server, false, DiskFate::kEmpty);
    call.set_rendezvous_up(true);
    call.restart("ada");
    reopen_without(call, "ada", {"bo", "cy"});
    call.restart("cy");
    EXPECT_TRUE(call.settle());
    for (const char* name : {"ada", "cy"}) {
      std::map<std::string, uint64_t> history_of;
      uint64_t history = 0;
      for (const Event& event : call.diary(name).events) {
        if (const auto* began = std::get_if<HistoryBegan>(&event)) history = began->id;
        if (const auto* applied = std::get_if<Applied>(&event)) history_of[applied->text] = history;
      }
      EXPECT_EQ(history_of["confirmed"], 0) << name;
      EXPECT_NE(history_of["can you hear me?"], 0) << name;
    }
  });
}

TEST(AServersNewKey, IsFollowedUnderACouncilOfMembers) {
  Story call(with_a_lone_server(CouncilPolicy::kMembers));
  call.join_all({"ada", "bo", "cy", "di"});
  call.run_for(3s);
  suffer(call, Loss::kLogsAndKey);
  call.run_for(6s);
  say(call, "ada", "see you next week");
  leave_in_turn(call, {"bo", "cy", "di", "ada"});
  call.restart("ada");
  call.run_for(10s);
  reopen_without(call, "ada", {"bo", "cy", "di"});
  for (const char* name : {"bo", "cy", "di"}) {
    call.restart(name);
    say(call, name, "hello", 20s);
  }
}

TEST(AServersNewKey, IsFollowedByAMemberWhoMissedADeletedLine) {
  Story call(with_a_lone_server());
  call.join_all({"ada", "bo"});
  leave_in_turn(call, {"bo"});
  say(call, "ada", "secret");
  EXPECT_EQ(call.await(call.submit("ada", {.kind = RequestKind::kDeleteChat})), Answer::kAcked);
  call.kill("ada");
  suffer(call, Loss::kLogsAndKey);
  call.restart("ada");
  reopen_without(call, "ada", {"bo"});
  call.restart("bo");
  say(call, "bo", "hello", 20s);
}

}  // namespace
}  // namespace lanternhall::story
