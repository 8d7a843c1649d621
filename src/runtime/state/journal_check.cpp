#include "runtime/state/journal_check.h"

#include <fcntl.h>

#include <algorithm>
#include <bit>

#include "runtime/os/files.h"
#include "runtime/state/database.h"

// The layout is that of "The WAL File Format" in SQLite's description of its files.
namespace lanternhall {
namespace {

constexpr size_t kHeaderBytes = 32;
constexpr size_t kFrameHeaderBytes = 24;
constexpr size_t kSectorBytes = 512;
constexpr uint32_t kMagic = 0x377f0682;  // plus 1 if checksums read their words as big-endian

using Checksum = std::pair<uint32_t, uint32_t>;

uint32_t word_at(ByteView bytes, size_t offset, bool big_endian = true) {
  uint32_t word = 0;
  for (size_t byte = 0; byte < 4; ++byte) {
    word = word << 8 | bytes[offset + (big_endian ? byte : 3 - byte)];
  }
  return word;
}

Checksum checksum_at(ByteView bytes, size_t offset) {
  return {word_at(bytes, offset), word_at(bytes, offset + 4)};
}

Checksum extended(Checksum sum, ByteView bytes, bool big_endian) {
  for (size_t offset = 0; offset + 8 <= bytes.size(); offset += 8) {
    sum.first += word_at(bytes, offset, big_endian) + sum.second;
    sum.second += word_at(bytes, offset + 4, big_endian) + sum.first;
  }
  return sum;
}

// What the sum was before those bytes.
Checksum unwound(Checksum sum, ByteView bytes, bool big_endian) {
  for (size_t end = bytes.size(); end >= 8; end -= 8) {
    sum.second -= word_at(bytes, end - 4, big_endian) + sum.first;
    sum.first -= word_at(bytes, end - 8, big_endian) + sum.second;
  }
  return sum;
}

// The only two words that lead from one sum to the other.
std::pair<uint32_t, uint32_t> words_between(Checksum before, Checksum after) {
  return {after.first - before.first - before.second, after.second - before.second - after.first};
}

struct Frame {
  ByteView bytes;
  bool big_endian = false;

  bool is_first_page() const { return word_at(bytes, 0) == 1; }
  bool says_commit() const { return word_at(bytes, 4) != 0; }
  Checksum stored() const { return checksum_at(bytes, 16); }
  Checksum computed(Checksum previous) const { return computed(previous, bytes.first(8)); }
  Checksum computed(Checksum previous, ByteView first_words) const {
    return extended(extended(previous, first_words, big_endian), bytes.subspan(kFrameHeaderBytes),
                    big_endian);
  }

  // The word that makes a commit may have had only one bit to lose.
  bool has_lost_its_commit(Checksum previous) const {
    Bytes words(bytes.begin(), bytes.begin() + 8);
    for (size_t bit = 0; bit < 24; ++bit) {
      words[7 - bit / 8] = static_cast<uint8_t>(1U << bit % 8);
      if (computed(previous, words) == stored()) return true;
      words[7 - bit / 8] = 0;
    }
    return false;
  }

  // Its first words add up once one bit of the page is put right, and those of no frame that is not
  // a commit add up with the page as it is.
  bool is_commit_with_a_flipped_bit(Checksum previous) const {
    const ByteView page = bytes.subspan(kFrameHeaderBytes);
    Checksum after = unwound(stored(), page, big_endian);
    if (words_between(previous, after).second == 0) return false;
    Checksum before = extended(previous, bytes.first(8), big_endian);
    for (size_t at = 0; at + 8 <= page.size(); at += 8) {
      const ByteView words = page.subspan(at, 8);
      after = extended(after, words, big_endian);
      const auto [first, second] = words_between(before, after);
      const int flipped = std::popcount(first ^ word_at(words, 0, big_endian)) +
                          std::popcount(second ^ word_at(words, 4, big_endian));
      if (flipped == 1) return true;
      before = extended(before, words, big_endian);
    }
    return false;
  }
};

// A write begins only once the one before it is synced. So a frame that continues a commit shows
// that every earlier frame was once whole. What a failed write left behind continues no commit.
// Where a commit word cannot be trusted, the first page tells two writes apart: none holds it
// twice.
bool has_lost_a_synced_write(ByteView journal) {
  const uint32_t magic = word_at(journal, 0);
  const bool big_endian = (magic & 1) != 0;
  Checksum previous = checksum_at(journal, 24);
  if ((magic & ~1U) != kMagic || extended({}, journal.first(24), big_endian) != previous) {
    return true;
  }
  const size_t frame_bytes = kFrameHeaderBytes + word_at(journal, 8);
  bool broken = false;
  std::vector<Checksum> commit;  // what the last frame's checksum was, if it ended a write
  bool has_first_page = false;   // the write in which the journal breaks, before it does
  bool follows_doubtful_commit = false;
  for (size_t at = kHeaderBytes; at + frame_bytes <= journal.size(); at += frame_bytes) {
    const Frame frame{journal.subspan(at, frame_bytes), big_endian};
    const bool same_salts = std::ranges::equal(frame.bytes.subspan(8, 8), journal.subspan(16, 8));
    const auto continues = [&](Checksum sum) { return frame.computed(sum) == frame.stored(); };
    if (broken && same_salts && std::ranges::any_of(commit, continues)) return true;
    const bool adds_up = continues(previous);
    follows_doubtful_commit &= same_salts && adds_up;
    if (follows_doubtful_commit && frame.is_first_page()) return true;
    if (!broken && same_salts && adds_up) {
      has_first_page = !frame.says_commit() && (has_first_page || frame.is_first_page());
    } else if (!broken) {
      follows_doubtful_commit = has_first_page && same_salts && frame.says_commit();
    }
    // A power cut may have left an older frame's first words before this one's checksum.
    const bool is_of_one_piece = same_salts && (at + 8) % kSectorBytes != 0;
    commit.clear();
    if (frame.says_commit()) commit.push_back(frame.computed(previous));
    const auto ended_a_write = [&] {
      if (!frame.says_commit()) return frame.has_lost_its_commit(previous);
      return is_of_one_piece || (same_salts && frame.is_commit_with_a_flipped_bit(previous));
    };
    if (!adds_up && ended_a_write()) commit.push_back(frame.stored());
    broken |= !same_salts || !adds_up;
    previous = frame.stored();
  }
  return false;
}

Bytes content_of(const std::string& file) {
  const Descriptor fd(checked(open(file.c_str(), O_RDONLY | O_CLOEXEC), file));
  Bytes content;
  std::array<uint8_t, 16'384> part{};
  while (const auto size = checked(read(fd.get(), part.data(), part.size()), file)) {
    content.insert(content.end(), part.begin(), part.begin() + size);
  }
  return content;
}

}  // namespace

void check_journal(const std::filesystem::path& database) {
  const std::string file = database.native() + "-wal";
  if (!std::filesystem::is_regular_file(file)) return;
  make_private(file);
  const Bytes journal = content_of(file);
  // SQLite syncs the headers of both files before it writes any frame.
  if (journal.size() <= kHeaderBytes) return;
  const std::string name = database.filename();
  if (has_lost_a_synced_write(journal)) throw Damaged(name + "-wal fails its checksums");
  if (!std::filesystem::exists(database)) throw Damaged(name + " is lost");
}

}  // namespace lanternhall
