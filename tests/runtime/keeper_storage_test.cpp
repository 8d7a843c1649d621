#include <fstream>
#include <future>

#include "runtime/fixtures.h"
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

}  // namespace
}  // namespace lanternhall::keeper
