#include "console/stored_events.h"

#include "json/signed_minutes.h"
#include "runtime/os/or_throw.h"
#include "runtime/state/identity.h"
#include "runtime/state/state_folder.h"

namespace lanternhall {
namespace {

// With the records that its snapshot covers too, and an empty one for each that it lacks.
StoredState whole_log_in(StateFolder& folder) {
  StoredState stored = folder.load();
  std::vector<Bytes> older(stored.left_out);
  const auto read_stretch = [&](size_t after) {
    Records stretch = folder.read({after, SIZE_MAX});
    for (size_t at = 0; at < stretch.blobs.size() && after + at < older.size(); ++at)
      older[after + at] = std::move(stretch.blobs[at]);
  };
  read_stretch(0);
  for (const StoredSnapshot& start : stored.starts) read_stretch(start.covers);
  stored.records.insert(stored.records.begin(), older.begin(), older.end());
  stored.left_out = 0;
  return stored;
}

StateFolder folder_at(const std::filesystem::path& path) {
  if (!holds_state(path))
    throw std::runtime_error(path.native() + " is no state folder: it has no state.db");
  return StateFolder(path);
}

}  // namespace

bool holds_state(const std::filesystem::path& folder) {
  return std::filesystem::exists(folder / "state.db");
}

std::vector<Json> logged_lines_in(const std::filesystem::path& path) {
  StateFolder folder = folder_at(path);
  const StoredState stored = whole_log_in(folder);
  if (!stored.holds_log()) return {};
  return logged_lines(stored, or_throw(decode_profile(folder.profile())).member);
}

std::string signed_minutes_in(const std::filesystem::path& path, std::filesystem::path identity,
                              uint64_t index) {
  StateFolder folder = folder_at(path);
  if (identity.empty()) identity = path / "identity";
  if (!std::filesystem::exists(identity))
    throw std::runtime_error(identity.native() + " is missing, so give the member's --identity");
  const StoredState stored = whole_log_in(folder);
  const StoredProfile profile = or_throw(decode_profile(folder.profile()));
  return or_throw(
      or_throw(sign_minutes(stored, profile, load_identity(identity), {.holding = index}))
          .front()
          .file);
}

}  // namespace lanternhall
