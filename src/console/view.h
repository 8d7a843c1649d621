#pragma once

#include <map>

#include "runtime/session/native_session.h"
#include "session/figures.h"

namespace lanternhall {

// The requests that the call answers, under the names that users give them.
struct Verb {
  std::string_view name;
  RequestKind kind;
  std::string_view argument;  // empty if it takes none
  bool argument_optional = false;
};

inline constexpr std::array kVerbs{
    Verb{"chat", RequestKind::kChat, "text"},
    Verb{"mute", RequestKind::kMute, "target"},
    Verb{"unmute", RequestKind::kUnmute, "target"},
    Verb{"kick", RequestKind::kKick, "target"},
    Verb{"unban", RequestKind::kUnban, "target"},
    Verb{"promote", RequestKind::kPromote, "target"},
    Verb{"replace_invite", RequestKind::kReplaceInvite},
    Verb{"move", RequestKind::kMove, "to", true},
    Verb{"transfer_host", RequestKind::kTransferHost, "to", true},
    Verb{"delete_chat", RequestKind::kDeleteChat},
    Verb{"reopen", RequestKind::kReopen, kForce, true},
    Verb{"set_council", RequestKind::kSetCouncil, "council"},
    Verb{"post", RequestKind::kPost, "body"},
    Verb{"recording", RequestKind::kRecording, "to"},
    Verb{"hand", RequestKind::kRaiseHand},
    Verb{"lower_hand", RequestKind::kLowerHand, "target", true},
    Verb{"mute_microphone", RequestKind::kMuteMicrophone, "target"},
    Verb{"mute_all", RequestKind::kMuteAll},
    Verb{"who_may_chat", RequestKind::kWhoMayChat, "to"},
    Verb{"who_may_share", RequestKind::kWhoMayShare, "to"},
    Verb{"end", RequestKind::kEnd},
    Verb{"door", RequestKind::kDoor, "to"},
    Verb{"admit", RequestKind::kAdmit, "target"},
    Verb{"turn_away", RequestKind::kTurnAway, "target"},
    Verb{"demote", RequestKind::kDemote, "target"},
    Verb{"who_may_join", RequestKind::kWhoMayJoin, "to"},
    Verb{"who_may_speak", RequestKind::kWhoMaySpeak, "to"},
    Verb{"who_may_record", RequestKind::kWhoMayRecord, "to"},
    Verb{"give_floor", RequestKind::kGiveFloor, "target"},
    Verb{"take_floor", RequestKind::kTakeFloor, "target"},
    Verb{"title", RequestKind::kSetTitle, "text"},
    Verb{"open_vote", RequestKind::kOpenVote, "question"},
    Verb{"close_vote", RequestKind::kCloseVote},
    Verb{"vote", RequestKind::kVote, "choice"},
    Verb{"message", RequestKind::kMessage, "body"},
};

inline const Verb* find_verb(std::string_view name) {
  const auto* found = std::ranges::find(kVerbs, name, &Verb::name);
  return found == kVerbs.end() ? nullptr : found;
}

inline Request request_for(const Verb& verb, RequestId id, std::string_view argument) {
  Request request{id, verb.kind};
  (takes_text(verb.kind) ? request.text : request.target) = argument;
  if (verb.kind == RequestKind::kOpenVote && argument.find('\n') == argument.npos)
    request.text += "\nYes\nNo\nAbstain";
  return request;
}

// What a peer shows on stdout and takes on stdin: JSON lines for programs, or a chat for people.
class View {
 public:
  // Port names, as in "audio_in", and the addresses that they got. A camera may have several.
  using Addresses = std::map<std::string, std::vector<Address>>;

  virtual ~View() = default;

  virtual void on_ready(const Addresses& addresses) = 0;
  virtual void on_event(const Event& event) = 0;
  virtual void on_sdp(const std::string& speaker, VideoTrack track,
                      const std::filesystem::path& file) = 0;
  virtual void on_warning(const std::string& text) = 0;
  // The cause of an exit with an error. True if the view has shown it where stderr goes.
  virtual bool shows_failure(std::string_view /*line*/) { return false; }
  virtual void on_ready_to_sleep() = 0;
  // Empty at the end of input.
  virtual void on_input(std::string_view chunk) = 0;
  // The process was stopped, as by Ctrl-Z, and runs again.
  virtual void on_continued() {}
};

}  // namespace lanternhall
