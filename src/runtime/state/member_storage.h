#pragma once

#include "runtime/state/store.h"
#include "session/platform.h"

namespace lanternhall {

// The storage half of a Platform. Answers come later, on the loop. A `failure` names the cause, and
// is empty if all went well.
class MemberStorage {
 public:
  using Saved = std::function<void(const std::string& failure)>;

  virtual ~MemberStorage() = default;

  virtual void write(DiskWrite write) = 0;
  virtual void read(const DiskRead& read, Store::ReadDone done) = 0;
  virtual void save(ProfilePart part, const StoredProfile& profile, Saved done) = 0;

  // The rest concerns later runs, so storage that ends with this run does nothing.
  virtual void note_call(const StoredProfile& /*profile*/) {}
  virtual void keep_mappings(uint32_t /*count*/) {}
  // Blocks until the writes so far, and then the note of the call, are on disk. Throws
  // std::runtime_error if not.
  virtual void secure_new_call(const StoredProfile& /*profile*/) {}
  // Lets the folder go. False if the disk is still busy at the deadline, so that comes later.
  virtual bool close_by(Time /*deadline*/) { return true; }
  virtual std::filesystem::path path() const { return {}; }
};

}  // namespace lanternhall
