#include "swarm/notes/notebook.h"

#include <gmock/gmock.h>
#include <unistd.h>

#include <fstream>

#include "swarm/call/call_record.h"

namespace lanternhall::swarm {
namespace {

using check::Violation;

// One machine that plays a call of one, and is run again after each power cut.
class APowerCut : public testing::Test {
 protected:
  static constexpr uint64_t kCall = 7;

  ~APowerCut() override { std::filesystem::remove(file); }

  void boot(const std::vector<MachineIndex>& machines = {0}) {
    const bool is_restart = record.has_value();
    notebook.emplace(file);
    record.emplace(check::CallTruth{.number = kCall, .measured_until = Time{60s}}, machines);
    record->open(*notebook, is_restart);
    note(Added{{"ada"}, MemberId{1}});
    if (is_restart) note(Lost{});
    note(Started{});
  }
  void note(Fact fact) { record->add({now += 1s, 0, std::move(fact)}); }
  void say(const std::string& text, uint64_t index) {
    note(Request{.id = index, .kind = RequestKind::kChat, .text = text});
    note(Acked{index, index});
    note(Applied{.index = index, .kind = EventKind::kChat, .from = "ada", .text = text});
  }
  void lose_power() {
    notebook->sync();
    notebook.reset();
  }
  uint64_t count(Violation kind) { return results().violations[static_cast<size_t>(kind)].count; }
  const check::Results& results() {
    if (!std::exchange(is_closed, true)) record->close(now);
    return record->results;
  }

  const std::filesystem::path file = testing::TempDir() + "notebook-" + std::to_string(getpid());
  std::optional<Notebook> notebook;
  std::optional<CallRecord> record;
  Time now;
  bool is_closed = false;
};

TEST_F(APowerCut, IsNoViolationIfTheLogGoesOnFromWhereItWas) {
  boot();
  say("before", 1);
  lose_power();
  boot();
  say("after", 2);
  EXPECT_EQ(results().violation_count(), 0);
  EXPECT_EQ(results().events_acked, 1);
  EXPECT_EQ(record->log_before_restart(), 1);
  EXPECT_EQ(record->log_after_restart(), 2);
}

TEST_F(APowerCut, ThatLosesAnAcknowledgedEventIsFoundOutEvenAfterASecondOne) {
  boot();
  say("before", 1);
  lose_power();
  boot();
  lose_power();
  boot();
  say("in its place", 1);
  EXPECT_GT(count(Violation::kAckedLost), 0);
}

TEST_F(APowerCut, DoesNotEraseAViolationThatWasFoundBeforeIt) {
  boot({0, 1});
  record->add(Violation::kStaleForward, Time{3s}, "ada forwarded an old packet");
  lose_power();
  boot({0, 1});
  ASSERT_EQ(count(Violation::kStaleForward), 1);
  EXPECT_THAT(
      results().violations[static_cast<size_t>(Violation::kStaleForward)].examples,
      testing::ElementsAre(check::Example{kCall, 3'000'000, "ada forwarded an old packet"}));
}

TEST_F(APowerCut, ThatTearsARecordLosesNeitherThoseBeforeItNorLaterOnes) {
  boot();
  say("first", 1);
  say("torn", 2);
  lose_power();
  std::fstream(file, std::ios::in | std::ios::out).seekp(-5, std::ios::end).write("\0\0\0\0\0", 5);
  boot();
  say("third", 3);
  lose_power();
  boot();
  EXPECT_EQ(results().events_acked, 3);
  EXPECT_EQ(count(Violation::kAckedLost), 0);
}

}  // namespace
}  // namespace lanternhall::swarm
