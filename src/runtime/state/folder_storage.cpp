#include "runtime/state/folder_storage.h"

#include "runtime/state/call_note.h"
#include "runtime/state/mappings_file.h"

namespace lanternhall {
namespace {

// The loop stands still meanwhile. A write to the page cache takes microseconds.
constexpr Duration kSwitchWrittenWithin = 100ms;

CallNote note_of(const StoredProfile& profile) { return {to_string(profile.invite), profile.name}; }

}  // namespace

FolderStorage::FolderStorage(EventLoop& loop, StateFolder folder, SwitchFile switch_file,
                             Store::Done on_written, std::function<void(const std::string&)> warn)
    : replies_(loop),
      warn_(std::move(warn)),
      path_(folder.path()),
      switch_file_(std::make_shared<SwitchFile>(std::move(switch_file))),
      store_(loop, log_thread_, std::move(folder), std::move(on_written)) {}

void FolderStorage::secure_new_call(const StoredProfile& profile) {
  if (const std::string failure = store_.await_writes(); !failure.empty()) {
    throw std::runtime_error(failure);
  }
  write_call_note(path_, note_of(profile));
}

// A disk that fails is reported by the profile's writes. An outdated invite still finds the call.
void FolderStorage::note_call(const StoredProfile& profile) {
  log_thread_.add([path = path_, note = note_of(profile)] {
    failure_of([&] { write_call_note(path, note); });
  });
}

void FolderStorage::save(ProfilePart part, const StoredProfile& profile, Saved done) {
  if (part == ProfilePart::kSwitches) return save_switches(profile.switches, std::move(done));
  store_.set_profile(encode(profile), std::move(done));
}

void FolderStorage::save_switches(Switches switches, Saved done) {
  const bool hangs =
      last_written_.valid() && last_written_.wait_for(0s) != std::future_status::ready;
  auto write = std::make_shared<std::packaged_task<std::string()>>(
      [file = switch_file_, switches] { return failure_of([&] { file->write(switches); }); });
  last_written_ = write->get_future();
  switch_thread_.add([write] { (*write)(); });
  log_thread_.add(
      [replies = replies_, file = switch_file_, written = last_written_, done = std::move(done)] {
        const std::string failure =
            written.get().empty() ? failure_of([&] { file->sync(); }) : written.get();
        replies.post([done, failure] { done(failure); });
      });
  if (!hangs) last_written_.wait_for(kSwitchWrittenWithin);
}

// A disk that fails is reported by the log's writes.
void FolderStorage::keep_mappings(uint32_t count) {
  switch_thread_.add([path = path_, count] { failure_of([&] { write_mappings(path, count); }); });
}

bool FolderStorage::close_by(Time deadline) {
  replies_.close();
  store_.close();
  const bool log_done = log_thread_.finish_within(deadline - boot_time());
  return switch_thread_.finish_within(deadline - boot_time()) && log_done;
}

}  // namespace lanternhall
