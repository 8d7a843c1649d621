#pragma once

#include <algorithm>
#include <array>
#include <cstddef>
#include <cstdint>

// The kinds of log entry, and their properties. The table in entry_kind.cpp states every property
// of every kind, and does not compile if one is missing. Code that treats a class of kinds alike
// asks for the property, and keeps no list of its own.
namespace lanternhall::control {

enum class EntryKind : uint8_t {
  // Entries that the host makes.
  kCouncil,
  kJoin,
  kExpire,
  // Requests, numbered by their author.
  kLeave,
  kChat,
  // Requests that only a moderator may make, and signs.
  kMute,
  kUnmute,
  kKick,
  kPromote,
  kReplaceInvite,
  // The host makes these too. The numbers of all kinds are stored in logs, so none may ever move.
  kInviteCode,   // the code that strangers must know from now on, or kDoorShut
  kSuccession,   // only in old logs: makes its subject a moderator, if the call has none
  kStandIn,      // its subject, or nobody, is the stand-in from now on
  kCarriedKick,  // only in old logs: its subject was kicked in another history
  kTransferred,  // the subject's transfer request of this number is done or called off
  kCrowned,      // its target is to become the host because of that request
  kRefusal,      // its subject's run is not let in, for the Verdict of this number
  // Orders again.
  kUnban,
  kSetCouncil,
  kDeleteChat,
  kKeeperApproval,  // a reopening moderator's signature on the keeper's key
  // Requests of any member.
  kPost,
  kRecording,
  kHand,
  // Orders.
  kLowerHand,
  kMuteMicrophone,
  kAdmit,
  kTurnAway,
  kMuteAll,
  kWhoMayChat,
  kWhoMayShare,
  kEnd,
  kDoor,
  // Made by the host.
  kMuteEnded,       // its subject's mute has ended with all other orders
  kWaiting,         // its subject's run is in the lobby, and is silent if the number is 1
  kStoppedWaiting,  // its subject's run has left the lobby
  kNextMeeting,     // everyone has left the last meeting, so the next may begin
  kMuteResumed,     // only in old logs: its subject is muted again, bindingly if the number is 1
  kChatDays,        // the keeper erases each line after this number of days, or never if it is 0
  kGoodbye,         // made by the host: its subject's run has said that it ends, and sends no leave
  // Orders with a target.
  kDemote,
  kGiveFloor,
  kTakeFloor,
  // Orders without a target.
  kWhoMayJoin,
  kWhoMaySpeak,
  kWhoMayRecord,
  kSetTitle,
  kOpenVote,
  kCloseVote,
  kBallot,  // any member's request

  kCount,  // not a kind: new ones go above it
};

// Who may make the entry. From kStandIn on it is a signed order, and each rank includes the later
// ones.
enum class Maker : uint8_t {
  kHost,
  kMember,
  kStandIn,
  kModerator,
  // It changes whom the keeper lets in. A grant is enough for that only in a call that demands
  // grants, since the keeper cannot read one.
  kDoorkeeper,
  kAppointed,  // the keeper carries it out, so the keeper must know its author
  kOwner,
};

// Whom an order names.
enum class Aim : uint8_t { kCall, kMember, kVisitor };

enum class Content : uint8_t {
  kEmpty,  // or fields of its own, which Entry::fields() lists
  kText,   // which is deleted as chat is
  kPayload,
  kSwitch,  // a setting with two values
  kDoorState,
};

// What the entry waits for before it is stored, and what it may pass.
enum class Precedence : uint8_t {
  kAtOnce,        // the host makes it
  kInOrder,       // waits for all that its author asked for earlier
  kPassesChat,    // the same, except for its author's chat and posts
  kAfterBallots,  // as kPassesChat, and waits for the ballots that members have cast
  kByAuthorOnly,  // as kPassesChat. It holds the call's next secret, so no other member holds it
  // These would make lines be refused that members have been shown, so they wait until those are
  // saved. Later orders pass them, so that no mute or kick is held up.
  kAfterGuestsLines,
  kAfterAllLines,
};

// What members do about an order while it waits to be stored.
enum class Meanwhile : uint8_t {
  kWaits,
  kSilences,     // its target's media is stopped, and its devices go off
  kShuns,        // its target's media is stopped, and it is sent no chat
  kSwitchesOff,  // microphones go off
  kLimits,       // those whom it does not allow to speak or to share are stopped
};

// How long its effect lasts.
enum class Lasts : uint8_t {
  kBriefly,     // it has no effect that the end of a meeting would have to lift
  kAsLimitsDo,  // until mutes and limits end. See meetings.cpp
  kForTheCall,
};

// Until when an order that has had to wait may still be stored.
enum class Expires : uint8_t { kWithMeeting, kWithLimits };

// Whether it may change who can give an order, or whom an order applies to.
enum class Standing : uint8_t { kKept, kChanged };

// Orders with the same subject and target set the same thing, so that one can undo another. The
// subject is named by the kind of order that imposes it.
inline constexpr EntryKind kNoSubject = EntryKind::kCount;

struct EntryTraits {
  // With no default, a row that lacks a property does not compile.
  constexpr EntryTraits(EntryKind its_kind, Maker its_maker, Aim its_aim, Content its_content,
                        Precedence its_precedence, Meanwhile its_meanwhile, EntryKind its_subject,
                        EntryKind its_yields_to, Lasts its_lasts, Expires its_expires,
                        Standing its_standing)
      : kind(its_kind),
        maker(its_maker),
        aim(its_aim),
        content(its_content),
        precedence(its_precedence),
        meanwhile(its_meanwhile),
        subject(its_subject),
        yields_to(its_yields_to),
        lasts(its_lasts),
        expires(its_expires),
        standing(its_standing) {}

  EntryKind kind;
  Maker maker;
  Aim aim;
  Content content;
  Precedence precedence;
  Meanwhile meanwhile;
  EntryKind subject;
  // A kind of order that this one would undo if it came late, besides those on its subject. No
  // verdict rests on this. See RecentOrders.
  EntryKind yields_to;
  Lasts lasts;
  Expires expires;
  Standing standing;
};

// The last row is for any number that is no kind, which a malformed entry may have.
extern const std::array<EntryTraits, static_cast<size_t>(EntryKind::kCount) + 1> kEntryTraits;

inline const EntryTraits& traits_of(EntryKind kind) {
  return kEntryTraits[static_cast<size_t>(std::min(kind, EntryKind::kCount))];
}

inline bool is_request(EntryKind kind) { return traits_of(kind).maker != Maker::kHost; }
inline bool is_order(EntryKind kind) { return traits_of(kind).maker >= Maker::kStandIn; }
inline bool has_target(EntryKind kind) { return traits_of(kind).aim != Aim::kCall; }
// The order's target is in the lobby, and so the ledger does not know it yet.
inline bool answers_visitor(EntryKind kind) { return traits_of(kind).aim == Aim::kVisitor; }
inline bool has_text(EntryKind kind) { return traits_of(kind).content == Content::kText; }
inline bool is_of_vote(EntryKind kind) {
  return kind == EntryKind::kOpenVote || kind == EntryKind::kCloseVote ||
         kind == EntryKind::kBallot;
}
// How many values its setting can have. 0 if it has none.
inline size_t settings_of(EntryKind kind) {
  const Content content = traits_of(kind).content;
  return content == Content::kDoorState ? 3 : content == Content::kSwitch ? 2 : 0;
}

// The ledger takes a run's orders in sequence within each lane, and that decides verdicts. So a
// kind can change its lane only with new Rules.
enum class OrderLane : uint8_t { kPrompt, kAfterChat, kSecret };
inline constexpr size_t kOrderLanes = 3;
inline OrderLane lane_of(EntryKind kind) {
  const Precedence precedence = traits_of(kind).precedence;
  if (precedence == Precedence::kByAuthorOnly) return OrderLane::kSecret;
  return precedence >= Precedence::kAfterGuestsLines ? OrderLane::kAfterChat : OrderLane::kPrompt;
}

}  // namespace lanternhall::control
