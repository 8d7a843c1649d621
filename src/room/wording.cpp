#include "room/wording.h"

#include <algorithm>
#include <array>
#include <cctype>

namespace lanternhall::room {
namespace {

using Type = CallEvent::Type;

// The first whose words a reason holds.
constexpr auto kSentences = std::to_array<std::pair<std::string_view, std::string_view>>({
    {"the name is ", "Someone else in this meeting has that name, so choose another."},
    {"under another name", "You are in this meeting under another name, so join with that one."},
    {"the invite was replaced", "This invitation no longer works, so ask for the new one."},
    {"joined the call with this identity", "You have joined this meeting from somewhere else."},
    {"version of Lanternhall",
     "Not everyone here has the same version of Lanternhall, so some must upgrade."},
    {"neither a member nor", "The meeting cannot be reached, so check your internet connection."},
    {"stores this call's events, does not answer",
     "The meeting's server is not answering, so chat waits while sound and pictures go on."},
    {"has lost some or all", "Chat and newcomers have to wait until the meeting is reopened."},
    {"rendezvous is full", "The meeting's server is full, so nobody can join just now."},
    {"has no room for more", "The meeting's server has no room for more chat."},
    {"no TURN relay", "Your network does not let the meeting through, so try another one."},
    {"no connection gets through",
     "Your network does not let the meeting through, so try another one."},
    {"downlink loses", "Your internet connection is too poor for the meeting just now."},
    {"hears no other member", "Nobody else can be reached, so check your internet connection."},
    {"but is not heard", "The others cannot hear you just now."},
    {"no longer in the call", "You are no longer in the meeting."},
    {"you started earlier", "This is the meeting that you started earlier."},
    {"disk of the state folder", "Your computer's disk is full or not answering."},
});

constexpr auto kJargon = std::to_array<std::string_view>(
    {"`", "--", "voter", "folder", "rendezvous", "council", "keeper", "peer", "identity", "NAT",
     "UDP", "IPv", "WebRTC", "datagram", "host", "parent", "event", "port", "index"});

}  // namespace

std::optional<Narration> narration_of(const CallEvent& event) {
  switch (event.type) {
    case Type::kJoin:
      return Narration{"join", "joined"};
    case Type::kLeave:
      return Narration{"leave", "left"};
    case Type::kMute:
      return Narration{"mute", "muted", event.target};
    case Type::kUnmute:
      return Narration{"unmute", "unmuted", event.target};
    case Type::kKick:
      return Narration{"kick", "removed", event.target};
    case Type::kChat:
      return Narration{"chat", "", event.text};
    case Type::kChatDeleted:
      return Narration{"chat_deleted", "deleted the chat"};
    case Type::kMuteMicrophone:
      return Narration{"order", "muted the microphone of", event.target};
    case Type::kMuteAll:
      return Narration{"order", "muted everyone"};
    case Type::kHandRaised:
      return Narration{"hand", "raised a hand"};
    case Type::kWhoMayChat:
      return Narration{
          "order", event.text == "everyone" ? "let everyone write" : "let only moderators write"};
    case Type::kWhoMayShare:
      return Narration{"order", event.text == "everyone" ? "let everyone share a screen"
                                                         : "let only moderators share a screen"};
    case Type::kDoor:
      return Narration{"door", event.text == "open"    ? "opened the door"
                               : event.text == "lobby" ? "switched the lobby on"
                                                       : "locked the door"};
    case Type::kAdmit:
      return Narration{"door", "admitted", event.target};
    case Type::kTurnAway:
      return Narration{"door", "refused", event.target};
    case Type::kRecording:
      return Narration{"recording", event.text == "on" ? "began recording" : "stopped recording"};
    case Type::kEnd:
      return Narration{"end", "ended the meeting"};
    default:
      return std::nullopt;
  }
}

std::string plain_sentence(std::string_view reason, std::string_view otherwise) {
  if (reason.empty()) return {};
  const auto holds = [&](std::string_view words) { return reason.find(words) != reason.npos; };
  for (const auto& [words, sentence] : kSentences) {
    if (holds(words)) return std::string(sentence);
  }
  if (std::ranges::any_of(kJargon, holds)) return std::string(otherwise);
  std::string sentence(reason);
  sentence[0] = static_cast<char>(std::toupper(static_cast<unsigned char>(sentence[0])));
  // What follows a cause is advice.
  if (const size_t stop = sentence.find(". "); stop != std::string::npos) {
    sentence[stop + 2] =
        static_cast<char>(std::tolower(static_cast<unsigned char>(sentence[stop + 2])));
    sentence.replace(stop, 2, ", so ");
  }
  return sentence.ends_with('.') ? sentence : sentence + '.';
}

const char* word_for(CallState state) {
  return std::array{"joining", "connected", "recovering", "disconnected",
                    "left",    "kicked",    "waiting"}
      .at(static_cast<size_t>(state));
}

}  // namespace lanternhall::room
