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

// The call gives its reasons as clauses for whoever runs it. This gives one plain sentence, which
// is `otherwise` if the reason is of no use to anyone else. An empty reason stays empty.
std::string plain_sentence(std::string_view reason, std::string_view otherwise);

const char* word_for(CallState state);

}  // namespace lanternhall::room
