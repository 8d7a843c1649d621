#include "runtime/session/folder_choice.h"

#include <fmt/format.h>

#include <algorithm>
#include <fstream>
#include <iomanip>

#include "runtime/os/files.h"
#include "runtime/os/or_throw.h"
#include "runtime/state/call_note.h"
#include "session/text.h"

namespace lanternhall {
namespace {

namespace fs = std::filesystem;

constexpr size_t kIdDigits = 16;

fs::path home_of_folders(std::string_view advice = ", so give a state folder") {
  const char* state_home = std::getenv("XDG_STATE_HOME");
  const char* home = std::getenv("HOME");
  if (state_home != nullptr && *state_home == '/') return fs::path(state_home) / "lanternhall";
  if (home != nullptr && *home != '\0') return fs::path(home) / ".local/state/lanternhall";
  throw std::runtime_error(fmt::format("neither XDG_STATE_HOME nor HOME is set{}", advice));
}

fs::path default_path(uint64_t call, const std::string& name) {
  return home_of_folders() / fmt::format("{:016x}-{}", call, file_name_for(name));
}

fs::path note_of_last_start(const std::string& name) {
  return home_of_folders() / ("last-start-" + file_name_for(name));
}

// Ids are random, so one that is the same in three quarters of its digits is that id, damaged.
bool is_nearly(std::string_view noted, std::string_view id) {
  size_t same = 0;
  for (size_t at = 0; at < std::min(noted.size(), id.size()); ++at) same += noted[at] == id[at];
  return same >= kIdDigits * 3 / 4;
}

// Empty if there has been none, or its folder has been deleted.
fs::path path_of_last_start(const std::string& name) {
  const fs::path note = note_of_last_start(name);
  if (!fs::exists(note)) return {};
  std::string noted(kIdDigits, '\0');
  std::ifstream(note).read(noted.data(), kIdDigits);
  const std::string ending = "-" + file_name_for(name);
  for (const fs::directory_entry& entry : fs::directory_iterator(home_of_folders())) {
    const std::string folder = entry.path().filename();
    if (folder.size() == kIdDigits + ending.size() && folder.ends_with(ending) &&
        is_nearly(noted, folder) && entry.exists()) {
      return entry.path();
    }
  }
  if (noted.find_first_not_of("0123456789abcdef") == std::string::npos) return {};
  throw std::runtime_error(
      printable(fmt::format("cannot read {}, which names the last call that you started. Delete "
                            "it to start a new one",
                            note.native())));
}

bool is_over(StateFolder& folder) {
  const std::optional<StoredProfile> profile =
      call_in(folder) ? or_throw(decode_profile(folder.profile())) : former_profile(folder);
  // Anyone with the invite can resume a call, so the guests would meet there by themselves.
  return !profile || profile->kicked;
}

}  // namespace

std::optional<StoredProfile> former_profile(StateFolder& folder) {
  const std::optional<CallNote> note = read_call_note(folder.path());
  if (!note) return std::nullopt;
  const Result<Invite> invite = read_invite(note->invite);
  if (!invite) {
    throw std::runtime_error(printable(fmt::format(
        "the state folder {} has been in a call, and has lost its invite. Return to that call with "
        "`join` and the invite, or delete {} to start a new one",
        folder.path().native(), path_of_call_note(folder.path()).native())));
  }
  const Bytes stored = folder.profile();
  const StoredProfile last_run =
      stored.empty() ? StoredProfile{} : or_throw(decode_profile(stored));
  return StoredProfile{.name = note->name,
                       .invite = *invite,
                       .kicked = last_run.kicked && last_run.invite.call == invite->call};
}

ChosenFolder default_folder(uint64_t call, const std::string& name) {
  return open_folder(default_path(call, name));
}

ChosenFolder default_folder_to_start(uint64_t new_call, const std::string& name) {
  Switches switches;
  if (const fs::path path = path_of_last_start(name); !path.empty()) {
    try {
      ChosenFolder last = open_folder(path);
      if (!is_over(last.folder)) return last;
      switches = last.switches;
    } catch (const std::runtime_error& error) {
      throw std::runtime_error(fmt::format(
          "{}. It holds the call that you last started. For another one, give a --state-dir",
          error.what()));
    }
  }
  ChosenFolder chosen = default_folder(new_call, name);
  chosen.switches = switches;
  return chosen;
}

// Beside the default folders, so that putting back a copy of all of those leaves it alone.
fs::path path_of_mark(uint64_t call, MemberId member, const StateFolder& folder) {
  std::string name = fmt::format("{:016x}-{:016x}", call, static_cast<uint64_t>(member));
  if (const fs::path real = fs::canonical(folder.path()); is_set_aside(real)) {
    name += "-" + real.filename().native();
  }
  return home_of_folders("").concat("-marks") / name;
}

void note_start(uint64_t call, const std::string& name) {
  const fs::path note = note_of_last_start(name);
  const std::string id = fmt::format("{:016x}", call);
  std::string noted;
  std::ifstream(note) >> std::setw(kIdDigits + 1) >> noted;
  // A full disk must not keep its founder from a call that is going on.
  if (noted != id) write_private_file(note, id + '\n', IfPresent::kReplace, Lasting::kYes);
}

}  // namespace lanternhall
