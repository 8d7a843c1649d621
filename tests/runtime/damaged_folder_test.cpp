#include <fstream>

#include "runtime/fixtures.h"
#include "runtime/state/journal_check.h"
#include "runtime/state/state_folder.h"
#include "runtime/state/switch_file.h"

namespace lanternhall {
namespace {

namespace fs = std::filesystem;

constexpr size_t kJournalHeaderBytes = 32;
constexpr size_t kFrameHeaderBytes = 24;
constexpr size_t kPageBytes = 1024;
constexpr size_t kFrameBytes = kFrameHeaderBytes + kPageBytes;
constexpr size_t kSectorBytes = 512;

std::string content_of(const fs::path& file) {
  return (std::ostringstream() << std::ifstream(file).rdbuf()).str();
}

void flip_bit(const fs::path& file, size_t offset) {
  std::string content = content_of(file);
  content.at(offset) ^= 1;
  std::ofstream(file) << content;
}

Bytes record(size_t number) {
  const std::string text = "record " + std::to_string(number) + " ends here";
  return {text.begin(), text.end()};
}

class Damage : public testing::Test {
 protected:
  void write_records(size_t count) {
    for (const size_t end = written + count; written < end; ++written) {
      running->apply({{{.keep = written, .append = {record(written)}}}});
    }
  }
  // What a crash would leave.
  void copy_files() const {
    fs::remove_all(path);
    fs::copy(running->path(), path);
  }
  size_t records_loaded() const { return StateFolder(path).load().records.size(); }

  ScratchFolder scratch;
  std::optional<StateFolder> running{scratch / "running"};
  size_t written = 0;
  fs::path path = scratch / "copy";
  fs::path journal = path / "state.db-wal";
};

TEST_F(Damage, AnywhereInTheJournalsHeaderIsFound) {
  write_records(3);
  for (size_t offset = 0; offset < kJournalHeaderBytes; ++offset) {
    copy_files();
    flip_bit(journal, offset);
    EXPECT_THAT([&] { records_loaded(); }, fails_with("damaged")) << offset;
  }
}

TEST_F(Damage, InAnyWriteButTheLastIsFound) {
  write_records(4);
  const size_t synced = fs::file_size(running->path() / "state.db-wal");
  write_records(2);
  for (size_t frame = kJournalHeaderBytes; frame < synced; frame += kFrameBytes) {
    for (const size_t offset : {3, 7, 11, 19, 500}) {
      copy_files();
      flip_bit(journal, frame + offset);
      EXPECT_THAT([&] { records_loaded(); }, fails_with("damaged")) << frame + offset;
    }
  }
}

TEST_F(Damage, ToAnyBitOfTheSecondLastWritesFrameHeadersIsFound) {
  write_records(4);
  const fs::path original = running->path() / "state.db-wal";
  const size_t begins = fs::file_size(original);
  write_records(1);
  const size_t ends = fs::file_size(original);
  write_records(1);
  copy_files();
  const std::string intact = content_of(journal);
  for (size_t frame = begins; frame < ends; frame += kFrameBytes) {
    for (size_t bit = 0; bit < 8 * kFrameHeaderBytes; ++bit) {
      std::string content = intact;
      content[frame + bit / 8] = static_cast<char>(content[frame + bit / 8] ^ 1 << bit % 8);
      std::ofstream(journal) << content;
      EXPECT_THAT([&] { check_journal(path / "state.db"); }, fails_with("damaged")) << bit;
    }
  }
}

// A sector ends just after the word that makes the second-last write's last frame a commit.
class DamageAtASectorsEnd : public Damage {
 protected:
  void SetUp() override {
    const fs::path original = running->path() / "state.db-wal";
    do {
      write_records(1);
      ASSERT_LT(written, 200U);
      page = fs::file_size(original) - kPageBytes;
    } while ((page - kFrameHeaderBytes + 8) % kSectorBytes != 0);
    write_records(1);
    copy_files();
    intact = content_of(journal);
  }

  bool is_found(const std::string& content) const {
    std::ofstream(journal) << content;
    return !failure_of([&] { check_journal(path / "state.db"); }).empty();
  }

  size_t page = 0;
  std::string intact;
};

TEST_F(DamageAtASectorsEnd, ToOneBitOfThePageIsFound) {
  // SQLite's checksum only carries upwards, so a flip high in a word can leave just the bytes of a
  // torn write. With a commit word of one byte, that takes a chance of 1 in 256.
  size_t missed = 0;
  for (size_t bit = 0; bit < 8 * kPageBytes; ++bit) {
    std::string content = intact;
    content[page + bit / 8] = static_cast<char>(content[page + bit / 8] ^ 1 << bit % 8);
    missed += is_found(content) ? 0 : 1;
  }
  EXPECT_LE(missed, 8 * kPageBytes / 256);
}

// Only the first page, which the next write holds again, tells this from a power cut.
TEST_F(DamageAtASectorsEnd, ToAWholeSectorOfThePageIsFound) {
  const size_t sector = (page / kSectorBytes + 1) * kSectorBytes;
  const bool found = is_found(intact.replace(sector, kSectorBytes, kSectorBytes, 'x'));
  EXPECT_TRUE(found);
}

// As an older commit word, and a sector of the page that never reached the disk.
TEST_F(Damage, IsNotSeenWhereAPowerCutHasSparedTwoSectorsOfOneFrame) {
  const fs::path original = running->path() / "state.db-wal";
  size_t tried = 0;
  // Small writes begin with the first page, and large ones have it near their end.
  while (written < 300) {
    const size_t frames = fs::file_size(original);
    const std::string before = content_of(original);
    running->apply({{{.keep = written, .append = {Bytes(written % 7 * 4000 + 1, 1)}}}});
    ++written;
    const std::string after = content_of(original);
    for (size_t at = kJournalHeaderBytes; at + kFrameBytes <= frames; at += kFrameBytes) {
      const bool is_new = before.compare(at, kFrameHeaderBytes, after, at, kFrameHeaderBytes) != 0;
      if (!is_new || (at + 8) % kSectorBytes != 0) continue;
      std::string torn = after;
      torn[at + 7] = 1;
      torn.replace(at + 8 + kSectorBytes, kSectorBytes, before, at + 8 + kSectorBytes,
                   kSectorBytes);
      copy_files();
      std::ofstream(journal) << torn;
      EXPECT_NO_THROW(check_journal(path / "state.db")) << written << " at " << at;
      ++tried;
    }
  }
  EXPECT_GE(tried, 20U);
}

TEST_F(Damage, IsNotSeenWhateverOlderCommitWordsAPowerCutHasSpared) {
  const fs::path original = running->path() / "state.db-wal";
  write_records(1);
  size_t frame = fs::file_size(original);
  running->apply({{{.keep = written, .append = {Bytes(70'000, 1)}}}});
  while ((frame + 8) % kSectorBytes != 0) frame += kFrameBytes;
  copy_files();
  std::string content = content_of(journal).substr(0, frame + 2 * kFrameBytes);
  ASSERT_LT(content.size(), fs::file_size(journal));
  for (const int pages : {16, 32, 64, 128}) {
    for (int number = 1; number <= pages; ++number) {
      content[frame + 3] = static_cast<char>(number);
      content[frame + 7] = static_cast<char>(pages);
      std::ofstream(journal) << content;
      EXPECT_NO_THROW(check_journal(path / "state.db")) << number << " of " << pages;
    }
  }
}

TEST_F(Damage, ThatAPowerCutLeavesInTheLastWriteIsNone) {
  write_records(4);
  const size_t synced = fs::file_size(running->path() / "state.db-wal");
  running->apply({{{.keep = written, .append = {Bytes(5000, 1)}}}});
  const size_t end = fs::file_size(running->path() / "state.db-wal");
  for (size_t offset = synced + 100; offset < end; offset += kFrameBytes) {
    copy_files();
    flip_bit(journal, offset);
    EXPECT_EQ(records_loaded(), written);
  }
}

TEST_F(Damage, IsNotSeenWhereAPowerCutHasSparedOneSectorOfAJournalThatIsUsedAgain) {
  const fs::path original = running->path() / "state.db-wal";
  const auto salts = [&] { return content_of(original).substr(16, 8); };
  write_records(1);
  for (const std::string first = salts(); salts() == first;) write_records(1);
  const std::string before = content_of(original);
  running->apply({{{.keep = written, .append = {Bytes(120'000, 1)}}}});
  copy_files();
  const std::string after = content_of(journal);
  for (size_t at = kSectorBytes; at + kSectorBytes <= before.size(); at += kSectorBytes) {
    std::ofstream(journal) << std::string(after).replace(at, kSectorBytes, before, at,
                                                         kSectorBytes);
    EXPECT_NO_THROW(check_journal(path / "state.db")) << at;
  }
}

TEST_F(Damage, IsNotSeenInAJournalThatIsUsedAgainOrHoldsWritesThatWereUndone) {
  for (int round = 0; round < 40; ++round) {
    const std::array<DiskWrite, 2> undone{
        {{.keep = written, .append = {Bytes(30'000, 1)}}, {.keep = written + 5}}};
    EXPECT_THAT([&] { running->apply(undone); }, fails_with("an earlier write failed"));
    write_records(7);
    copy_files();
    EXPECT_EQ(records_loaded(), written);
  }
}

TEST_F(Damage, ToTheDatabaseNeverMakesAUsedFolderPassForANewOne) {
  write_records(1);
  running.reset();
  const fs::path file = scratch / "running/state.db";
  const std::string intact = content_of(file);
  const auto expect_found = [&] {
    EXPECT_THAT([&] { StateFolder(file.parent_path()).load(); }, fails_with("damaged"));
    std::ofstream(file) << intact;
  };
  constexpr size_t kCountOfTables = 104;
  for (const size_t offset : {kCountOfTables, intact.find("PRIMARY") + 1, intact.find("INTEGER")}) {
    flip_bit(file, offset);
    expect_found();
  }
  fs::resize_file(file, 0);
  expect_found();
}

TEST_F(Damage, UnderTheSnapshotIsCountedAndLeavesAGapToFetchAgain) {
  write_records(10);
  running->apply({{{.snapshot = StoredSnapshot{8, record(99)}, .keep = written}}});
  running.reset();
  const fs::path file = scratch / "running/state.db";
  flip_bit(file, content_of(file).find("record 4 ends"));

  StateFolder folder(scratch / "running");
  EXPECT_EQ(folder.load().missing, 5);
  EXPECT_EQ(folder.damaged_records(), 1);
  EXPECT_EQ(folder.read({0, 1000}).blobs.size(), 4);
  EXPECT_THAT([&] { folder.read({3, 1000}); }, fails_with("damaged"));

  folder.apply({{{.keep = written, .older = {4, {record(4)}}}}});
  EXPECT_EQ(folder.load().missing, 0);
}

TEST_F(Damage, AGapThatAFullDiskLeftIsKnownToTheNextRun) {
  write_records(3);
  running->apply({{{.snapshot = StoredSnapshot{8, record(99)},
                    .keep = written,
                    .skip = 3,
                    .append = {record(6), record(7), record(8)}}}});
  EXPECT_EQ(running->load().missing, 6);
}

// Both devices are on in a folder that this release has closed.
class DamageBesideSwitches : public Damage {
 protected:
  void SetUp() override { const SwitchFile switches(StateFolder(folder).path(), {}); }

  bool stay_on_after_damage_from(size_t offset) const {
    std::string content = content_of(file);
    std::ofstream(file) << content.replace(offset, content.size(), content.size() - offset, 'x');
    for (int tries = 0; tries < 2; ++tries)
      EXPECT_THAT([&] { const StateFolder opened(folder); }, fails_with("damaged"));
    return SwitchFile::read(folder) == Switches{};
  }

  static constexpr size_t kHeaderBytes = 100;
  fs::path folder = path / "switched";
  fs::path file = folder / "state.db";
};

TEST_F(DamageBesideSwitches, LeavesThemOn) { EXPECT_TRUE(stay_on_after_damage_from(0)); }

TEST_F(DamageBesideSwitches, LeavesThemOnAfterACrashIfTheHeaderIsWhole) {
  std::ofstream(folder / "mappings") << "made by a run that never closed the folder";
  EXPECT_TRUE(stay_on_after_damage_from(kHeaderBytes));
}

// As in a folder of a release up to 0.3, which kept them in the database.
TEST_F(DamageBesideSwitches, SwitchesThemOffIfTheyHadNoFile) {
  fs::remove(folder / "switches");
  EXPECT_FALSE(stay_on_after_damage_from(0));
  EXPECT_EQ(SwitchFile::read(folder), kAllOff);
}

TEST_F(Damage, IsNotSeenInTheSwitchesOfAReleaseThatStoredNoScreen) {
  const fs::path file = running->path() / "switches";
  std::ofstream(file) << "microphone off\ncamera on \n";
  EXPECT_EQ(SwitchFile::read(running->path()), (Switches{false, true, true}));
  std::ofstream(file) << "microphone off\ncamera off\n";
  EXPECT_EQ(SwitchFile::read(running->path()), kAllOff);
}

TEST_F(Damage, SwitchesNothingOn) {
  const fs::path file = running->path() / "switches";
  const Switches off = kAllOff;
  SwitchFile(running->path(), {}).write(off);
  const std::string intact = content_of(file);
  for (size_t offset = 0; offset < intact.size(); ++offset) {
    flip_bit(file, offset);
    EXPECT_EQ(SwitchFile::read(running->path()), off);
    std::ofstream(file) << intact.substr(0, offset);
    EXPECT_EQ(SwitchFile::read(running->path()), off);
    std::ofstream(file) << intact;
  }
}

}  // namespace
}  // namespace lanternhall
