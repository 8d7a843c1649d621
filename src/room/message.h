#pragma once

#include <optional>
#include <variant>

#include "lanternhall/call.h"

// What a page may ask of its room. These JSON messages may change in any release. The page sends
// {"number":7,"request":{"do":"chat","text":"hello"}}, and no number is done twice. The room sends
// {"answer":7,"error":""}, with "request" if the call will answer under that id, and {"view":{...}}
// with the fields that meet/page/types.js lists.
namespace lanternhall::room {

struct Chat {
  std::string text;
};
// A line that an earlier page sent and got no answer to, and the last index that that page had.
struct DoubtedChat {
  std::string text;
  uint64_t after = 0;
};
// For the very member that the page showed, if it gives the id.
struct Order {
  Action action = Action::kMute;
  CallMember target;
};
// An action that takes a name, a word or nothing.
struct ByName {
  Action action = Action::kUnban;
  std::string target;
};
// It is not asked of the call if chat has come after the index that the page has shown.
struct DeleteChat {
  std::string scope;
  uint64_t shown = 0;
};
struct CastBallot {
  uint64_t vote = 0;
  std::string choice;
};
struct SendMessage {
  std::string body;
  CallMember to;  // with no name, everyone
  uint64_t life_ms = 0;
};
struct Watch {
  WatchOptions options;
  std::vector<std::string> pins;  // the user's own, which the room keeps for the next page
};
struct Switch {
  Track track = Track::kAudio;
  bool on = false;
  bool with_sound = false;  // of a screen
};
struct Leave {};
struct React {
  std::string reaction;
};
struct Record {
  bool on = false;
};
// Whether the page shows the panel, which changes every second.
struct ShowQuality {
  bool on = false;
};
struct SetClock {
  uint64_t unix_ms = 0;
  int utc_offset_minutes = 0;
};
// The answer has the files.
struct Save {
  std::string what;
  uint64_t meeting = 0;  // for signed minutes, the index of any of its events
  uint64_t shown = 0;    // they are not given until the storage has the event with this index

  bool is_signed() const { return what == "signed_minutes" || what == "earlier_signed_minutes"; }
};

using PageRequest =
    std::variant<Chat, DoubtedChat, Order, ByName, DeleteChat, CastBallot, SendMessage, Watch,
                 Switch, Leave, React, Record, ShowQuality, SetClock, Save>;

struct PageMessage {
  uint64_t number = 0;                 // 0 if it has none that can be read
  std::optional<PageRequest> request;  // nothing if it is not understood
};

inline constexpr size_t kMaxMessageBytes = 64 << 10;

PageMessage parse_message(std::string_view text);

}  // namespace lanternhall::room
