#pragma once

#include <future>

#include "core/boundary/council_policy.h"
#include "runtime/os/loop_handle.h"
#include "runtime/state/member_storage.h"
#include "runtime/state/switch_file.h"

namespace lanternhall {

// All that a running member does with its state folder, off the loop's thread.
class FolderStorage final : public MemberStorage {
 public:
  FolderStorage(EventLoop& loop, StateFolder folder, SwitchFile switch_file, Store::Done on_written,
                std::function<void(const std::string& text)> warn);
  FolderStorage(const FolderStorage&) = delete;
  ~FolderStorage() override { replies_.close(); }

  void write(DiskWrite write) override { store_.write(std::move(write)); }
  void read(const DiskRead& read, Store::ReadDone done) override {
    store_.read(read, std::move(done));
  }
  // Unless the disk hangs, switches outlast this process by the time that it returns.
  void save(ProfilePart part, const StoredProfile& profile, Saved done) override;
  void note_call(const StoredProfile& profile) override;
  void keep_mappings(uint32_t count) override;
  void secure_new_call(const StoredProfile& profile) override;
  bool close_by(Time deadline) override;
  std::filesystem::path path() const override { return path_; }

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
