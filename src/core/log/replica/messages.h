#pragma once

#include "core/boundary/context.h"
#include "core/log/store/entry.h"
#include "core/membership/ledger.h"

// The types of message on Channel::kLog. Each has one byte for its type, then its fields, and then
// the sender's history.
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
  kTestimony,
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

// What the leader tells a member about that member's situation.
enum class Regard : uint8_t {
  kNone,
  kUnheard,  // the leader has had no answer from it for seconds
  kNeeded,   // the call goes on, so if it leaves, it should wait until that is logged
  kNoChat,   // the keeper has room only for joins and orders
};

// The keeper's servers, if it has grown since the invite was made.
using UnnamedServers = ShortList<Address, 3>;

// From the leader to a member: a heartbeat, which for a voter also carries entries.
struct Append {
  static constexpr MessageType kType = MessageType::kAppend;
  Term term = 0;
  Duration stamp{};              // the leader's clock; 0 if it wants no reply
  bool close = false;            // the receiver has a seat or is about to, and gets every heartbeat
  Duration majority_age{};       // since the leader was last known to be able to acknowledge
  MemberId host_root = kNobody;  // the root that fed the leader at that time
  bool begun = false;            // the leader is hosting
  bool take_over = false;        // a planned transfer: stand now
  Position commit = 0;
  Position incarnation = 0;  // the receiver's committed join, if its own log lacks that
  uint64_t notice = 0;       // numbers `succession` within the term; 0 if that is left out
  MemberList succession;
  LogEnd previous;
  ByteView entries;  // a term and a blob for each
  Regard regard = Regard::kNone;
  std::optional<Absences> absences;  // for whoever may host next, if the datagram has room
  uint64_t released = 0;             // the receiver's rest for which the council has released it
  Duration minority_for{};           // see KnownHost::minority_since(); 0 if the leader is in none
  TermTag earlier_tag{};             // the tag of `previous`, if that is of an earlier term
  UnnamedServers servers;            // sent if the datagram has room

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
  kLacksKeeper,  // it has failed to reach the keeper, so it could not host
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
  uint64_t rest = 0;           // identifies a rest that is waiting for Append::released
  bool owes_transfer = false;  // it is unfit, but was crowned for a transfer request
  bool is_tab = false;
  Release release;
  bool ballot_waits = false;  // see LastCall
  bool was_away = false;      // see RollCall

  static void fields(auto& self, auto& codec) {
    codec(self.term, self.stamp, self.matched, self.stored, self.commit, self.rejected,
          self.try_after, self.notice, self.fitness, self.voice, self.rest);
    // These are frequent, so an empty list takes no byte.
    bool is_extended = self.release != Release{} || self.ballot_waits || self.was_away;
    codec.flags(self.is_tab, is_extended);
    if (self.fitness != Fitness::kFit) codec(self.owes_transfer);
    if (is_extended)
      codec.extensions(extension<80>(self.release), extension<110>(self.ballot_waits),
                       extension<111>(self.was_away));
  }
};

struct LogMark {
  Position position = 0;
  TermTag tag{};

  static void fields(auto& self, auto& codec) { codec(self.position, self.tag); }
};

// A request to be let in, which a peer sends to any member if it is not in the call or has lost
// touch with its host.
struct Knock {
  static constexpr MessageType kType = MessageType::kKnock;
  std::string_view name;
  Position replaces = 0;
  Secret secret_pass{};         // see pass_for()
  std::optional<Secret> pass;   // the same for the invite's code
  std::optional<MemberId> via;  // the member that first passed it on, and will pass a refusal back
  // The pass for the secret in its folder, if it was given another invite.
  std::optional<Secret> folders_pass;
  std::optional<Rejoin> rejoin;
  std::optional<LogMark> only_after;  // it joins no log that lacks this entry
  bool relay_only = false;
  Release release;
  std::string_view grant;
  bool is_service = false;
  uint64_t absent_s = 0;  // see Isolation::absence()

  bool shows(const Secret& its_secret_pass) const {
    return secret_pass == its_secret_pass || folders_pass == its_secret_pass;
  }
  static void fields(auto& self, auto& codec) {
    codec(self.name, self.replaces, self.secret_pass, self.pass, self.via, self.folders_pass,
          self.rejoin, self.only_after);
    codec.extensions(extension<55>(self.relay_only), extension<80>(self.release),
                     extension<90>(self.grant), extension<91>(self.is_service),
                     extension<100>(self.absent_s));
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
  Position incarnation = 0;      // the member's current incarnation
  std::optional<RunId> for_run;  // set if the receiver should pass this on to that run
  // The last applied request of the receiver's run, if the sender has seen another run replace it.
  std::optional<uint64_t> last_request;

  static void fields(auto& self, auto& codec) {
    codec(self.why, self.incarnation, self.for_run, self.last_request);
  }
};

// From a member to the leader: its oldest unanswered orders, or its oldest other requests.
struct Submit {
  static constexpr MessageType kType = MessageType::kSubmit;
  struct Hand {
    uint64_t number = 0;  // 0 if none waits
    Duration age{};
  };

  Position commit = 0;
  ByteView requests;         // a blob for each
  bool order_waits = false;  // an order or a leave is among these, or comes right after them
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
inline constexpr size_t kLengthBytes = 2;  // the most that an entry's length takes

}  // namespace lanternhall::control
