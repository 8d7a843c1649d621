#include "runtime/state/migrate/any_release.h"

#include <fmt/format.h>

#include <algorithm>
#include <regex>

#include "runtime/os/or_throw.h"
#include "runtime/state/call_note.h"
#include "runtime/state/switch_file.h"

namespace lanternhall {
namespace {

namespace fs = std::filesystem;

// `start` of release 0.3 moved a call that had ended to call-ID, and then to call-ID-2 and so on.
std::vector<fs::path> moved_copies(const fs::path& given, std::optional<uint64_t> call) {
  const std::string prefix = call ? fmt::format("call-{:016x}", *call) : "call-";
  std::vector<fs::path> copies;
  std::error_code unreadable;  // which opening the folder will report
  for (const fs::directory_entry& entry : fs::directory_iterator(given, unreadable)) {
    if (entry.path().filename().native().starts_with(prefix) &&
        fs::exists(entry.path() / "state.db", unreadable)) {
      copies.push_back(entry.path());
    }
  }
  std::ranges::sort(copies);
  return copies;
}

Switches switches_in_profile(StateFolder& folder) {
  const Bytes profile = folder.profile();
  return profile.empty() ? Switches{} : or_throw(decode_profile(profile)).switches;
}

Switches on_in_both(Switches one, Switches other) {
  return {one.microphone && other.microphone, one.camera && other.camera,
          one.screen && other.screen};
}

// Nothing unless the file of switches has the last word. Beside a database that a release up to 0.3
// wrote last, it is left over from before a backup was put back.
std::optional<Switches> filed_switches(const StateFolder& folder) {
  return folder.is_of_earlier_release() ? std::nullopt : SwitchFile::read(folder.path());
}

Switches on_in_file_and_profile(StateFolder& folder) {
  return on_in_both(SwitchFile::read(folder.path()).value_or(Switches{}),
                    switches_in_profile(folder));
}

// Release 0.3 kept switches in each copy, and nothing tells which are the newest.
Switches on_in_every_copy(StateFolder& outer) {
  Switches switches = on_in_file_and_profile(outer);
  for (const fs::path& copy : moved_copies(outer.path(), std::nullopt)) {
    Switches its = kAllOff;
    failure_of([&] {
      StateFolder folder(copy);
      its = on_in_file_and_profile(folder);
    });
    switches = on_in_both(switches, its);
  }
  return switches;
}

size_t length_of_log(StateFolder& folder, uint64_t call) {
  if (call_in(folder) != call) return 0;
  const StoredState stored = folder.load();
  return stored.left_out + stored.records.size();
}

// That with the longest log. `outer` is missing if it is in use or damaged.
ChosenFolder newest_copy(const fs::path& given, std::optional<ChosenFolder> outer, uint64_t call) {
  size_t longest = outer ? length_of_log(outer->folder, call) : 0;
  const Switches switches = outer ? outer->switches : SwitchFile::read(given).value_or(kAllOff);
  std::optional<ChosenFolder> newest = std::move(outer);
  for (const fs::path& path : moved_copies(given, call)) {
    ChosenFolder copy = open_folder(path);
    const size_t length = length_of_log(copy.folder, call);
    if (newest && length <= longest) continue;
    longest = length;
    // A full disk could leave it without its copy of the identity.
    if (!fs::exists(copy.identity)) copy.identity = given / kIdentityFile;
    newest = std::move(copy);
  }
  newest->switches = on_in_both(newest->switches, switches);
  return std::move(*newest);
}

}  // namespace

ChosenFolder open_folder(const fs::path& path) {
  StateFolder folder(path);
  const std::optional<Switches> filed = filed_switches(folder);
  const Switches in_force = filed ? *filed : on_in_every_copy(folder);
  return {std::move(folder), path / kIdentityFile, in_force};
}

std::optional<uint64_t> call_in(StateFolder& folder) {
  if (!folder.load().holds_log()) return std::nullopt;
  return or_throw(decode_profile(folder.profile())).invite.call;
}

ChosenFolder given_folder_to_join(const fs::path& given, uint64_t call) {
  if (moved_copies(given, call).empty()) return open_folder(given);
  std::optional<ChosenFolder> outer;
  const std::string failure = failure_of([&] { outer = open_folder(given); });
  // Its own call may be going on in another process. If that is this one, the copies may be old.
  const std::optional<Invite> its = noted_invite(given);
  if (!outer && (!its || its->call == call)) {
    throw std::runtime_error(
        failure + ". It may hold newer events of this call than the call-ID folders inside it");
  }
  return newest_copy(given, std::move(outer), call);
}

ChosenFolder given_folder_to_start(const fs::path& given) {
  ChosenFolder chosen = open_folder(given);
  const std::optional<uint64_t> call = call_in(chosen.folder);
  if (!call || moved_copies(given, *call).empty()) return chosen;
  return newest_copy(given, std::move(chosen), *call);
}

bool is_set_aside(const fs::path& folder) {
  // Its history, which is 0 or made from the time, then its log's last term and position.
  static const std::regex kName("set-aside-(0|[0-9]{7,})-[0-9]+-[0-9].*");
  return std::regex_match(folder.filename().string(), kName);
}

bool has_log_set_aside(const StateFolder& folder) {
  return std::ranges::any_of(fs::directory_iterator(folder.path()),
                             [](const auto& entry) { return is_set_aside(entry.path()); });
}

}  // namespace lanternhall
