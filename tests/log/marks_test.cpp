#include <gtest/gtest.h>

#include "log/call.h"

// A folder that could resume with nobody to refuse it is told to be old, however it was left
// behind.
namespace lanternhall::log_test {
namespace {

bool says(Call& call, Node& node, const std::string& text, Duration within = 10s) {
  const RequestId id = node.chat(text);
  return call.run_until([&] { return node.acked(id); }, within);
}

// The founder's folder was copied while it was alone, under a release that kept no marks.
class BackupFromBeforeMarks : public testing::Test {
 protected:
  void SetUp() override {
    call.gather(1);
    backup = call[0].disk;
    call.gather(5);
    ASSERT_TRUE(says(call, call[1], "not in the backup"));
    call[0].kill();
    call[0].disk.mark.clear();
    ASSERT_TRUE(says(call, call[1], "under another host"));
  }

  void stop_everyone() {
    for (const auto& node : call.nodes()) node->kill();
  }

  void expect_backup_to_wait() {
    stop_everyone();
    call[0].restore_folder(backup);
    call[0].start();
    EXPECT_FALSE(says(call, call[0], "on the backup", 2min));
    EXPECT_TRUE(call[0].names_lost_disk());
  }

  Call call;
  StoredState backup;
};

TEST_F(BackupFromBeforeMarks, IsOldOnceItsMemberHasBeenAGuest) {
  call[0].start();
  ASSERT_TRUE(says(call, call[0], "as a guest"));
  expect_backup_to_wait();
}

TEST_F(BackupFromBeforeMarks, IsOldOnceItsMemberHasJoinedWithAnEmptyFolder) {
  call[0].disk = {};
  call[0].start();
  ASSERT_TRUE(says(call, call[0], "as a guest"));
  call.run_for(3s);
  expect_backup_to_wait();
}

TEST_F(BackupFromBeforeMarks, IsOldOnceTheNewerFolderHasMerelyBeenOpened) {
  stop_everyone();
  call[0].start();
  call.run_for(1s);
  expect_backup_to_wait();
}

// Stops everyone, and leaves their folders as a release without marks would have.
void stop_as_an_earlier_release(Call& call) {
  call.run_for(3s);
  for (const auto& node : call.nodes()) {
    const bool hosted = node->hosts();
    node->kill();
    const control::Excerpt lineage = node->stored().lineage().excerpt(0);
    Bytes& header = node->disk.header;
    uint64_t version = 0;
    Term term = 0;
    MemberId voted_for = kNobody;
    uint64_t unshared_from = 0;
    Reader in(header);
    Decoder{in}(version, term, voted_for, unshared_from);
    header.resize(1024);
    Writer out(header);
    Encoder{out}(uint64_t{1}, term, voted_for, unshared_from);
    Encoder{out}(hosted ? term : Term{0}, lineage.id, uint64_t{lineage.past.size()});
    for (const control::PastHistory& past : lineage.past) Encoder{out}(past);
    header.resize(out.size());
    node->disk.mark.clear();
  }
}

bool meets(Call& call, const std::string& line) {
  for (const auto& node : call.nodes()) node->start();
  const bool met = says(call, call[0], line, 1min);
  call.run_for(3s);
  for (const auto& node : call.nodes()) node->kill();
  return met;
}

// Members copy an earlier release's folders, hold two meetings with this one, and put the copies
// back. That forks the call, so `trial` plays the branch that they give up.
class GoingBack : public testing::TestWithParam<size_t> {
 protected:
  void SetUp() override {
    for (Call* branch : {&trial, &call}) {
      branch->gather(GetParam());
      ASSERT_TRUE(says(*branch, (*branch)[0], "before the copy"));
    }
    stop_as_an_earlier_release(trial);
    ASSERT_TRUE(meets(trial, "first trial"));
    ASSERT_TRUE(meets(trial, "second trial"));
  }

  void stop_beside_the_trials_marks() {
    stop_as_an_earlier_release(call);
    for (size_t at = 0; at < GetParam(); ++at) call[at].disk.mark = trial[at].disk.mark;
  }

  Call trial;
  Call call;
};

TEST_P(GoingBack, TheCopiesThemselvesAreOld) {
  stop_beside_the_trials_marks();
  EXPECT_FALSE(meets(call, "on the copies"));
}

INSTANTIATE_TEST_SUITE_P(Members, GoingBack, testing::Values(1, 2, 3));

// This release first opened an early backup. `call` plays the earlier release up to a later one.
class LaterBackup : public GoingBack {
 protected:
  bool goes_on() {
    stop_beside_the_trials_marks();
    return meets(call, "on the later backup");
  }
};

TEST_P(LaterBackup, IsOldToo) {
  ASSERT_TRUE(says(call, call[0], "after the early backup"));
  EXPECT_FALSE(goes_on());
}

INSTANTIATE_TEST_SUITE_P(Members, LaterBackup, testing::Values(1, 2, 3));

void leave_the_first_alone_and_restart_it(Call& call) {
  for (const size_t leaver : {2, 1}) {
    call[leaver].input([](ControlLog& log) { log.leave(); });
    call.run_for(5s);
  }
  call[0].start();
  ASSERT_TRUE(says(call, call[0], "alone", 1min));
}

TEST(LaterBackupOfThree, IsOldIfItsHistoryBeganBeforeTheTrial) {
  Call trial;
  Call call;
  for (Call* branch : {&trial, &call}) branch->gather(3);
  stop_as_an_earlier_release(trial);
  trial.run_for(1h);
  for (const auto& node : trial.nodes()) node->start();
  ASSERT_TRUE(says(trial, trial[0], "in the trial", 1min));
  for (Call* branch : {&trial, &call}) {
    ASSERT_NO_FATAL_FAILURE(leave_the_first_alone_and_restart_it(*branch));
  }
  stop_as_an_earlier_release(call);
  call[0].disk.mark = trial[0].disk.mark;

  call[0].start();
  EXPECT_FALSE(says(call, call[0], "on the later backup", 1min));
}

TEST(Mark, PassesTheLastFolderOfAHostOfTwoWhoHandedOver) {
  Call call;
  call.gather(2);
  const StoredState backup = call[0].disk;
  call[0].hand_over_to(call[1]);
  ASSERT_TRUE(call.run_until([&] { return call[1].hosts(); }, 5s));
  ASSERT_TRUE(says(call, call[1], "under the other"));

  call[0].restore_folder(backup);
  call[0].start();
  EXPECT_TRUE(call[0].stored().is_forgetful());
}

TEST(Mark, CostsTheVotersOfALargerCouncilNoWrite) {
  Call call;
  call.gather(3);
  ASSERT_TRUE(says(call, call[1], "first"));
  call.run_for(3s);
  std::vector<Bytes> marks;
  for (const auto& node : call.nodes()) marks.push_back(node->disk.mark);
  ASSERT_TRUE(says(call, call[1], "second"));
  call.run_for(3s);

  for (size_t at = 0; at < marks.size(); ++at) EXPECT_EQ(call[at].disk.mark, marks[at]);
}

}  // namespace
}  // namespace lanternhall::log_test
