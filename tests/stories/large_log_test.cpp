#include "stories/kept_calls.h"

// Many writers, many newcomers and many missed events.
namespace lanternhall::story {
namespace {

class LargeLog : public testing::Test {
 protected:
  // Its guests have the same link, so that none of them takes its role.
  void start(double up_kbps) {
    person.link = {.name = "home", .up_kbps = up_kbps, .down_kbps = 1e5, .delay_ms = 5};
    call.join("ada", person);
  }

  void arrive_together(size_t count) {
    while (guests.size() < count)
      call.arrive(guests.emplace_back("guest " + std::to_string(guests.size())), person);
    for (const std::string& name : guests)
      EXPECT_TRUE(call.run_until([&] { return call.state(name) == PeerState::kConnected; }));
  }

  void each_says(int count, size_t bytes) {
    std::vector<Ticket> lines;
    for (const std::string& name : guests) {
      for (int line = 0; line < count; ++line)
        lines.push_back(call.chat(name, std::to_string(lines.size()) + std::string(bytes, '.')));
      call.run_for(20ms);
    }
    for (const Ticket& line : lines) ASSERT_EQ(call.await(line, 60s), Answer::kAcked);
  }

  Story call{{.video_kbps = 0}};
  Person person;
  Names guests;
};

TEST_F(LargeLog, FiveLinesFromEachOfACrowdAreSavedInSeconds) {
  start(30'000);
  arrive_together(70);
  call.run_for(3s);
  const Time began = call.now();
  each_says(5, 400);
  EXPECT_LT(call.now() - began, 7s);
}

TEST_F(LargeLog, NobodySaysDisconnectedWhileALineOnlyWaitsForItsShare) {
  start(2'000);
  arrive_together(20);
  call.run_for(3s);
  each_says(3, 850);
  for (const std::string& name : guests) {
    for (const StateChanged& change : call.diary(name).all<StateChanged>())
      EXPECT_NE(change.state, PeerState::kDisconnected) << name << ": " << change.why;
  }
}

TEST_F(LargeLog, ACrowdOfNewcomersPassesTheLogAmongItself) {
  start(4'000);
  for (int line = 0; line < 54; ++line) say(call, "ada", std::string(830, '.'));
  const Time began = call.now();
  const Rule& parts = call.watch(control::MessageType::kSnapshotPart);
  const Rule& hosts_parts = call.watch(control::MessageType::kSnapshotPart).from("ada");
  arrive_together(40);
  EXPECT_LT(hosts_parts.hits(), parts.hits() / 2);
  EXPECT_LT(call.now() - began, 4s);
}

TEST_F(LargeLog, AMemberGetsTheThousandsThatItMissedThoughTheirHoldersHaveLeft) {
  call.join_all({"ada", "bo", "cy"});
  call.leave("cy");
  for (int line = 1; line <= 21'000; ++line) {
    const Ticket ticket = call.chat(line % 2 == 0 ? "bo" : "ada", std::to_string(line));
    if (line % 1000 == 0) call.await(ticket);
  }
  call.join("di");
  for (const char* name : {"ada", "bo"}) call.leave(name);
  call.run_for(3s);
  call.restart("cy");
  EXPECT_TRUE(call.run_until([&] { return call.state("cy") == PeerState::kConnected; }, 20s));
  EXPECT_EQ(call.chats("cy").size(), 21'000U);
}

TEST(LongPaste, AMembersFourHundredLongLinesAreSavedWithinTwentySeconds) {
  for (const Setting& setting : {seated_members(), kept_by_servers()}) {
    Story call(setting);
    call.join_all({"ada", "bo", "cy"});
    for (const char* name : {"ada", "bo"}) {
      for (int line = 1; line <= 400; ++line)
        call.chat(name, std::to_string(line) + std::string(800, '.'));
      say(call, name, "mark", 20s);
    }
  }
}

}  // namespace
}  // namespace lanternhall::story
