// A damaged state file is refused, or gives back only what was written to it.

#include "runtime/state/state_folder.h"

#include <unistd.h>

#include <fstream>

#include "fuzz/fuzz.h"

namespace {

using namespace lanternhall;
namespace fs = std::filesystem;

struct Sample {
  Sample() {
    {
      StateFolder state(folder);
      for (uint8_t n = 0; n < 40; ++n) written.append.emplace_back(n * n, n);
      state.apply({&written, 1});
    }
    std::ifstream in(file, std::ios::binary);
    bytes.assign(std::istreambuf_iterator<char>(in), {});
  }
  ~Sample() { fs::remove_all(folder); }

  fs::path folder = fs::temp_directory_path() / ("lanternhall-fuzz-" + std::to_string(getpid()));
  fs::path file = folder / "state.db";
  DiskWrite written{.header = Bytes{1, 2, 3}};
  std::string bytes;
};

}  // namespace

LANTERNHALL_FUZZ(input) {
  static const Sample sample;
  std::string bytes = sample.bytes;
  const auto anywhere = [&] { return input.ConsumeIntegralInRange<size_t>(0, bytes.size()); };
  if (input.ConsumeBool()) bytes.resize(anywhere());
  while (input.remaining_bytes() > 0) {
    const size_t at = anywhere();
    const std::string patch = input.ConsumeRandomLengthString(32);
    bytes.replace(at, patch.size(), patch);
  }
  fs::remove(sample.folder / "state.db-wal");
  std::ofstream(sample.file, std::ios::binary) << bytes;

  StoredState loaded;
  try {
    loaded = StateFolder(sample.folder).load();
  } catch (const std::runtime_error&) {
    return;
  }
  // What is missing makes an old disk, which the log allows for.
  LANTERNHALL_REQUIRE(loaded.header.empty() || loaded.header == sample.written.header);
  LANTERNHALL_REQUIRE(std::ranges::mismatch(loaded.records, sample.written.append).in1 ==
                      loaded.records.end());
}
