#pragma once

#include "core/log/lineage.h"
#include "core/log/messages.h"

// The messages by which a call finds its host and its history.
namespace lanternhall::control {

// Voter to voters: a pre-vote, given unasked to whoever has a log as good as this one.
struct Suspicion {
  static constexpr MessageType kType = MessageType::kSuspicion;
  Term term = 0;  // the newest that the sender has heard of
  LogEnd log;
  std::optional<LogEnd> newest_log;  // see Histories::newest_log()
  bool is_reply = false;
  bool doubts_disk = false;  // the receiver's disk lacks entries that it had stored

  static void fields(auto& self, auto& codec) {
    codec(self.term, self.log, self.newest_log, self.is_reply, self.doubts_disk);
  }
};

struct Ballot {
  static constexpr MessageType kType = MessageType::kBallot;
  Term term = 0;
  LogEnd log;

  static void fields(auto& self, auto& codec) { codec(self.term, self.log); }
};

struct Vote {
  static constexpr MessageType kType = MessageType::kVote;
  Term term = 0;
  LogEnd log;
  bool granted = false;

  static void fields(auto& self, auto& codec) { codec(self.term, self.log, self.granted); }
};

// Member to leader: its least round trips, from which failure domains are inferred.
struct Distances {
  static constexpr MessageType kType = MessageType::kDistances;
  struct To {
    uint16_t tag = 0;  // the end of the member's id
    uint8_t ms = 0;

    static void fields(auto& self, auto& codec) { codec(self.tag, self.ms); }
  };
  ShortList<To, kMaxMembers> members;

  static void fields(auto& self, auto& codec) { codec(self.members); }
};

// The one message that passes between histories.
struct Ancestry {
  static constexpr MessageType kType = MessageType::kAncestry;
  Lineage lineage;
  LogEnd log;
  bool wants_reply = false;
  bool stops = false;  // the sender has met an earlier history, and so must all of this one

  static void fields(auto& self, auto& codec) {
    codec(self.lineage, self.log, self.wants_reply, self.stops);
  }
};

}  // namespace lanternhall::control
