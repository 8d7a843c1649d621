#pragma once

#include <set>
#include <vector>

#include "core/base/codec.h"
#include "core/base/log_ids.h"

namespace lanternhall::control {

// The part of the ledger that keeps order in a meeting. See meetings.cpp for when the limits end.
struct Proceedings {
  uint64_t first_index = 1;     // the index of the meeting's first event
  std::vector<MemberId> hands;  // in the order of their raising
  // A member that is dropped stays on this list, since its run may come back and still be
  // recording.
  std::vector<MemberId> recorders;
  bool only_moderators_chat = false;
  bool only_moderators_share = false;
  // The ledger's snapshot has these among its extensions.
  MemberId speech_limited_by = kNobody;
  bool only_moderators_record = false;
  std::set<MemberId> floor;

  // A hand that is up already keeps its place.
  void set_hand(MemberId member, bool raised);
  void set_recording(MemberId member, bool records);

  void write(Writer& out) const;
  void read(Reader& in);
};

// Only in the logs of release 0.5.1: the limits of a meeting that nobody ended.
struct SuspendedLimits {
  static constexpr size_t kMostMeetings = 4;

  Position began = 0;
  Position ended = 0;
  bool only_moderators_chat = false;
  bool only_moderators_share = false;

  void write(Writer& out) const;
  void read(Reader& in);
};

}  // namespace lanternhall::control
