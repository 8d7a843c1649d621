#pragma once

#include "core/base/ids.h"
#include "core/base/wire.h"

namespace lanternhall {

// When and where a run tells its duplicate runs how far its log has got.
enum class Leaving : uint8_t {
  kNotYet,      // in their own room, while it goes on
  kInOwnRoom,   // there, as it ends
  kInItsPlace,  // in the call's room, as it ends
};

// What a council of one or two says through the rendezvous, in order to find the newest folder. A
// call that needs no such recovery takes these defaults.
class RecoveryHooks {
 public:
  virtual ~RecoveryHooks() = default;
  // What this run tells other live runs of its own identity, and what one of those has said. True
  // if no restart may go on beside that one.
  virtual void write_to_duplicates(Writer& /*out*/) {}
  virtual bool on_duplicate(BootId /*boot*/, Reader& /*in*/) { return true; }
  // What this run leaves behind for them, or nothing, and what one of them has left.
  virtual void write_final_position(Leaving /*leaving*/, Writer& /*out*/) {}
  virtual bool heeds_final_positions() const { return false; }
  virtual void on_final_position(BootId /*boot*/, Reader& /*in*/) {}
  // What this peer's log ends in, while it waits to join. Otherwise empty.
  virtual Bytes log_in_waiting() const { return {}; }
  // This peer's log holds all of one that another peer has described so.
  virtual bool holds_all_of(ByteView /*log_in_waiting*/) const { return false; }
};

}  // namespace lanternhall
