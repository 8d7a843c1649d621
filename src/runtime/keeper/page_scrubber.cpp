#include "runtime/keeper/page_scrubber.h"

#include <fmt/format.h>
#include <sqlite3.h>

// The layout is that of "B-tree Pages" in SQLite's description of its files.
namespace lanternhall::keeper {
namespace {

constexpr uint8_t kTableLeaf = 0x0d;
constexpr size_t kLeafHeaderBytes = 8;

struct Methods : sqlite3_io_methods {
  decltype(xWrite) plain_write = xWrite;
};

int write_scrubbed(sqlite3_file* file, const void* data, int size, sqlite3_int64 offset) {
  const auto write = static_cast<const Methods*>(file->pMethods)->plain_write;
  const ByteView given(static_cast<const uint8_t*>(data), size);
  if (given.size() < kLeafHeaderBytes || given[0] != kTableLeaf)
    return write(file, data, size, offset);
  const auto number_at = [&](size_t at) { return size_t{given[at]} << 8 | given[at + 1]; };
  const size_t rows = std::min(number_at(5), given.size());
  const size_t unused = std::min(kLeafHeaderBytes + 2 * number_at(3), rows);
  Bytes page(given.begin(), given.end());
  std::ranges::fill(std::span(page).subspan(unused, rows - unused), 0);
  return write(file, page.data(), size, offset);
}

}  // namespace

void scrub_written_pages(Database& database) {
  // Other pages may begin with a page's number, which must never look like a leaf's mark.
  database.execute(fmt::format("PRAGMA max_page_count = {}", (kTableLeaf << 24) - 1).c_str());
  sqlite3_file* file = nullptr;
  sqlite3_file_control(database.connection(), "main", SQLITE_FCNTL_FILE_POINTER,
                       static_cast<void*>(&file));
  // Every writer's file is opened in the same way.
  static const Methods methods = [&] {
    Methods own{*file->pMethods};
    own.xWrite = write_scrubbed;
    return own;
  }();
  file->pMethods = &methods;
}

}  // namespace lanternhall::keeper
