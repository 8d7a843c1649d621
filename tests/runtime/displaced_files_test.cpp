#include "runtime/fixtures.h"
#include "runtime/state/state_folder.h"
#include "runtime/state/switch_file.h"

namespace lanternhall {
namespace {

namespace fs = std::filesystem;

class WorkingFolder {
 public:
  explicit WorkingFolder(const fs::path& folder) {
    fs::create_directories(folder);
    fs::current_path(folder);
  }
  WorkingFolder(const WorkingFolder&) = delete;
  ~WorkingFolder() { fs::current_path(before_); }

 private:
  fs::path before_ = fs::current_path();
};

// As a sync program does.
void write_anew(const fs::path& file) {
  const fs::path draft = file.native() + ".sync";
  fs::copy_file(file, draft);
  fs::rename(draft, file);
}

class Displaced : public testing::Test {
 protected:
  Displaced() { write(3); }

  void write(size_t count = 1) {
    for (const size_t end = written + count; written < end; ++written) {
      running->apply({{{.keep = written, .append = {Bytes{1, 2, 3}}}}});
    }
  }
  void expect_no_more_writes() {
    EXPECT_THAT([&] { write(); }, fails_with("moved or replaced"));
    EXPECT_THAT([&] { running->set_profile(Bytes{1}); }, fails_with("moved or replaced"));
  }
  size_t records_after_closing(const fs::path& folder) {
    running.reset();
    return StateFolder(folder).load().records.size();
  }

  ScratchFolder scratch;
  fs::path path = scratch / "state";
  std::optional<StateFolder> running{path};
  size_t written = 0;
};

TEST_F(Displaced, APathThatLooksLikeAUrlReachesNoOtherFolder) {
  const WorkingFolder working(scratch / "elsewhere");
  for (const std::string& given : {"file://" + path.native(), "file:" + path.native(),
                                   std::string("file:x?mode=memory&"), std::string(":memory:")}) {
    StateFolder(given).set_profile(Bytes{7});
    EXPECT_EQ(StateFolder(fs::absolute(given)).profile(), Bytes{7}) << given;
  }
  write();
  fs::copy(path, scratch / "after a crash");
  EXPECT_EQ(StateFolder(scratch / "after a crash").load().records.size(), 4);
}

TEST_F(Displaced, ARelativePathOutlastsAChangeOfWorkingFolder) {
  const WorkingFolder working(scratch / "");
  running.reset();
  running.emplace("state");
  fs::current_path("/");
  write();
  EXPECT_EQ(records_after_closing(fs::path(running->path())), 4);
}

TEST_F(Displaced, FilesThatWereWrittenAnewKeepAllThatWasSaved) {
  for (const auto& names : std::vector<std::vector<const char*>>{
           {"state.db"}, {"state.db-wal"}, {"state.db", "state.db-wal"}}) {
    for (const char* name : names) write_anew(path / name);
    expect_no_more_writes();
    EXPECT_EQ(records_after_closing(path), written);
    running.emplace(path);
    write();
  }
}

TEST_F(Displaced, ADeletedJournalLosesNothingIfThePeerEndsInGoodOrder) {
  fs::remove(path / "state.db-wal");
  expect_no_more_writes();
  EXPECT_EQ(records_after_closing(path), 3);
}

TEST_F(Displaced, ADeletedFolderTakesNoWrites) {
  fs::remove_all(path);
  expect_no_more_writes();
}

TEST_F(Displaced, AFolderThatIsMovedBackTakesWritesAgain) {
  fs::rename(path, scratch / "moved");
  expect_no_more_writes();
  fs::rename(scratch / "moved", path);
  write();
  EXPECT_EQ(records_after_closing(path), 4);
}

TEST_F(Displaced, ACopyInPlaceOfTheFolderIsLeftWhole) {
  fs::rename(path, scratch / "moved");
  fs::copy(scratch / "moved", path);
  expect_no_more_writes();
  EXPECT_EQ(records_after_closing(path), 3);
  EXPECT_EQ(records_after_closing(scratch / "moved"), 3);
}

// The second time the journal is being used again, so the copy's files are as long as the real
// ones.
TEST_F(Displaced, ABackupThatIsCopiedOverTheOpenFilesIsNoticed) {
  for (const size_t before : {1, 200}) {
    write(before);
    const auto overwriting = fs::copy_options::overwrite_existing | fs::copy_options::recursive;
    fs::copy(path, scratch / "backup", overwriting);
    write();
    fs::copy(scratch / "backup", path, overwriting);
    expect_no_more_writes();
    EXPECT_EQ(records_after_closing(path), --written);
    running.emplace(path);
  }
}

TEST_F(Displaced, ABackupThatChangesNoByteIsNoTrouble) {
  for (int round = 0; round < 200; ++round) {
    for (const fs::path& file : {path / "state.db", path / "state.db-wal"}) {
      fs::last_write_time(file, fs::file_time_type::clock::now() - round * 1h);
      fs::create_hard_link(file, scratch / "snapshot");
      fs::remove(scratch / "snapshot");
    }
    write();
  }
  EXPECT_EQ(records_after_closing(path), 203);
}

TEST_F(Displaced, ASwitchReachesTheFileThatHasTheName) {
  const SwitchFile file(path, {});
  write_anew(path / "switches");
  file.write({false, true});
  EXPECT_EQ(SwitchFile::read(path), (Switches{false, true}));
  fs::remove(path / "switches");
  file.write({true, false});
  EXPECT_EQ(SwitchFile::read(path), (Switches{true, false}));
  fs::rename(path, scratch / "moved");
  EXPECT_THAT([&] { file.write({false, false}); }, fails_with("cannot write"));
  EXPECT_EQ(SwitchFile::read(scratch / "moved"), (Switches{false, false}));
}

}  // namespace
}  // namespace lanternhall
