#include <sqlite3.h>
#include <sys/resource.h>
#include <sys/socket.h>
#include <sys/wait.h>

#include <csignal>
#include <fstream>

#include "runtime/fixtures.h"
#include "runtime/state/identity.h"
#include "runtime/state/store.h"

namespace lanternhall {
namespace {

namespace fs = std::filesystem;
using testing::ElementsAre;

Bytes bytes(std::string_view text) { return {text.begin(), text.end()}; }

std::string content_of(const fs::path& file) {
  return (std::ostringstream() << std::ifstream(file).rdbuf()).str();
}

bool is_private(const fs::path& path) {
  return (fs::status(path).permissions() & ~fs::perms::owner_all) == fs::perms::none;
}

// No file of this process may grow past the limit while this lives.
class FullDisk {
 public:
  explicit FullDisk(rlim_t limit) {
    std::signal(SIGXFSZ, SIG_IGN);
    getrlimit(RLIMIT_FSIZE, &before_);
    const rlimit lowered{limit, before_.rlim_max};
    setrlimit(RLIMIT_FSIZE, &lowered);
  }
  ~FullDisk() { setrlimit(RLIMIT_FSIZE, &before_); }

 private:
  rlimit before_{};
};

// Another process that opens the file as releases up to 0.3 did, under SQLite's own locks.
class EarlierRelease {
 public:
  explicit EarlierRelease(const fs::path& file) {
    std::array<int, 2> ends{};
    checked(socketpair(AF_UNIX, SOCK_STREAM, 0, ends.data()), "socketpair");
    line_ = Descriptor(ends[0]);
    const Descriptor theirs(ends[1]);
    process_ = checked(fork(), "fork");
    if (process_ != 0) return;
    line_ = Descriptor();
    sqlite3* connection = nullptr;
    for (char result = 0; read(theirs.get(), &result, 1) == 1;) {
      sqlite3_open(file.c_str(), &connection);
      result = static_cast<char>(sqlite3_exec(
          connection, "PRAGMA locking_mode = EXCLUSIVE; BEGIN EXCLUSIVE; COMMIT", {}, {}, {}));
      std::ignore = write(theirs.get(), &result, 1);
    }
    _exit(0);
  }
  ~EarlierRelease() {
    line_ = Descriptor();
    waitpid(process_, nullptr, 0);
  }

  int open() const {
    char result = -1;
    checked(write(line_.get(), &result, 1), "write");
    checked(read(line_.get(), &result, 1), "read");
    return result;
  }

 private:
  Descriptor line_;
  pid_t process_ = 0;
};

class State : public testing::Test {
 protected:
  void write_sample() const {
    StateFolder(path).apply({{{.header = bytes("vote"), .append = {bytes("one"), bytes("two")}}}});
  }
  void load() const { StateFolder(path).load(); }

  ScratchFolder scratch;
  fs::path path = scratch / "deep/state";
  fs::path file = path / "state.db";
};

TEST_F(State, ComesBackAsItWasLastWritten) {
  write_sample();
  StateFolder(path).apply({{{.keep = 1, .append = {bytes(""), bytes("three")}}}});
  const StoredState stored = StateFolder(path).load();
  EXPECT_EQ(stored.header, bytes("vote"));
  EXPECT_THAT(stored.records, ElementsAre(bytes("one"), bytes(""), bytes("three")));
}

TEST_F(State, AWriteThatWouldLeaveAHoleChangesNothing) {
  write_sample();
  StateFolder folder(path);
  const std::array<DiskWrite, 2> writes{{{.header = bytes("other"), .keep = 0}, {.keep = 5}}};
  EXPECT_THAT([&] { folder.apply(writes); }, fails_with("an earlier write failed"));
  EXPECT_EQ(folder.load().header, bytes("vote"));
  EXPECT_EQ(folder.load().records.size(), 2);
}

TEST_F(State, LoadsOnlyWhatFollowsItsSnapshotAndReadsTheRestOnDemand) {
  StateFolder folder(path);
  StoredState in_memory;
  const std::vector<DiskWrite> writes{
      {.snapshot = StoredSnapshot{4, bytes("first four")}, .skip = 4},
      {.keep = 4, .append = {bytes("five"), bytes("six")}},
      {.snapshot = StoredSnapshot{5, bytes("first five")},
       .keep = 6,
       .older = {2, {bytes("three"), bytes("four")}}}};
  folder.apply(writes);
  for (const DiskWrite& write : writes) EXPECT_TRUE(in_memory.apply(write));

  const StoredState loaded = folder.load();
  EXPECT_EQ(loaded.snapshot, in_memory.snapshot);
  EXPECT_EQ(std::tuple(loaded.missing, in_memory.missing, loaded.left_out), std::tuple(2, 2, 5));
  EXPECT_THAT(loaded.records, ElementsAre(bytes("six")));
  EXPECT_THAT(folder.read({2, 6}).blobs, ElementsAre(bytes("three"), bytes("four")));
  for (size_t after = 0; after < 8; ++after) {
    EXPECT_EQ(folder.read({after, 10}).blobs, in_memory.read({after, 10}).blobs) << after;
  }
}

TEST_F(State, IsForItsOwnerAloneEvenAfterACarelessCopy) {
  StateFolder original(path);
  original.set_profile(bytes("secret"));
  EXPECT_TRUE(is_private(path));
  fs::copy(path, scratch / "copy");
  for (const auto& entry : fs::directory_iterator(scratch / "copy")) {
    fs::permissions(entry, fs::perms::all);
  }
  StateFolder copy(scratch / "copy");
  EXPECT_EQ(copy.profile(), bytes("secret"));
  for (const fs::path& folder : {path, scratch / "copy"}) {
    for (const auto& entry : fs::directory_iterator(folder))
      EXPECT_TRUE(is_private(entry)) << entry;
  }
}

TEST_F(State, HasOneUserAtATime) {
  const StateFolder first(path);
  EXPECT_THAT([&] { load(); }, fails_with("in use by another process"));
}

TEST_F(State, StaysLockedWhenItsOwnProcessMakesABackup) {
  const EarlierRelease other(file);
  const StateFolder first(path);
  fs::copy(path, scratch / "backup");
  EXPECT_EQ(other.open(), SQLITE_BUSY);
  EXPECT_THAT([&] { load(); }, fails_with("in use by another process"));
}

TEST_F(State, IsNotTakenFromAnEarlierReleaseThatRuns) {
  write_sample();
  const EarlierRelease other(file);
  ASSERT_EQ(other.open(), SQLITE_OK);
  EXPECT_THAT([&] { load(); }, fails_with("in use by another process"));
}

TEST_F(State, IsFreeOnceClosedAlthoughAChildHasItsDescriptors) {
  std::optional<StateFolder> first(path);
  const EarlierRelease child(file);
  first.reset();
  EXPECT_NO_THROW(load());
}

TEST_F(State, StaysLockedWhenAForkedChildDestroysItsCopyOfTheLock) {
  write_sample();
  std::optional<FileLock> lock(file);
  const pid_t child = fork();
  if (child == 0) {
    lock.reset();
    _exit(0);
  }
  ASSERT_EQ(waitpid(child, nullptr, 0), child);
  EXPECT_THAT([&] { load(); }, fails_with("in use by another process"));
}

TEST_F(State, OneChangedByteInARecordIsFound) {
  write_sample();
  std::string content = content_of(file);
  content[content.rfind("two")] = 'T';
  std::ofstream(file) << content;
  EXPECT_THAT([&] { load(); }, fails_with("damaged (entry 1 fails its checksum)"));
}

TEST_F(State, AFileThatWasCutShortOrOverwrittenIsFound) {
  write_sample();
  fs::resize_file(file, fs::file_size(file) / 2);
  EXPECT_THAT([&] { load(); }, fails_with("damaged"));
  std::ofstream(file) << std::string(4096, 'x');
  EXPECT_THAT([&] { load(); }, fails_with("damaged"));
}

TEST_F(State, AfterACrashTheLossOfEitherFileIsFound) {
  StateFolder running(scratch / "running");
  running.set_profile(bytes("only in the journal"));
  for (const char* name : {"state.db", "state.db-wal"}) {
    fs::remove_all(path);
    fs::create_directories(path);
    fs::copy(running.path(), path);
    std::ofstream(path / name) << std::string(path / name == file ? 0 : 4096, 'x');
    EXPECT_THAT([&] { load(); }, fails_with("damaged"));
  }
}

TEST_F(State, ANewerFormatIsRefusedByNumber) {
  write_sample();
  Database(file).execute("PRAGMA user_version = 8");
  EXPECT_THAT([&] { load(); }, fails_with("version 8, and this program reads version 7"));
}

// As at a restart after a crash.
TEST(StateFolder, NeedsNoRoomToChangeNothing) {
  const ScratchFolder scratch;
  StateFolder folder(scratch / "state");
  const Bytes profile{1, 2, 3};
  folder.set_profile(profile);

  const FullDisk full(0);
  EXPECT_NO_THROW(folder.set_profile(profile));
  EXPECT_NO_THROW(folder.apply({{DiskWrite{}}}));
  EXPECT_THROW(folder.set_profile(Bytes{4}), std::runtime_error);
}

TEST_F(State, AFullDiskFailsOnlyTheWritesThatDoNotFit) {
  EventLoop loop;
  Workers workers(1);
  std::vector<std::pair<WriteId, bool>> durable;
  {
    Store store(loop, workers, StateFolder(path), [&](WriteId id, const std::string& failure) {
      durable.emplace_back(id, failure.empty());
    });
    const FullDisk full(100'000);
    store.write({.id = 1, .append = {bytes("small")}});
    store.write({.id = 2, .keep = 1, .append = {Bytes(200'000)}});
    store.write({.id = 3, .keep = 2, .append = {bytes("after the hole")}});
    store.write({.id = 4, .keep = 1, .append = {bytes("again")}});
    run_until(loop, [&] { return durable.size() == 4; });
  }
  using testing::Pair;
  EXPECT_THAT(durable, ElementsAre(Pair(1, true), Pair(2, false), Pair(3, false), Pair(4, true)));
  EXPECT_THAT(StateFolder(path).load().records, ElementsAre(bytes("small"), bytes("again")));
}

TEST_F(State, AnIdentityIsMadeOnceAndSurvivesAnEditor) {
  const fs::path key = path / "key";
  const Secret made = load_identity(key);
  EXPECT_TRUE(is_private(key));
  EXPECT_NE(load_identity(path / "other"), made);

  std::string line = content_of(key);
  line.pop_back();
  std::ofstream(key) << "\xef\xbb\xbf" << line << " \r\n\r\n";
  fs::permissions(key, fs::perms::all);
  EXPECT_EQ(load_identity(key), made);
  EXPECT_TRUE(is_private(key));
}

TEST_F(State, AFileThatIsNoIdentityIsNamedAndLeftAlone) {
  std::ofstream(scratch / "notes") << "my notes";
  fs::permissions(scratch / "notes", fs::perms::all);
  EXPECT_THAT([&] { load_identity(scratch / "notes"); }, fails_with("holds no identity"));
  EXPECT_EQ(content_of(scratch / "notes"), "my notes");
  EXPECT_FALSE(is_private(scratch / "notes"));
}

}  // namespace
}  // namespace lanternhall
