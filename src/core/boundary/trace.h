#pragma once

#include <span>

#include "core/base/ids.h"
#include "core/base/time.h"

namespace lanternhall {

// Each line names the fields that its kind sets. `other` is the member at the far end.
enum class TraceKind : uint8_t {
  // The child's side of an edge.
  kAttemptBegan,       // other, generation, lease; detail: AttemptKind
  kAttemptProbing,     // other, generation
  kAttemptCommitting,  // other, generation
  kAttemptAborted,     // other, generation; detail: AbortReason
  kSwapped,            // other, generation; detail: 1 for a rollback. The old parent now drains
  kParentDropped,      // no active parent from here on
  kAdmitted,           // other, generation, epoch: a feed datagram, before its media is handled
  // The parent's side.
  kSlotGranted,    // other, generation, lease; detail: the room that the parent believes it has
  kSlotFreed,      // other, generation
  kFeedSent,       // other, generation, epoch
  kVideoWithheld,  // other; detail: the room for video
  kVideoRestored,  // the same
  // The host's role.
  kHostBegan,       // term
  kHostEnded,       // term
  kOriginated,      // epoch: the root put a packet or a beacon into the tree
  kTransferPhase,   // other; detail: TransferPhase
  kVotersChanged,   // voters, term; detail: log position. Traced by the host once committed
  kMayVote,         // this run's join is committed, so it counts where it is a voter
  kSuspectedHost,   // term
  kStood,           // term
  kElected,         // term. It begins to host once it has committed an entry
  kVotersProposed,  // as kVotersChanged, but once appended: elections may need this set too
  // The root's role.
  kRootBegan,  // epoch. A root that raises its own epoch traces this again, and no end between
  kRootEnded,  // epoch
  // Leases, which run from the step, on the tracing peer's own clock.
  kAttemptRenewed,  // other, generation, lease: the child may swap for this much longer
  kSlotRenewed,     // other, generation, lease: the parent may feed for this much longer
  // A standby's side. Its child traces an attempt of AttemptKind::kStandby.
  kStandbyGranted,  // other, generation, lease, covers; detail: the room for audio. Also a renewal
  kStandbyFreed,    // other, generation. If the child has claimed it, kSlotGranted comes next
  kStandbySent,     // other, generation, epoch: a pulse or audio, under a grant and not a slot
  kUploadSent,      // other: the next datagram takes media toward a root, and is no feed
};

enum class AttemptKind : uint8_t { kPlanned, kRepair, kStandby };

enum class AbortReason : uint8_t {
  kRefused,
  kGrantTimedOut,
  kProbeTimedOut,
  kLeaseEnded,
  kParentRecovered,
  kSuperseded,
  kCandidateGone,
  kTooFarBehind,
};

enum class TransferPhase : uint8_t { kPrepare, kProbe, kCommit, kDrain, kAborted };

// A step of the protocol, for checkers and people. Nothing in a peer depends on it.
struct Trace {
  TraceKind kind = TraceKind::kAdmitted;
  MemberId other = kNobody;
  Generation generation;
  Term term = 0;
  uint64_t detail = 0;
  std::span<const MemberId> voters;
  Epoch epoch;
  Duration lease{};
  MemberId covers = kNobody;  // the parent whose loss a standby grant is for
};

}  // namespace lanternhall
