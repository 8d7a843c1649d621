#pragma once

#include <vector>

#include "core/base/codec.h"
#include "core/base/log_ids.h"

namespace lanternhall::control {

// The part of the ledger that keeps order within one meeting.
struct Proceedings {
  uint64_t first_index = 1;     // of the meeting's events
  std::vector<MemberId> hands;  // in the order of their raising
  // One who is dropped stays listed, since its run may come back still recording.
  std::vector<MemberId> recorders;
  bool only_moderators_chat = false;
  bool only_moderators_share = false;

  // A hand that is up already keeps its place.
  void set_hand(MemberId member, bool raised);
  void set_recording(MemberId member, bool records);

  void write(Writer& out) const;
  void read(Reader& in);
};

// The orders of a meeting that nobody ended. Its members may only have been out of reach.
struct SuspendedOrders {
  static constexpr size_t kMostMeetings = 4;

  struct Mute {
    MemberId member = kNobody;
    bool binds = false;
  };

  Position began = 0;
  Position ended = 0;
  bool only_moderators_chat = false;
  bool only_moderators_share = false;
  std::vector<Mute> mutes;

  bool empty() const { return !only_moderators_chat && !only_moderators_share && mutes.empty(); }
  void write(Writer& out) const;
  void read(Reader& in);
};

}  // namespace lanternhall::control
