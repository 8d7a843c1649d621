#pragma once

#include "core/base/codec.h"
#include "core/base/time.h"

// The words that the keeper's servers and their clients share. docs/keeper.md has the design.
namespace lanternhall::keeper {

// The id by which a keeper knows a call. It outlasts every change of the invite.
using RecordId = std::array<uint8_t, 16>;
using Digest = std::array<uint8_t, 16>;
using Position = uint64_t;

// Numbers one start of one server. The runs of one disk have rising numbers.
using Run = uint64_t;

// A keeper is one server or three.
inline constexpr size_t kMaxServers = 3;
constexpr size_t quorum_of(size_t servers) { return servers / 2 + 1; }

// The longest entry of a call's log, if it changes nobody's access.
inline constexpr size_t kMaxEntryBytes = 960;
inline constexpr size_t kMaxSnapshotBytes = 1 << 20;

// After so long with no host, whoever comes begins another meeting. That lifts no order.
inline constexpr Duration kMeetingEndsAfter = 30s;
// Mutes and limits end after so much of the servers' running time with no host.
inline constexpr Duration kOrdersEndAfter = 6h;
// A lone server gives live hosts this long to show their receipts.
inline constexpr Duration kReceiptsWithin = 4s;

// What a server that has lost a call still knows of it. See HostWatch.
struct LastHost {
  MemberId member = kNobody;  // if the server remembers one
  Term term = 0;
  Duration watched_for{};  // the call has had no later host within this time

  static void fields(auto& self, auto& codec) { codec(self.member, self.term, self.watched_for); }
};

// Where a call's log ends. The greater one is the more up to date.
struct LogEnd {
  Term term = 0;
  Position position = 0;

  friend auto operator<=>(const LogEnd&, const LogEnd&) = default;
  static void fields(auto& self, auto& codec) { codec(self.term, self.position); }
};

// The range of entries that a server gives one reader without their text, even if it has the text.
struct Withheld {
  Position after = 0;
  Position through = 0;

  static void fields(auto& self, auto& codec) { codec(self.after, self.through); }
};

// One host's time in office. Each reopening of a call begins a greater history.
struct Reign {
  uint64_t history = 0;
  Term term = 0;

  friend auto operator<=>(const Reign&, const Reign&) = default;
  static void fields(auto& self, auto& codec) { codec(self.history, self.term); }
};

// One run of one member's program.
struct Holder {
  MemberId member = kNobody;
  BootId boot{};

  friend bool operator==(const Holder&, const Holder&) = default;
  static void fields(auto& self, auto& codec) { codec(self.member, self.boot); }
};

enum class Role : uint8_t {
  kStranger,
  kGuest,
  kFormerGuest,  // said goodbye, so a new link takes it off the list
  kModerator,
  kBanned,
};

// Only an open door lets a stranger with the link read and host.
enum class Door : uint8_t { kOpen, kLobby, kLocked };

enum class Purpose : uint8_t {
  kElect,
  kOverrule,  // a moderator's ballot, to which the host cannot object
  kCreate,
  kReopen,
};
constexpr bool opens(Purpose purpose) { return purpose >= Purpose::kCreate; }

// The access that a server gives a client, according to the access list at the end of its own log.
enum class AccessStatus : uint8_t {
  kUnknown,  // too few servers have answered
  kNoRecord,
  kShutOut,    // not listed, and the link is an old one
  kLockedOut,  // not listed, and the door is locked
  kMustWait,   // not listed, and a moderator must admit it
  kBanned,
  kRemoved,    // the operator has removed the call
  kSuspended,  // the operator has suspended the call
  kInDoubt,    // kept out by a list that may be out of date, until the call is reopened
  kForgotten,  // it may read, but the keeper may have lost events, so the call must be reopened
  kAdmitted,
};

// Why a server withholds its vote.
enum class Refusal : uint8_t {
  kNone,
  kNotAdmitted,  // see AccessStatus
  kHostObjects,
  kTermTaken,
  kTermTooHigh,
  kOtherHistory,
  kMustReopen,
  kMayNotReopen,  // the candidate is no moderator, or a host has a receipt for its kick
  kExists,        // the candidate wanted to create a record that already exists
  kServerFull,
  kTooManyNewCalls,  // from this address, for now
  kNeedsToken,       // creating a call needs the operator's token
  kRecordFull,
};

std::string_view explain(Refusal refusal);

}  // namespace lanternhall::keeper
