#pragma once

#include "core/log/replica/messages.h"
#include "core/log/store/entry.h"
#include "core/log/store/tenants.h"

// The messages by which a call finds its host.
namespace lanternhall::control {

// A voter tells the others that it misses the host. This is a pre-vote for any of them whose log is
// at least as up to date as `log`.
struct Suspicion {
  static constexpr MessageType kType = MessageType::kSuspicion;
  Term term = 0;  // the newest that the sender has heard of
  LogEnd log;
  bool forgetful = false;  // see LogStore::is_forgetful()
  bool is_reply = false;
  Tenants tenants;  // the tenants of the sender's folder, unless it is the only one

  static void fields(auto& self, auto& codec) {
    codec(self.term, self.log, self.forgetful, self.is_reply, self.tenants);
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
  bool is_meeting = false;  // the voter has been with the meeting throughout

  static void fields(auto& self, auto& codec) {
    codec(self.term, self.log, self.granted, self.is_meeting);
  }
};

// To everyone: the sender's tab is closing or reloading.
struct Closing {
  static constexpr MessageType kType = MessageType::kClosing;

  static void fields(auto& /*self*/, auto& /*codec*/) {}
};

// Member to leader: its least round trips, from which failure domains are inferred.
struct Distances {
  static constexpr MessageType kType = MessageType::kDistances;
  struct To {
    uint16_t tag = 0;  // the last 16 bits of the member's id
    uint8_t ms = 0;

    static void fields(auto& self, auto& codec) { codec(self.tag, self.ms); }
  };
  ShortList<To, 160> members;

  static void fields(auto& self, auto& codec) { codec(self.members); }
};

}  // namespace lanternhall::control
