#pragma once

#include "core/base/wire.h"
#include "session/invite.h"

namespace lanternhall {

// A member's own switches.
struct Switches {
  bool microphone = true;
  bool camera = true;
  bool screen = true;

  // For what was stored without the screen. Whatever switches the screen off unasked switches the
  // other two off with it.
  static Switches of_two(bool microphone, bool camera) {
    return {microphone, camera, microphone || camera};
  }
  friend bool operator==(const Switches&, const Switches&) = default;
};

inline constexpr Switches kAllOff{false, false, false};

// What a run that does not end in good order hands on, so that the next knows its retries.
struct OpenRequests {
  Secret key{};         // of their tokens
  uint64_t series = 0;  // names the run in which their caller last began to count anew
  Bytes applied;
  uint64_t own_series = 0;  // not stored. Random, since an old copy would repeat a count
  friend bool operator==(const OpenRequests&, const OpenRequests&) = default;
};

// Whose a state folder is, and of which call. Once the folder holds a log, the name and the invite
// are those that the call has confirmed, and not those that a user last typed.
struct StoredProfile {
  std::string name;
  MemberId member = kNobody;
  Invite invite;
  std::vector<Secret> retired;  // of invites since replaced, oldest first
  bool kicked = false;          // and not let in since
  Switches switches;            // for a folder that has no SwitchFile. It lacks the screen
  std::vector<Secret> retired_codes;
  uint64_t switched_on_after = 0;    // the last event known when a device was last switched on
  uint64_t microphone_muted_at = 0;  // the last event that switched the microphone off
  bool forked = false;  // its last run found that the call has gone on without events of its log
  std::optional<OpenRequests> requests;

  // The call has this invite now, so the stored one is of the past.
  void confirm(const Invite& current);
  // The given invite, but for the parts that are known to have been replaced.
  Invite brought_up_to_date(Invite given) const;
  friend bool operator==(const StoredProfile&, const StoredProfile&) = default;
};

Bytes encode(const StoredProfile& profile);
Result<StoredProfile> decode_profile(ByteView bytes);

}  // namespace lanternhall
