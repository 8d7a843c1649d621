#include "room/wording.h"

#include <fmt/format.h>

#include <array>
#include <cctype>

#include "core/boundary/deletion_scope.h"

namespace lanternhall::room {
namespace {

using Type = CallEvent::Type;

// Empty for the causes whose own text is plain enough, or is of no use to a visitor of the page.
std::string_view sentence_for(CallCause cause) {
  using enum CallCause;
  switch (cause) {
    case kNameKept:
      return "That name is kept for one of this meeting's moderators, so choose another, or open "
             "the "
             "moderator's link.";
    case kNameTaken:
      return "Someone else in this meeting has that name, so choose another.";
    case kOtherName:
      return "You are in this meeting under another name or spelling, so join with that one.";
    case kNobodyFound:
      return "Nobody is found in the meeting, so it may be over.";
    case kForked:
      return "The meeting was reopened without the last lines that you saw, so please join again.";
    case kInviteReplaced:
      return "This invitation no longer works, so ask for the new one.";
    case kJoinedElsewhere:
      return "You have joined this meeting from somewhere else.";
    case kOtherVersion:
      return "Not everyone here has the same version of Lanternhall, so some must upgrade.";
    case kOffline:
      return "The meeting cannot be reached, so check your internet connection.";
    case kOnlyListens:
      return "The meeting's server is not answering, and the others cannot hear or see you "
             "meanwhile.";
    case kServerSilent:
      return "The meeting's server is not answering, so chat waits while sound and pictures go on.";
    case kAwaitsReopening:
      return "Chat and newcomers have to wait until the meeting is reopened.";
    case kServerFull:
      return "The meeting's server is full, so nobody can join just now.";
    case kNoRoomForChat:
      return "The meeting's server has no room for more chat.";
    case kNetworkBlocks:
      return "Your network does not let the meeting through, so try another one.";
    case kPoorDownlink:
      return "Your internet connection is too poor for the meeting just now.";
    case kHearsNobody:
      return "Nobody else can be reached, so check your internet connection.";
    case kNotHeard:
      return "The others cannot hear you just now.";
    case kNotInCall:
      return "You are no longer in the meeting.";
    case kEarlierCall:
      return "This is the meeting that you started earlier.";
    case kDiskFails:
      return "Your computer's disk is full or not answering.";
    default:
      return {};
  }
}

constexpr auto kOrders = std::to_array<std::pair<std::string_view, std::string_view>>({
    {"promote", "made a moderator of"},
    {"demote", "took a moderator's rights back from"},
    {"unban", "allowed back"},
    {"replace_invite", "replaced the link"},
    {"set_council", "changed who stores the meeting's events"},
    {"lobby", "The lobby was switched on."},
});

std::optional<Narration> narration_of_order(const CallEvent& event) {
  if (deletes_all_meetings_chat(event))
    return Narration{"chat_deleted", "deleted the chat of all meetings"};
  if (deletes_chat(event)) return Narration{"chat_deleted", "deleted the chat"};
  for (const auto& [order, words] : kOrders) {
    if (order == event.text) return Narration{"order", words, event.target};
  }
  return std::nullopt;
}

}  // namespace

bool deletes_chat(const CallEvent& event) {
  return event.type == Type::kOrder && event.text == "delete_chat";
}

bool deletes_all_meetings_chat(const CallEvent& event) {
  return deletes_chat(event) && event.target != kOnlyThisMeeting;
}

std::optional<Narration> narration_of(const CallEvent& event) {
  if (event.after_meeting) return std::nullopt;
  // A mute that ends or stands again by itself has its subject for an author.
  const bool has_no_author = event.name == event.target;
  switch (event.type) {
    case Type::kJoin:
      return Narration{"join", event.by_service ? "joined as a service" : "joined"};
    case Type::kLeave:
      return Narration{"leave", "left"};
    case Type::kMute:
      if (has_no_author) return Narration{"mute", "was muted"};
      return Narration{"mute", "muted", event.target};
    case Type::kUnmute:
      if (has_no_author) return Narration{"unmute", "is no longer muted"};
      return Narration{"unmute", "unmuted", event.target};
    case Type::kKick:
      return Narration{"kick", "removed", event.target};
    case Type::kChat:
      return Narration{"chat", "", event.text};
    case Type::kOrder:
      return narration_of_order(event);
    case Type::kMuteMicrophone:
      return Narration{"order", "muted the microphone of", event.target};
    case Type::kMuteAll:
      return Narration{"order", "muted everyone"};
    case Type::kHandRaised:
      return Narration{"hand", "raised a hand"};
    case Type::kHandLowered:
      if (event.name == event.target) return Narration{"hand", "lowered a hand"};
      return Narration{"hand", "lowered the hand of", event.target};
    case Type::kWhoMayChat:
      return Narration{
          "order", event.text == "everyone" ? "let everyone write" : "let only moderators write"};
    case Type::kWhoMayShare:
      return Narration{"order", event.text == "everyone" ? "let everyone share a screen"
                                                         : "let only moderators share a screen"};
    case Type::kWhoMaySpeak:
      return Narration{
          "order", event.text == "everyone" ? "let everyone speak" : "let only moderators speak"};
    case Type::kWhoMayRecord:
      return Narration{
          "order", event.text == "everyone" ? "let everyone record" : "let only moderators record"};
    case Type::kGiveFloor:
      return Narration{"order", "gave the floor to", event.target};
    case Type::kTakeFloor:
      return Narration{"order", "took the floor back from", event.target};
    case Type::kTitle:
      return Narration{"order", "named the meeting", event.text};
    case Type::kVoteOpened:
      return Narration{"vote", "opened a vote:", event.text.substr(0, event.text.find('\n'))};
    case Type::kBallot:
      return Narration{"ballot", "voted", event.text};
    case Type::kVoteClosed:
      return Narration{"vote", "closed the vote:", event.text};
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

std::string words_for_order(Action action, std::string_view argument) {
  constexpr auto kWords = std::to_array<std::pair<Action, std::string_view>>({
      {Action::kMute, "Mute {}"},
      {Action::kUnmute, "Unmute {}"},
      {Action::kKick, "Remove {}"},
      {Action::kPromote, "Make {} a moderator"},
      {Action::kUnban, "Allow {} back"},
      {Action::kDeleteChat, "Delete the chat"},
      {Action::kMuteMicrophone, "Switch off the microphone of {}"},
      {Action::kMuteAll, "Mute everyone"},
      {Action::kWhoMayChat, "Who may write: {}"},
      {Action::kWhoMayShare, "Who may share a screen: {}"},
      {Action::kWhoMaySpeak, "Who may speak: {}"},
      {Action::kWhoMayRecord, "Who may record: {}"},
      {Action::kDemote, "Make {} a guest"},
      {Action::kGiveFloor, "Give the floor to {}"},
      {Action::kTakeFloor, "Take the floor back from {}"},
      {Action::kOpenVote, "Open the vote"},
      {Action::kCloseVote, "Close the vote"},
      {Action::kEnd, "End the meeting"},
      {Action::kDoor, "The door: {}"},
      {Action::kAdmit, "Admit {}"},
      {Action::kTurnAway, "Refuse {}"},
      {Action::kRaiseHand, "Raise your hand"},
      {Action::kLowerHand, "Lower the hand of {}"},
  });
  if (action == Action::kLowerHand && argument.empty()) return "Lower your hand";
  for (const auto& [known, words] : kWords) {
    if (known == action) return fmt::format(fmt::runtime(words), argument);
  }
  return {};
}

bool is_about_the_name(CallCause cause) {
  using enum CallCause;
  return cause == kNameTaken || cause == kNameKept || cause == kOtherName;
}

bool spares_sound_and_picture(CallCause cause) {
  using enum CallCause;
  return cause == kServerSilent || cause == kAwaitsReopening || cause == kServerFull ||
         cause == kNoRoomForChat;
}

std::string plain_sentence(const CallEvent& event, std::string_view otherwise) {
  if (event.text.empty()) return {};
  if (event.cause == CallCause::kOther) return std::string(otherwise);
  if (const std::string_view known = sentence_for(event.cause); !known.empty())
    return std::string(known);
  std::string sentence = event.text;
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
