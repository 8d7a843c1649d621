#pragma once

#include <nlohmann/json.hpp>

#include "lanternhall/call.h"

namespace lanternhall::room {

// The page's reactions, which travel as posts of the form {"reaction":"agree"}.
class Reactions {
 public:
  // Nothing for a reaction that the page does not have.
  static std::optional<std::string> body_of(std::string_view reaction);

  // False if the post is some other application's.
  bool take(const CallEvent& post);
  // The last few, numbered so that a page shows each once.
  const nlohmann::json& latest() const { return latest_; }

 private:
  nlohmann::json latest_ = nlohmann::json::array();
};

}  // namespace lanternhall::room
