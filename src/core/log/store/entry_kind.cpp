#include "core/log/store/entry_kind.h"

namespace lanternhall::control {
namespace {

using enum EntryKind;
using enum Content;
using enum Precedence;
using enum Meanwhile;
using enum Lasts;
using enum Expires;
using enum Standing;

// The other properties are those of orders, which are written out in full below.
constexpr EntryTraits by_host(EntryKind kind, Standing standing) {
  return {kind,       Maker::kHost, Aim::kCall, kEmpty,       kAtOnce, kWaits,
          kNoSubject, kNoSubject,   kBriefly,   kWithMeeting, standing};
}
constexpr EntryTraits request(EntryKind kind, Content content, Standing standing) {
  return {kind,       Maker::kMember, Aim::kCall, content,      kInOrder, kWaits,
          kNoSubject, kNoSubject,     kBriefly,   kWithMeeting, standing};
}

}  // namespace

// All but `meanwhile`, `yields_to`, and `precedence` within one lane, decide the encoding or the
// verdicts of stored entries. See docs/formats.md before you change a row.
constexpr std::array<EntryTraits, static_cast<size_t>(kCount) + 1> kEntryTraits{{
    by_host(kCouncil, kKept),
    by_host(kJoin, kChanged),
    by_host(kExpire, kChanged),
    request(kLeave, kEmpty, kChanged),
    request(kChat, kText, kKept),
    {kMute, Maker::kStandIn, Aim::kMember, kEmpty, kPassesChat, kSilences, kMute, kNoSubject,
     kAsLimitsDo, kWithLimits, kKept},
    {kUnmute, Maker::kStandIn, Aim::kMember, kEmpty, kPassesChat, kWaits, kMute, kNoSubject,
     kBriefly, kWithLimits, kKept},
    {kKick, Maker::kStandIn, Aim::kMember, kEmpty, kPassesChat, kShuns, kKick, kNoSubject,
     kForTheCall, kWithLimits, kChanged},
    {kPromote, Maker::kAppointed, Aim::kMember, kEmpty, kPassesChat, kWaits, kPromote, kNoSubject,
     kForTheCall, kWithMeeting, kChanged},
    {kReplaceInvite, Maker::kAppointed, Aim::kCall, kEmpty, kByAuthorOnly, kWaits, kNoSubject,
     kNoSubject, kForTheCall, kWithMeeting, kKept},
    by_host(kInviteCode, kKept),
    by_host(kSuccession, kChanged),
    by_host(kStandIn, kChanged),
    by_host(kCarriedKick, kChanged),
    by_host(kTransferred, kKept),
    by_host(kCrowned, kKept),
    by_host(kRefusal, kKept),
    {kUnban, Maker::kDoorkeeper, Aim::kMember, kEmpty, kPassesChat, kWaits, kKick, kNoSubject,
     kForTheCall, kWithLimits, kChanged},
    {kSetCouncil, Maker::kAppointed, Aim::kCall, kEmpty, kPassesChat, kWaits, kNoSubject,
     kSetCouncil, kForTheCall, kWithMeeting, kKept},
    {kDeleteChat, Maker::kAppointed, Aim::kCall, kEmpty, kPassesChat, kWaits, kNoSubject,
     kNoSubject, kForTheCall, kWithMeeting, kKept},
    by_host(kKeeperApproval, kKept),
    request(kPost, kText, kKept),
    request(kRecording, kSwitch, kKept),
    request(kHand, kSwitch, kKept),
    {kLowerHand, Maker::kStandIn, Aim::kMember, kEmpty, kPassesChat, kWaits, kNoSubject, kNoSubject,
     kBriefly, kWithMeeting, kKept},
    {kMuteMicrophone, Maker::kStandIn, Aim::kMember, kEmpty, kPassesChat, kSwitchesOff, kNoSubject,
     kNoSubject, kBriefly, kWithMeeting, kKept},
    {kAdmit, Maker::kStandIn, Aim::kVisitor, kEmpty, kPassesChat, kWaits, kNoSubject, kTurnAway,
     kBriefly, kWithMeeting, kKept},
    {kTurnAway, Maker::kStandIn, Aim::kVisitor, kEmpty, kPassesChat, kWaits, kNoSubject, kAdmit,
     kBriefly, kWithMeeting, kKept},
    {kMuteAll, Maker::kStandIn, Aim::kCall, kEmpty, kPassesChat, kSwitchesOff, kNoSubject,
     kNoSubject, kBriefly, kWithMeeting, kKept},
    {kWhoMayChat, Maker::kModerator, Aim::kCall, kSwitch, kAfterGuestsLines, kWaits, kWhoMayChat,
     kNoSubject, kAsLimitsDo, kWithMeeting, kKept},
    {kWhoMayShare, Maker::kModerator, Aim::kCall, kSwitch, kPassesChat, kLimits, kWhoMayShare,
     kNoSubject, kAsLimitsDo, kWithMeeting, kKept},
    {kEnd, Maker::kModerator, Aim::kCall, kEmpty, kAfterAllLines, kWaits, kNoSubject, kNoSubject,
     kBriefly, kWithMeeting, kChanged},
    {kDoor, Maker::kDoorkeeper, Aim::kCall, kDoorState, kPassesChat, kWaits, kDoor, kKick,
     kForTheCall, kWithMeeting, kChanged},
    by_host(kMuteEnded, kKept),
    by_host(kWaiting, kKept),
    by_host(kStoppedWaiting, kKept),
    by_host(kNextMeeting, kKept),
    by_host(kMuteResumed, kKept),
    by_host(kChatDays, kKept),
    by_host(kGoodbye, kKept),
    {kDemote, Maker::kAppointed, Aim::kMember, kEmpty, kPassesChat, kWaits, kPromote, kNoSubject,
     kForTheCall, kWithLimits, kChanged},
    {kGiveFloor, Maker::kStandIn, Aim::kMember, kEmpty, kPassesChat, kWaits, kGiveFloor,
     kWhoMaySpeak, kBriefly, kWithMeeting, kKept},
    {kTakeFloor, Maker::kStandIn, Aim::kMember, kEmpty, kPassesChat, kLimits, kGiveFloor,
     kNoSubject, kBriefly, kWithMeeting, kKept},
    {kWhoMayJoin, Maker::kOwner, Aim::kCall, kSwitch, kPassesChat, kWaits, kWhoMayJoin, kNoSubject,
     kForTheCall, kWithMeeting, kKept},
    {kWhoMaySpeak, Maker::kModerator, Aim::kCall, kSwitch, kPassesChat, kLimits, kWhoMaySpeak,
     kNoSubject, kAsLimitsDo, kWithMeeting, kKept},
    {kWhoMayRecord, Maker::kModerator, Aim::kCall, kSwitch, kPassesChat, kWaits, kWhoMayRecord,
     kNoSubject, kAsLimitsDo, kWithMeeting, kKept},
    {kSetTitle, Maker::kModerator, Aim::kCall, kPayload, kPassesChat, kWaits, kNoSubject, kSetTitle,
     kForTheCall, kWithMeeting, kKept},
    {kOpenVote, Maker::kModerator, Aim::kCall, kPayload, kPassesChat, kWaits, kNoSubject,
     kNoSubject, kBriefly, kWithMeeting, kKept},
    {kCloseVote, Maker::kModerator, Aim::kCall, kPayload, kAfterBallots, kWaits, kNoSubject,
     kNoSubject, kBriefly, kWithMeeting, kKept},
    request(kBallot, kPayload, kKept),
    by_host(kCount, kKept),
}};

static_assert(
    [] {
      size_t place = 0;
      return std::ranges::all_of(kEntryTraits, [&](const EntryTraits& row) {
        return static_cast<size_t>(row.kind) == place++;
      });
    }(),
    "the rows must be in the order of the kinds");

}  // namespace lanternhall::control
