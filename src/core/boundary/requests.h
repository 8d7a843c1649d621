#pragma once

#include <cstdint>
#include <string>

#include "core/base/ids.h"

namespace lanternhall {

inline constexpr size_t kMaxChatBytes = 900;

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
};

// As the target of kReopen: it does not wait for absent members.
inline constexpr std::string_view kForce = "force";

// Any other kind has its argument in `target`.
constexpr bool has_text(RequestKind kind) {
  return kind == RequestKind::kChat || kind == RequestKind::kPost;
}

using RequestId = uint64_t;
// Is the same for a request and its retry by a later run, and otherwise as good as random.
using RequestToken = uint64_t;
inline constexpr size_t kRequestsRemembered = 10'000;

// Each request is answered by one Acked or one Refused that carries its id.
struct Request {
  RequestId id = 0;
  RequestKind kind = RequestKind::kChat;
  std::string target;  // a member's name
  std::string text;
  MemberId meant = kNobody;  // if given, an order is refused unless its name still leads there
  RequestToken token = 0;    // 0 if it is never retried
  bool may_be_retry = false;
};

}  // namespace lanternhall
