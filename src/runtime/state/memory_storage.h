#pragma once

#include "runtime/os/loop_handle.h"
#include "runtime/state/member_storage.h"

namespace lanternhall {

// For a member that must leave nothing on its machine, however its process ends.
class MemoryStorage final : public MemberStorage {
 public:
  MemoryStorage(EventLoop& loop, Store::Done on_written)
      : replies_(loop), on_written_(std::move(on_written)) {}
  MemoryStorage(const MemoryStorage&) = delete;
  ~MemoryStorage() override { replies_.close(); }

  void write(DiskWrite write) override {
    const WriteId id = write.id;
    const char* failure = stored_.apply(std::move(write)) ? "" : "an earlier write failed";
    replies_.post([this, id, failure] { on_written_(id, failure); });
  }
  void read(const DiskRead& read, Store::ReadDone done) override {
    replies_.post([done = std::move(done), records = stored_.read(read)] { done(records, {}); });
  }
  void save(ProfilePart /*part*/, const StoredProfile& /*profile*/, Saved done) override {
    replies_.post([done = std::move(done)] { done({}); });
  }

 private:
  LoopHandle replies_;
  Store::Done on_written_;
  StoredState stored_;
};

}  // namespace lanternhall
