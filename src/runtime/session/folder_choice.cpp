#include "runtime/session/folder_choice.h"

#include <fmt/format.h>

#include <algorithm>
#include <fstream>
#include <iomanip>

#include "runtime/os/files.h"
#include "runtime/os/or_throw.h"
#include "runtime/state/call_note.h"
#include "runtime/state/switch_file.h"
#include "session/text.h"

namespace lanternhall {
namespace {

namespace fs = std::filesystem;

constexpr const char* kIdentityFile = "identity";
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
  return {one.microphone && other.microphone, one.camera && other.camera};
}

// Nothing unless the file of switches has the last word. After a return to release 0.3, it is left
// over beside a database whose own switches may be newer.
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
    Switches its{false, false};
    failure_of([&] {
      StateFolder folder(copy);
      its = on_in_file_and_profile(folder);
    });
    switches = on_in_both(switches, its);
  }
  return switches;
}

ChosenFolder open_folder(const fs::path& path) {
  StateFolder folder(path);
  const std::optional<Switches> filed = filed_switches(folder);
  const Switches in_force = filed ? *filed : on_in_every_copy(folder);
  return {std::move(folder), path / kIdentityFile, in_force};
}

// Nothing if it holds none.
std::optional<uint64_t> call_in(StateFolder& folder) {
  if (!folder.load().holds_log()) return std::nullopt;
  return or_throw(decode_profile(folder.profile())).invite.call;
}

size_t length_of_log(StateFolder& folder, uint64_t call) {
  if (call_in(folder) != call) return 0;
  const StoredState stored = folder.load();
  return stored.left_out + stored.records.size();
}

// That with the longest log. `outer` is missing if it is in use or damaged.
ChosenFolder newest_copy(const fs::path& given, std::optional<ChosenFolder> outer, uint64_t call) {
  size_t longest = outer ? length_of_log(outer->folder, call) : 0;
  const Switches switches =
      outer ? outer->switches : SwitchFile::read(given).value_or(Switches{false, false});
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

// Nothing if it cannot be read.
std::optional<Invite> invite_in(const CallNote& note) {
  const Result<Invite> invite = read_invite(note.invite);
  return invite ? std::optional(*invite) : std::nullopt;
}

bool is_over(StateFolder& folder, const LookUp& look_up) {
  const std::optional<StoredProfile> profile =
      call_in(folder) ? or_throw(decode_profile(folder.profile())) : former_profile(folder);
  return !profile || profile->kicked ||
         look_up(*profile, folder.path() / kIdentityFile) == Listing::kNobodyElse;
}

}  // namespace

std::optional<Invite> noted_invite(const fs::path& folder) {
  return invite_in(read_call_note(folder).value_or(CallNote{}));
}

std::optional<StoredProfile> former_profile(StateFolder& folder) {
  const std::optional<CallNote> note = read_call_note(folder.path());
  if (!note) return std::nullopt;
  const std::optional<Invite> invite = invite_in(*note);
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

ChosenFolder default_folder(uint64_t call, const std::string& name) {
  return open_folder(default_path(call, name));
}

ChosenFolder default_folder_to_start(uint64_t new_call, const std::string& name,
                                     const LookUp& look_up) {
  Switches switches;
  if (const fs::path path = path_of_last_start(name); !path.empty()) {
    try {
      ChosenFolder last = open_folder(path);
      if (!is_over(last.folder, look_up)) return last;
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

bool is_set_aside(const fs::path& folder) {
  constexpr std::string_view kPrefix = "set-aside-";  // and then its history's number
  const std::string name = folder.filename();
  return name.starts_with(kPrefix) && name.find_first_of("0123456789") == kPrefix.size();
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
