#pragma once

#include <future>

#include "core/boundary/council_policy.h"
#include "runtime/os/loop_handle.h"
#include "runtime/state/store.h"
#include "runtime/state/switch_file.h"
#include "session/platform.h"

namespace lanternhall {

// The storage half of a Platform: all that a running member does with its state folder, off the
// loop's thread. A `failure` names the cause, and is empty if all went well.
class FolderStorage {
 public:
  using Saved = std::function<void(const std::string& failure)>;

  FolderStorage(EventLoop& loop, StateFolder folder, SwitchFile switch_file, Store::Done on_written,
                std::function<void(const std::string& text)> warn);
  FolderStorage(const FolderStorage&) = delete;
  ~FolderStorage() { replies_.close(); }

  void write(DiskWrite write) { store_.write(std::move(write)); }
  void read(const DiskRead& read, Store::ReadDone done) { store_.read(read, std::move(done)); }
  // Unless the disk hangs, switches outlast this process by the time that it returns.
  void save(ProfilePart part, const StoredProfile& profile, Saved done);
  void note_call(const StoredProfile& profile);
  void keep_mappings(uint32_t count);
  // Blocks until the writes so far, and then the note of the call, are on disk. Throws
  // std::runtime_error if not.
  void secure_new_call(const StoredProfile& profile);
  // Lets the folder go. False if the disk is still busy at the deadline, so that comes later.
  bool close_by(Time deadline);

  const std::filesystem::path& path() const { return path_; }

 private:
  void save_switches(Switches switches, Saved done);

  LoopHandle replies_;
  std::function<void(const std::string& text)> warn_;
  std::filesystem::path path_;
  std::shared_ptr<const SwitchFile> switch_file_;
  Workers log_thread_{1};
  Workers switch_thread_{1};  // never syncs, so that a slow disk holds up no switch
  Store store_;
  std::shared_future<std::string> last_written_;  // the switches' failure, or empty
};

}  // namespace lanternhall
