#pragma once

#include <optional>

#include "lanternhall/call.h"

// The call's events and reasons, as they are put to people who are not engineers.
namespace lanternhall::room {

inline constexpr std::string_view kCutOff =
    "The meeting cannot be reached just now, and this page keeps trying.";

// Reads as the author's name, `words` and `object`.
struct Narration {
  std::string_view kind;
  std::string_view words;
  std::string object;
};

// Nothing for an event that neither the chat nor the minutes tell of.
std::optional<Narration> narration_of(const CallEvent& event);
bool deletes_chat(const CallEvent& event);
bool deletes_all_meetings_chat(const CallEvent& event);
// As on its button. Empty for a request that is neither a moderator's order nor about a hand.
std::string words_for_order(Action action, std::string_view argument);

// The call gives its reasons as clauses for whoever runs it. This gives one plain sentence for the
// event's reason, which is `otherwise` if that is of no use to anyone else. An empty reason stays
// empty.
std::string plain_sentence(const CallEvent& event, std::string_view otherwise);

bool is_about_the_name(CallCause cause);
bool spares_sound_and_picture(CallCause cause);

const char* word_for(CallState state);

}  // namespace lanternhall::room
