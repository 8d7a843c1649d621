#pragma once

#include "core/log/raft/messages.h"
#include "core/log/store/lineage.h"
#include "core/log/store/tenants.h"

// The messages by which a call finds its host and its history.
namespace lanternhall::control {

// Voter to voters: a pre-vote, given unasked to whoever has a log as good as this one.
struct Suspicion {
  static constexpr MessageType kType = MessageType::kSuspicion;
  Term term = 0;  // the newest that the sender has heard of
  LogEnd log;
  bool forgetful = false;  // see LogStore::is_forgetful()
  bool inherited = false;  // its log is as an earlier release left it
  bool is_reply = false;
  Tenants tenants;  // of its folder; left out if this run is the only one

  static void fields(auto& self, auto& codec) {
    codec(self.term, self.log, self.forgetful, self.inherited, self.is_reply, self.tenants);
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
  ShortList<To, 160> members;

  static void fields(auto& self, auto& codec) { codec(self.members); }
};

// What a peer says in a roll call.
struct RollAnswer {
  struct Elector {
    Seat seat;  // see Replica::counted_run()
    std::string_view name;

    static void fields(auto& self, auto& codec) {
      codec(self.seat, self.name);
      codec.require(self.name.size() <= kMaxNameBytes);
    }
  };
  Reach stored;
  bool hears_leader = false;
  bool last_writer = false;
  bool forgetful = false;
  bool cannot_write = false;
  uint64_t seats = 0;                      // of the council that its log ends in
  ShortList<Elector, kMaxSeats> electors;  // left out while it hears a leader
  Tenants tenants;                         // likewise

  static void fields(auto& self, auto& codec) {
    codec(self.stored, self.hears_leader, self.last_writer, self.forgetful, self.cannot_write,
          self.seats, self.electors, self.tenants);
  }
};

// It passes between histories.
struct Ancestry {
  static constexpr MessageType kType = MessageType::kAncestry;
  Excerpt lineage;
  bool acknowledges = false;  // its history has a host that can
  RollAnswer answer;
  LogEnd shared;                         // see LogStore::shared_end()
  std::optional<HistoryId> asks_around;  // it wants a reply, with the excerpt around that history

  static void fields(auto& self, auto& codec) {
    codec(self.lineage, self.acknowledges, self.answer, self.shared, self.asks_around);
  }
};

}  // namespace lanternhall::control
