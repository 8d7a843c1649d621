#pragma once

#include "core/base/release.h"
#include "runtime/keeper/commit_mark.h"
#include "runtime/state/database.h"

// Opening a keeper's database, and judging whether it is the one that the last run left.
namespace lanternhall::keeper {

// Of a store that was finalised at that release.
int64_t format_of(Release release);

// The other facts are the shards' metas.
inline constexpr int64_t kOwnerFact = -1;
inline constexpr int64_t kFileFact = -2;
inline constexpr int64_t kCommitsFact = -3;
inline constexpr int64_t kReleaseFact = -4;

// The key of a row in the table `journal` begins with its shard.
inline constexpr int kRowBits = 48;
constexpr int64_t key_of_row(uint64_t shard, uint64_t row) {
  return static_cast<int64_t>(shard << kRowBits | row);
}
constexpr uint64_t row_of_key(uint64_t key) { return key % (uint64_t{1} << kRowBits); }

// Creates it if it is missing. Throws std::runtime_error, naming the cause. Of one that
// `is_restored`, it takes whatever is whole.
Database open_store(const std::filesystem::path& file, bool is_restored);

// For a new, empty database.
void create_tables(Database& store, int64_t format);
// Gives its format. Throws std::runtime_error unless it is a keeper's store that this release
// reads.
int64_t check_format(Database& store, const std::filesystem::path& file);

// These throw Damaged. A start and a backup both make them. The second compares the store with the
// CommitMark beside it, if there is one, so nothing may be writing either.
void check_heads(Database& store);
void check_commits(Database& store, const std::filesystem::path& file);

struct Commits {
  Commit last;
  Commit marked;  // before that one was

  static void fields(auto& self, auto& codec) { codec(self.last, self.marked); }
};
Commits commits_in(Database& store);

// The earliest release that can still use the store. See Commons::finalised.
Release finalised_at(Database& store);
// Raises that, and gives the store that release's format, in one commit.
void finalise(Database& store, Release release);

// Differs for a copy, but not for a file whose content was put back in its place.
uint32_t fingerprint_of(const std::filesystem::path& file);
// It was last used as another file, so a later state of it may exist or have existed.
bool is_copy(Database& store, const std::filesystem::path& file);
// It is a copy that `lanternhall backup` has made.
bool is_backup(Database& store);
void mark_as_backup(Database& store);
// From now on it is no copy.
void adopt(Database& store, const std::filesystem::path& file);

}  // namespace lanternhall::keeper
