#include <fstream>
#include <future>
#include <latch>

#include "runtime/fixtures.h"
#include "runtime/keeper/backup.h"
#include "runtime/keeper/sqlite_storage.h"

namespace lanternhall::keeper {
namespace {

TEST(KeepersFiles, HoldNoErasedTextWhileTheServerRuns) {
  const ScratchFolder scratch;
  SqliteWriter writer(scratch / "db", [](const std::string& failure) { FAIL() << failure; });
  const auto write = [&](const Batch& batch) {
    const auto done = std::make_shared<std::promise<void>>();
    writer.write(3, std::make_shared<Batch>(batch), [done](const auto&) { done->set_value(); });
    done->get_future().wait();
  };
  const std::string text = "a line that a moderator will delete";
  const auto holds_text = [&] {
    std::stringstream both;
    both << std::ifstream(scratch / "db").rdbuf() << std::ifstream(scratch / "db-wal").rdbuf();
    return both.str().find(text) != std::string::npos;
  };
  write({.rows = {Bytes(text.begin(), text.end())}});
  write({.after = 1, .rewritten = {{1, Bytes(4)}}});
  ASSERT_TRUE(holds_text());
  writer.purge_erased();
  write({.after = 1});
  EXPECT_FALSE(holds_text());
}

TEST(KeepersBackup, IsOfOneMomentAndHoldsUpNoCommit) {
  const ScratchFolder scratch;
  SqliteWriter writer(scratch / "db", [](const std::string& failure) { FAIL() << failure; });
  const auto commits_soon = [&](const Batch& batch) {
    const auto done = std::make_shared<std::promise<void>>();
    writer.write(0, std::make_shared<Batch>(batch), [done](const auto&) { done->set_value(); });
    // A purge that waited for the read would take ten seconds to give up.
    return done->get_future().wait_for(8s) == std::future_status::ready;
  };
  ASSERT_TRUE(commits_soon({.rows = {Bytes{1}}}));
  std::vector<Bytes> rows;
  const SqliteWriter::LongRead reading(writer);
  read_backup(writer.file(), {}, [&](const BackupPart& part) {
    if (part.kind == BackupPart::Kind::kRow) rows.emplace_back(part.body.begin(), part.body.end());
    if (part.kind != BackupPart::Kind::kStart) return;
    EXPECT_TRUE(commits_soon({.after = 1, .rows = {Bytes{2}}, .rewritten = {{1, Bytes{3}}}}));
    writer.purge_erased();
    EXPECT_TRUE(commits_soon({.after = 2}));
  });
  EXPECT_EQ(rows, std::vector<Bytes>(1, Bytes{1}));
}

// Of several shards, so that rows are put between others.
class ManyRows : public ::testing::Test {
 protected:
  static constexpr size_t kShardsUsed = 4;
  static constexpr RowId kRows = 3000;

  ManyRows() {
    for (RowId row = 0; row < kRows; row += 100) {
      Batch batch{.after = row};
      for (size_t n = 0; n < 100; ++n) batch.rows.emplace_back(150 + (row + n) * 37 % 400, '#');
      write_to_each_shard(batch);
    }
    purge();
    full_size = std::filesystem::file_size(scratch / "db");
    Batch erasure{.after = kRows};
    for (RowId row = kRows; row > 0; --row) erasure.rewritten.emplace_back(row, Bytes(100, '.'));
    write_to_each_shard(erasure);
    purge();
  }

  void write_to_each_shard(const Batch& batch) {
    const auto left = std::make_shared<std::latch>(kShardsUsed);
    for (size_t shard = 0; shard < kShardsUsed; ++shard)
      writer.write(shard, std::make_shared<Batch>(batch),
                   [left](const auto&) { left->count_down(); });
    left->wait();
  }
  void purge() {
    writer.purge_erased();
    write_to_each_shard({.after = kRows});
  }

  const ScratchFolder scratch;
  SqliteWriter writer{scratch / "db", [](const std::string& failure) { FAIL() << failure; }};
  uintmax_t full_size = 0;
};

TEST_F(ManyRows, LeaveNoPieceOnceErased) {
  std::stringstream file;
  file << std::ifstream(scratch / "db").rdbuf();
  EXPECT_EQ(file.str().find("########"), std::string::npos);
}

TEST_F(ManyRows, GiveTheirRoomBackOnceErased) {
  purge();
  EXPECT_LT(std::filesystem::file_size(scratch / "db"), full_size * 2 / 3);
}

}  // namespace
}  // namespace lanternhall::keeper
