#pragma once

#include <cstdint>
#include <string>

#include "core/base/ids.h"
#include "core/base/time.h"

namespace lanternhall {

inline constexpr size_t kMaxChatBytes = 900;
inline constexpr size_t kMaxTitleBytes = 200;
inline constexpr Duration kLongestMessageLife = 30s;

enum class RequestKind : uint8_t {
  kChat,
  kMute,
  kUnmute,
  kKick,
  kPromote,  // names another moderator
  kReplaceInvite,
  kMove,          // without a target: to the best other parent
  kTransferHost,  // without a target: to the best other member
  kReopen,        // begins a new history at a keeper that has lost events. See kForce
  kUnban,         // undoes a kick
  kDeleteChat,    // all that its author has seen
  kSetCouncil,    // its target is a word of kCouncilPolicyWords
  kPost,          // an application's own event, whose body is the text
  kRecording,     // its target is a word of kSwitchWords
  kRaiseHand,
  kLowerHand,  // without a target: its own
  kMuteMicrophone,
  kMuteAll,
  kWhoMayChat,   // its target is a word of kWhoMayWords
  kWhoMayShare,  // likewise
  kEnd,
  kDoor,  // its target is a word of kDoorWords
  kAdmit,
  kTurnAway,
  kDemote,
  kWhoMayJoin,    // its target is a word of kWhoMayJoinWords
  kWhoMaySpeak,   // its target is a word of kWhoMayWords
  kWhoMayRecord,  // likewise
  kGiveFloor,
  kTakeFloor,
  kSetTitle,
  kOpenVote,  // its text is a Motion
  kCloseVote,
  kVote,     // its target is the choice
  kMessage,  // is not stored. With a target it is private
};

// As the target of kReopen: it does not wait for absent members.
inline constexpr std::string_view kForce = "force";

// Whether the request is stored and deleted as chat is.
constexpr bool has_text(RequestKind kind) {
  return kind == RequestKind::kChat || kind == RequestKind::kPost;
}
// Any other kind has its argument in `target`.
constexpr bool takes_text(RequestKind kind) {
  using enum RequestKind;
  return has_text(kind) || kind == kSetTitle || kind == kOpenVote || kind == kMessage;
}

using RequestId = uint64_t;
// A token is the same for a request and for its retry by a later run, and is otherwise as good as
// random.
using RequestToken = uint64_t;
inline constexpr size_t kRequestsRemembered = 10'000;

// Each request is answered by one Acked or one Refused that carries its id.
struct Request {
  RequestId id = 0;
  RequestKind kind = RequestKind::kChat;
  std::string target;  // a member's name
  std::string text;
  // If given, an order is refused unless its name still belongs to this member.
  MemberId meant = kNobody;
  RequestToken token = 0;  // 0 if it is never retried
  bool may_be_retry = false;
  std::string account;     // in place of a target, for an order about whoever has its grant
  uint64_t vote = 0;       // of a kVote: the index of the event that opened it
  Duration lifetime = 5s;  // of a kMessage
};

}  // namespace lanternhall
