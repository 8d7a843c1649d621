#include "room/reactions.h"

#include <algorithm>
#include <array>

namespace lanternhall::room {
namespace {

constexpr size_t kMostKept = 8;
constexpr auto kReactions =
    std::to_array<std::string_view>({"agree", "disagree", "bravo", "thanks", "laugh", "unsure"});

}  // namespace

std::optional<std::string> Reactions::body_of(std::string_view reaction) {
  if (std::ranges::count(kReactions, reaction) == 0) return std::nullopt;
  return nlohmann::json{{"reaction", reaction}}.dump();
}

bool Reactions::take(const CallEvent& post) {
  const auto body = nlohmann::json::parse(post.text, nullptr, /*allow_exceptions=*/false);
  const auto reaction = body.find("reaction");
  if (reaction == body.end() || !reaction->is_string() || !body_of(reaction->get<std::string>()))
    return false;
  if (latest_.size() == kMostKept) latest_.erase(latest_.begin());
  latest_.push_back({{"number", post.index}, {"name", post.name}, {"reaction", *reaction}});
  return true;
}

}  // namespace lanternhall::room
