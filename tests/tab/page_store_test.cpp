#include "browser/page_store.h"

#include <gmock/gmock.h>

#include "core/base/random.h"

namespace lanternhall::browser {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

KeptMember newcomer() {
  return {.identity = {7},
          .profile = {.name = "ada", .invite = *new_invite("example.org:7100", {1}, {2})}};
}

class APageStore : public testing::Test, private Database, private PageStore::Listener {
 protected:
  APageStore() { finish(); }

  // The browser ends all its transactions that way.
  void finish(const std::string& failure = {}) {
    for (kept.run(); pending_; kept.run()) {
      if (failure.empty()) {
        if (replaces_all_) entries.clear();
        entries.push_back(*pending_);
      }
      pending_.reset();
      kept.on_stored(failure);
    }
  }
  size_t stored_bytes() const {
    size_t bytes = 0;
    for (const Bytes& entry : entries) bytes += entry.size();
    return bytes;
  }

  std::vector<Bytes> entries;
  std::vector<std::string> answers;
  PageStore kept{*this, *this, newcomer()};

 private:
  void store(ByteView entry, bool replaces_all) override {
    EXPECT_FALSE(pending_);
    pending_.emplace(entry.begin(), entry.end());
    replaces_all_ = replaces_all;
  }
  void on_write_done(WriteId write, const std::string& failure) override {
    answers.push_back((failure.empty() ? "wrote " : "failed ") + std::to_string(write));
  }
  void on_read_done(Records records) override {
    answers.push_back("read " + std::to_string(records.blobs.size()));
  }
  void on_save_done(ProfilePart /*part*/, const std::string& failure) override {
    answers.emplace_back(failure.empty() ? "saved" : "not saved");
  }

  std::optional<Bytes> pending_;
  bool replaces_all_ = false;
};

TEST_F(APageStore, KeepsTheIdentityBeforeAnythingIsWritten) {
  const Result<KeptMember> read = read_entries(entries);
  ASSERT_TRUE(read) << read.why();
  EXPECT_EQ(read->identity, newcomer().identity);
  EXPECT_EQ(read->profile, newcomer().profile);
}

TEST_F(APageStore, RefillsADatabaseThatWasDroppedDuringAWrite) {
  kept.write({.id = 1, .append = {{1}, {2}}});
  kept.run();
  entries.clear();
  kept.on_lost();
  finish();
  const Result<KeptMember> read = read_entries(entries);
  ASSERT_TRUE(read) << read.why();
  EXPECT_EQ(read->state.records.size(), 2U);
}

TEST_F(APageStore, AnswersInOrderAndOnlyOnceTheBrowserHasStored) {
  kept.write({.id = 1, .append = {{1}, {2}}});
  kept.read({.bytes = 100});
  kept.save(ProfilePart::kSwitches, newcomer().profile);
  kept.run();
  EXPECT_THAT(answers, ElementsAre());
  finish();
  EXPECT_THAT(answers, ElementsAre("wrote 1", "read 2", "saved"));
}

TEST_F(APageStore, FailsWhatBuildsOnAFailedWriteAndThenGoesOn) {
  kept.write({.id = 1, .append = {{1}}});
  kept.write({.id = 2, .keep = 1, .append = {{2}}});
  finish("QuotaExceededError");
  kept.write({.id = 3, .append = {{3}}});
  finish();
  EXPECT_THAT(answers, ElementsAre("failed 1", "failed 2", "wrote 3"));
  EXPECT_THAT(read_entries(entries)->state.records, ElementsAre(Bytes{3}));
}

TEST_F(APageStore, GivesBackWhatADiskWouldHoldInBoundedRoom) {
  Random random(1);
  StoredState disk;
  for (uint8_t step = 1; step < 250; ++step) {
    DiskWrite write{
        .keep = disk.records.size() - random.below(std::min<size_t>(disk.records.size(), 2) + 1),
        .skip = random.below(10) / 9,
        .append = {Bytes(10, step), Bytes(20, step)}};
    if (random.chance(0.5)) write.header = Bytes(9000, step);
    if (random.chance(0.1)) write.snapshot = {write.keep, Bytes(100, step)};
    if (disk.missing > 0 && random.chance(0.2)) write.older = {disk.missing - 1, {Bytes(5, step)}};
    ASSERT_TRUE(disk.apply(write));
    kept.write(write);
    finish();
    const StoredState read = read_entries(entries)->state;
    ASSERT_EQ(std::tie(read.header, read.snapshot, read.missing, read.records),
              std::tie(disk.header, disk.snapshot, disk.missing, disk.records));
    ASSERT_LT(stored_bytes(), 100'000);
  }
}

TEST_F(APageStore, SaysWhenEntriesAreDamagedOrOfALaterRelease) {
  std::vector<Bytes> cut = entries;
  cut[0].pop_back();
  EXPECT_THAT(read_entries(cut).why(), HasSubstr("damaged"));
  entries[0][0] = 4;
  EXPECT_THAT(read_entries(entries).why(), HasSubstr("later release"));
}

TEST(AKeptMember, OfTheFirstFormatKeepsItsSnapshotAsAStart) {
  // The format, an identity, and a write of a snapshot of 2 with two empty places and a record.
  Bytes entry{1, 0, sizeof(Secret)};
  entry.resize(entry.size() + sizeof(Secret), 7);
  entry.insert(entry.end(), {2, 0, 1, 2, 1, 42, 0, 0, 0, 3, 0, 0, 1, 9, 0});
  Result<KeptMember> kept = read_entries(std::span(&entry, 1));
  ASSERT_TRUE(kept);
  ASSERT_TRUE(kept->state.apply({.snapshot = StoredSnapshot{3, {43}}, .keep = 3}));
  EXPECT_THAT(kept->state.records, ElementsAre(Bytes{}, Bytes{}, Bytes{9}));
  EXPECT_THAT(kept->state.starts, ElementsAre(StoredSnapshot{2, {42}}));
}

}  // namespace
}  // namespace lanternhall::browser
