#pragma once

#include <cstdint>
#include <string>
#include <utility>

namespace lanternhall {

// The kind of a reason. The public CallCause repeats this list, and describes its members.
enum class Cause : uint8_t {
  kOther,
  kOtherPlain,
  kNameTaken,
  kNameKept,
  kOtherName,
  kKeptOut,
  kInviteReplaced,
  kJoinedElsewhere,
  kKicked,
  kMeetingEnded,
  kForked,
  kDiskFails,
  kOtherVersion,
  kNobodyFound,
  kOffline,
  kNetworkBlocks,
  kPoorDownlink,
  kHearsNobody,
  kNotHeard,
  kServerSilent,
  kOnlyListens,
  kAwaitsReopening,
  kServerFull,
  kNotInCall,
  kNoRoomForChat,
  kMayHaveBeenObeyed,
  kEarlierCall,
  kStillSwitchedOff,
};

// Why something was refused or does not work. Code decides by the cause, and only shows the text.
struct Reason {
  Reason() = default;
  Reason(Cause kind, std::string words) : cause(kind), text(std::move(words)) {}
  Reason(std::string words) : text(std::move(words)) {}
  Reason(const char* words) : text(words) {}

  // There is nothing to explain.
  bool empty() const { return text.empty(); }

  Cause cause = Cause::kOther;
  std::string text;
};

// A reason that no code tells apart, in words that need no knowledge of the program.
inline Reason plainly(std::string text) { return {Cause::kOtherPlain, std::move(text)}; }

}  // namespace lanternhall
