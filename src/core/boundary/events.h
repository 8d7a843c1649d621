#pragma once

#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "core/base/ids.h"
#include "core/boundary/gallery.h"
#include "core/boundary/meeting.h"
#include "core/boundary/reason.h"
#include "core/boundary/requests.h"

namespace lanternhall {

enum class PeerState : uint8_t {
  kJoining,
  kConnected,
  kRecovering,
  kDisconnected,
  kLeft,
  kKicked,
  kWaiting
};

struct StateChanged {
  PeerState state = PeerState::kJoining;
  std::string why;               // set with kDisconnected
  bool needs_reopening = false;  // the cause is one that only `reopen` or the operator can mend
  std::vector<std::string> reopening_waits_for;  // absent members, once this peer has asked for it
  Cause cause = Cause::kOther;
};

struct HostChanged {
  std::string name;
  Term term = 0;
};

// Where this peer's media comes from.
struct RootChanged {
  std::optional<std::string> name;  // none while no root's packets arrive
  Epoch epoch;
};

struct ParentChanged {
  std::optional<std::string> name;  // none for the root
  Generation generation;
};

enum class EventKind : uint8_t {
  kJoin,
  kLeave,
  kMute,
  kUnmute,
  kKick,
  kChat,
  kPost,
  kRecording,
  kHandRaised,
  kHandLowered,
  kMuteMicrophone,
  kMuteAll,
  kWhoMayChat,
  kWhoMayShare,
  kEnd,
  kDoor,
  kAdmit,
  kTurnAway,
  kWhoMayJoin,
  kWhoMaySpeak,
  kWhoMayRecord,
  kGiveFloor,
  kTakeFloor,
  kTitle,
  kVoteOpened,
  kBallot,
  kVoteClosed,
};

constexpr std::string_view word_for(EventKind kind) {
  constexpr std::array kWords{"join",
                              "leave",
                              "mute",
                              "unmute",
                              "kick",
                              "chat",
                              "post",
                              "recording",
                              "hand_raised",
                              "hand_lowered",
                              "mute_microphone",
                              "mute_all",
                              "who_may_chat",
                              "who_may_share",
                              "end",
                              "door",
                              "admit",
                              "turn_away",
                              "who_may_join",
                              "who_may_speak",
                              "who_may_record",
                              "give_floor",
                              "take_floor",
                              "title",
                              "vote_opened",
                              "ballot",
                              "vote_closed"};
  return static_cast<size_t>(kind) < kWords.size() ? kWords[static_cast<size_t>(kind)] : "other";
}

// One of the call's ordered control events.
struct Applied {
  uint64_t index = 0;
  EventKind kind = EventKind::kChat;
  std::string from;
  std::string target;
  std::string text;
  MemberId subject = kNobody;  // an order's target, under whatever name
  uint64_t time_ms = 0;        // Unix time by the host's clock. Releases before 0.5 logged none
  bool begins_meeting = false;
  bool was_foretold = false;   // a mute of this peer, of which UnsavedMutes has told
  bool after_meeting = false;  // a leave or the end of a mute, logged once its meeting was over
  bool target_was_present = false;  // a kick of someone who had not left
  MemberId author = kNobody;
  std::string account;  // these two by their grants, if they have any
  std::string target_account;
  bool by_service = false;
  std::string proof;                // of kBallot: the encoded Ballot
  std::optional<VoteState> result;  // of kVoteClosed
};

// An application's message that is not stored.
struct MessageCame {
  std::string from;
  MemberId author = kNobody;
  std::string account;
  std::string body;
  bool is_private = false;
};

// A line of chat that cannot be stored at the moment. The application is told of it once when it
// arrives, and again when its fate is known. That is just before its Applied, or once its author
// can no longer save it. If this peer may never learn the fate, kUnknown comes in between.
struct UnsavedLine {
  enum class Fate : uint8_t { kWaiting, kSaved, kLost, kUnknown };
  enum class Loss : uint8_t { kAuthorGone, kRefused, kForgotten };

  uint64_t id = 0;  // within this run of this peer
  Fate fate = Fate::kWaiting;
  std::string from;
  std::string text;
  Loss why = Loss::kAuthorGone;  // with kLost
};

constexpr std::string_view word_for(UnsavedLine::Loss why) {
  constexpr std::array kWords{"gone", "refused", "forgotten"};
  return kWords[static_cast<size_t>(why)];
}

// Whose media is held back by a mute or kick that is yet to be applied.
struct UnsavedMutes {
  std::vector<std::string> names;
  // The author of a new mute of this peer. Its unmute may have arrived together with it.
  std::string self_muted_by;
};

// It stands for the events with these indexes, which this peer cannot have.
struct Forgotten {
  uint64_t first = 0;
  uint64_t last = 0;
  bool begins_meeting = false;  // what follows is of a later meeting than what went before
  // A reopening has skipped them, since events that the server lost may have had them.
  bool by_reopening = false;
};

// A moderator has deleted all chat up to that index.
struct ChatDeleted {
  uint64_t through = 0;
  std::string by;
};

// An order that has no index, in its place among the events that have one.
struct OrderApplied {
  // kLobby has no author: a kick or a new invite makes a lobby of an open door.
  enum class Kind : uint8_t {
    kPromote,
    kUnban,
    kReplaceInvite,
    kSetCouncil,
    kDeleteChat,
    kLobby,
    kDemote
  };

  Kind kind = Kind::kPromote;
  std::string by;
  std::string target;
  uint64_t time_ms = 0;
  uint64_t through = 0;  // for kDeleteChat, as in ChatDeleted
};

constexpr std::string_view word_for(OrderApplied::Kind kind) {
  constexpr std::array kWords{"promote",     "unban", "replace_invite", "set_council",
                              "delete_chat", "lobby", "demote"};
  return kWords[static_cast<size_t>(kind)];
}

// The event with that index tells this member to switch its microphone off. It may be an old event.
struct MicrophoneMuted {
  uint64_t index = 0;  // 0 while the order is not yet saved
  std::string by;
  bool came_ahead = false;     // it was already announced while unsaved, so only its index is new
  bool is_whole_mute = false;  // so camera and screen go off too

  // No moderator gave the order. This member has heard nobody for 30 s, or its meeting has ended
  // without it. Its camera and screen go off too.
  bool is_by_absence() const { return by.empty(); }
};

struct Acked {
  RequestId request = 0;
  std::optional<uint64_t> index;
};

// The request will never be acknowledged. It never takes effect either, unless `may_have_applied`
// is set.
struct Refused {
  RequestId request = 0;
  std::string why;
  bool may_have_applied = false;  // or may yet: it was sent, and this peer cannot learn its fate
  Cause cause = Cause::kOther;
};

inline Refused refusal_of(RequestId request, Reason why, bool may_have_applied = false) {
  return {request, std::move(why.text), may_have_applied, why.cause};
}

// The call will not take this peer, which has stopped: its name is taken, say, or the call is full.
struct JoinRefused {
  std::string why;
  Cause cause = Cause::kOther;  // after kForked, the next run must start without the stored log
};

struct InviteReplaced {
  Secret call_secret{};
  std::optional<Secret> code;
};

// This peer's video encoder should make its next frame a keyframe.
struct KeyframeWanted {
  VideoTrack track = VideoTrack::kCamera;
  uint8_t layer = 0;
};

struct SpeakersChanged {
  std::vector<std::string> names;
};

// The events that follow belong to this history, within which an index names one event. The first
// is 0. Another, of a greater id, begins where the call goes on from disks that may be old.
struct HistoryBegan {
  uint64_t id = 0;
};

// Somebody has become a moderator or is one no longer, or a stand-in has been promoted.
struct ModeratorsChanged {
  std::vector<std::string> names;
};

using Event = std::variant<StateChanged, HostChanged, ParentChanged, Applied, Acked, Refused,
                           JoinRefused, InviteReplaced, KeyframeWanted, SpeakersChanged,
                           RootChanged, DevicesChanged, PresenceChanged, Showing, SendAdvice,
                           HistoryBegan, ModeratorsChanged, UnsavedLine, UnsavedMutes, Forgotten,
                           ChatDeleted, MeetingState, MicrophoneMuted, OrderApplied, MessageCame>;

}  // namespace lanternhall
