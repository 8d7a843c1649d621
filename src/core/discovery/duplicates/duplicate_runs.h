#pragma once

#include <map>

#include "core/boundary/context.h"
#include "core/discovery/duplicates/recovery_hooks.h"
#include "core/link/identity.h"

namespace lanternhall::discovery {

// Other runs of this peer's own identity, as the rendezvous shows them. No link joins two such
// runs, so they talk in postscripts to their notes. A postscript names the runs that it answers,
// which shows them that its writer is alive, and only a holder of the identity can write one.
class DuplicateRuns {
 public:
  DuplicateRuns(Context& context, const link::Identity& identity, RecoveryHooks& recovery);

  // `seen_at` is where that server sees the duplicate run, and `own` where it sees this peer. True
  // if the duplicate run may be this member's newest run, so that no restart may go on beside it.
  bool on_listed(const link::Identity::Note& note, const Address& seen_at, const Address& own);
  // True if the servers should be given a fresh postscript now.
  bool on_calling(const link::Identity::Note& note);
  // One has called that holds a log, and has yet to say how much. It need not be listed.
  bool awaits_a_caller() const;
  // Empty while no duplicate run is alive.
  Bytes postscript();

  // What a run leaves at the rendezvous for a duplicate run that it may never have heard of. It
  // opens for nobody else. Empty if there is nothing to say.
  Bytes final_position(Leaving leaving);
  // No new invite changes it, if the call has a beacon.
  InviteKey final_positions_key() const;
  // False if that is no duplicate run's final log position.
  bool read_final_position(ByteView sealed);

 private:
  struct Duplicate {
    Time alive_at;
    bool has_log = false;
    uint64_t last_serial = 0;
    std::optional<bool> is_awaited;  // once it has answered
  };

  Duplicate& note_alive(BootId boot);
  void read_postscript(const link::Identity::Note& note);
  uint64_t seal(BootId writer, ByteView text) const;

  Context& context_;
  const link::Identity& identity_;
  RecoveryHooks& recovery_;
  Secret key_;
  std::map<BootId, Duplicate> duplicates_;
  Time answered_at_ = kLongAgo;
  uint64_t postscripts_ = 0;
  uint64_t final_positions_ = 0;
};

}  // namespace lanternhall::discovery
