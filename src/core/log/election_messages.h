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
  LogEnd best_heard;     // of any member's, lately
  bool settled = false;  // every promise of the sender's earlier runs is over
  bool is_reply = false;
  bool doubts_disk = false;  // the receiver's disk lacks entries that it had stored

  static void fields(auto& self, auto& codec) {
    codec(self.term, self.log, self.best_heard, self.settled, self.is_reply, self.doubts_disk);
  }
};

// Asks for a vote, and with it for the first lease of the term.
struct Ballot {
  static constexpr MessageType kType = MessageType::kBallot;
  Term term = 0;
  LogEnd log;
  Duration stamp{};
  Duration lease{};
  uint64_t rank = 0;  // the candidate's place in the succession, as it knows it

  static void fields(auto& self, auto& codec) {
    codec(self.term, self.log, self.stamp, self.lease, self.rank);
  }
};

// Who holds the last to end of a voter's earlier leases, and what the others come to.
struct LastHolder {
  Seat run;
  Term others_term = 0;
  Duration others_left{};

  static void fields(auto& self, auto& codec) {
    codec(self.run, self.others_term, self.others_left);
  }
  friend bool operator==(const LastHolder&, const LastHolder&) = default;
};

struct Vote {
  static constexpr MessageType kType = MessageType::kVote;
  Term term = 0;
  bool granted = false;
  Duration stamp{};
  Duration lease{};
  Term promised_term = 0;   // the newest earlier term that the voter granted a lease in
  Duration promise_left{};  // until all its earlier leases are over
  LastHolder holder;

  static void fields(auto& self, auto& codec) {
    codec(self.term, self.granted, self.stamp, self.lease, self.promised_term, self.promise_left,
          self.holder);
  }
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
