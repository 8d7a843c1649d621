#pragma once

#include "core/boundary/context.h"
#include "core/log/store/entry.h"
#include "core/membership/ledger.h"

// Everything that travels on Channel::kLog: a byte for the type, the fields, the sender's history.
namespace lanternhall::control {

enum class MessageType : uint8_t {
  kAppend,
  kAppendReply,
  kSuspicion,
  kBallot,
  kVote,
  kKnock,
  kDirections,
  kTurnedAway,
  kSubmit,
  kErrand,
  kNews,
  kFetch,
  kSnapshotPart,
  kDistances,
  kUnmuted,
  kSignedOrders,
  kOrdersHeld,
  kSignedLine,
  kLinesHeld,
  kWitness,
  kDeferral,
  kCanvass,
  kHoldings,
  kSalvage,
  kClosing,
};

// A member that the hosts have missed. Each host goes on counting where the last one stopped.
struct Absence {
  Position incarnation = 0;  // names the run
  uint8_t seconds = 0;

  static void fields(auto& self, auto& codec) { codec(self.incarnation, self.seconds); }
};
using Absences = ShortList<Absence, 64>;

// What the leader makes of a member.
enum class Regard : uint8_t {
  kNone,
  kUnheard,  // it has not answered for seconds
  kNeeded,   // the call goes on, so if it leaves it should wait to be seen off
  kNoChat,   // the keeper has room only for joins and orders
};

// The keeper's servers, if it has grown since the invite was made.
using UnnamedServers = ShortList<Address, 3>;

// Leader to member: heartbeat, and for a voter entries.
struct Append {
  static constexpr MessageType kType = MessageType::kAppend;
  Term term = 0;
  Duration stamp{};              // the leader's clock; 0 if it wants no reply
  bool close = false;            // the receiver has a seat or is about to, and gets every heartbeat
  Duration majority_age{};       // since the leader was last known to be able to acknowledge
  MemberId host_root = kNobody;  // that fed it then
  bool begun = false;            // the leader is hosting
  bool take_over = false;        // a planned transfer: stand now
  Position commit = 0;
  Position incarnation = 0;  // the receiver's committed join, while its log is short of it
  uint64_t notice = 0;       // numbers `succession` within the term; 0 if that is left out
  MemberList succession;
  LogEnd previous;
  ByteView entries;  // a term and a blob for each
  Regard regard = Regard::kNone;
  std::optional<Absences> absences;  // for whoever may host next, where there is room
  uint64_t released = 0;    // the receiver's rest, in which the council no longer counts on it
  Duration minority_for{};  // see KnownHost::minority_since(); 0 if the leader is in none
  TermTag earlier_tag{};    // of `previous`, if that is of an earlier term
  UnnamedServers servers;   // where there is room

  static void fields(auto& self, auto& codec) {
    codec(self.term, self.stamp, self.close, self.majority_age, self.host_root, self.begun,
          self.take_over, self.commit, self.incarnation, self.notice, self.succession,
          self.previous, self.entries, self.regard, self.absences, self.released, self.minority_for,
          self.servers);
    if (self.previous.term != self.term) codec(self.earlier_tag);
  }
};

enum class Fitness : uint8_t {
  kFit,
  kResting,  // about to sleep: it serves only where nobody else can
  kLeaving,  // or being kicked
  kCannotWrite,
  kLacksKeeper,  // fit, but it has tried to reach that in vain, and so could not host
};

struct AppendReply {
  static constexpr MessageType kType = MessageType::kAppendReply;
  Term term = 0;
  Duration stamp{};  // echoed; 0 in a reply to a finished write
  Position matched = 0;
  Position stored = 0;
  Position commit = 0;
  Position rejected = 0;  // a `previous` that is not in this log, or 0
  Position try_after = 0;
  uint64_t notice = 0;
  Fitness fitness = Fitness::kFit;
  Voice voice = Voice::kNone;
  uint64_t rest = 0;           // numbers a rest that waits for Append::released
  bool owes_transfer = false;  // it is unfit, but was crowned for a request
  bool is_tab = false;
  Release release;

  static void fields(auto& self, auto& codec) {
    codec(self.term, self.stamp, self.matched, self.stored, self.commit, self.rejected,
          self.try_after, self.notice, self.fitness, self.voice, self.rest);
    // These are frequent, so an empty list takes no byte.
    bool is_extended = self.release != Release{};
    codec.flags(self.is_tab, is_extended);
    if (self.fitness != Fitness::kFit) codec(self.owes_transfer);
    if (is_extended) codec.extensions(extension<80>(self.release));
  }
};

struct LogMark {
  Position position = 0;
  TermTag tag{};

  static void fields(auto& self, auto& codec) { codec(self.position, self.tag); }
};

// To any member, from a peer that is not in the call or has lost touch with its host.
struct Knock {
  static constexpr MessageType kType = MessageType::kKnock;
  std::string_view name;
  Position replaces = 0;
  Secret secret_pass{};                // see pass_for()
  std::optional<Secret> pass;          // the same for the invite's code
  std::optional<MemberId> via;         // who first passed it on, and will pass a refusal back
  std::optional<Secret> folders_pass;  // for its folder's secret, if it was given another
  std::optional<Rejoin> rejoin;
  std::optional<LogMark> only_after;  // it joins no log that lacks this entry
  bool relay_only = false;
  Release release;
  std::string_view grant;
  bool is_service = false;

  bool shows(const Secret& its_secret_pass) const {
    return secret_pass == its_secret_pass || folders_pass == its_secret_pass;
  }
  static void fields(auto& self, auto& codec) {
    codec(self.name, self.replaces, self.secret_pass, self.pass, self.via, self.folders_pass,
          self.rejoin, self.only_after);
    codec.extensions(extension<55>(self.relay_only), extension<80>(self.release),
                     extension<90>(self.grant), extension<91>(self.is_service));
  }
};

// The answer to a knock from a member that does not lead.
struct Directions {
  static constexpr MessageType kType = MessageType::kDirections;
  Term term = 0;
  MemberId leader = kNobody;
  MemberId candidate = kNobody;  // whom the sender voted for, while it expects that one to win

  static void fields(auto& self, auto& codec) { codec(self.term, self.leader, self.candidate); }
};

struct TurnedAway {
  static constexpr MessageType kType = MessageType::kTurnedAway;
  Verdict why = Verdict::kAccepted;
  Position incarnation = 0;     // the current one
  std::optional<Seat> for_run;  // to be passed on to that one
  // Of the receiver's run, if the sender has seen another take its place.
  std::optional<uint64_t> last_request;

  static void fields(auto& self, auto& codec) {
    codec(self.why, self.incarnation, self.for_run, self.last_request);
  }
};

// Member to leader: its oldest unanswered orders, or its oldest other requests.
struct Submit {
  static constexpr MessageType kType = MessageType::kSubmit;
  struct Hand {
    uint64_t number = 0;  // 0 if none waits
    Duration age{};
  };

  Position commit = 0;
  ByteView requests;         // a blob for each
  bool order_waits = false;  // or a leave: among them, or just behind
  Hand hand;

  static void fields(auto& self, auto& codec) {
    codec(self.commit, self.requests);
    bool hand_waits = self.hand.number != 0;
    codec.flags(self.order_waits, hand_waits);
    if (hand_waits) codec(self.hand.number, self.hand.age);
  }
};

// What is left of a datagram for entries, beside the largest header.
inline constexpr size_t kEntriesBudget = kMessageBudget - 140;
inline constexpr size_t kLengthBytes = 2;  // at most, before each of them

}  // namespace lanternhall::control
