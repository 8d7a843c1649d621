#pragma once

#include <optional>
#include <variant>

#include "lanternhall/call.h"

// What a page may ask of its room. docs/meet.md lists the messages.
namespace lanternhall::room {

struct Chat {
  std::string text;
};
// For the very member that the page showed, if it gives the id.
struct Order {
  Action action = Action::kMute;
  CallMember target;
};
// An action that knows its target only by name, or has none.
struct ByName {
  Action action = Action::kUnban;
  std::string target;
};
struct Watch {
  WatchOptions options;
  std::vector<std::string> pins;  // the user's own, which the room keeps for the next page
};
struct Switch {
  Track track = Track::kAudio;
  bool on = false;
};
struct Leave {};

using PageRequest = std::variant<Chat, Order, ByName, Watch, Switch, Leave>;

struct PageMessage {
  uint64_t number = 0;                 // 0 if it has none that can be read
  std::optional<PageRequest> request;  // nothing if it is not understood
};

inline constexpr size_t kMaxMessageBytes = 64 << 10;

PageMessage parse_message(std::string_view text);

}  // namespace lanternhall::room
