#include "room/captions.h"

#include <algorithm>

namespace lanternhall::room {
namespace {

constexpr Duration kShownFor = 8s;
constexpr size_t kMostShown = 3;

}  // namespace

bool Captions::take(Time now, const CallEvent& message) {
  const auto body = nlohmann::json::parse(message.text, nullptr, /*allow_exceptions=*/false);
  const auto text = body.find("caption");
  if (text == body.end() || !text->is_string()) return false;
  auto own = std::ranges::find(captions_, message.name, &Caption::name);
  if (own == captions_.end()) own = captions_.insert(own, {message.name});
  own->text = text->get<std::string>();
  own->until = now + kShownFor;
  if (own->text.empty()) captions_.erase(own);
  if (captions_.size() > kMostShown) captions_.erase(captions_.begin());
  return true;
}

bool Captions::tick(Time now) {
  return std::erase_if(captions_, [now](const Caption& one) { return one.until <= now; }) > 0;
}

nlohmann::json Captions::shown() const {
  nlohmann::json list = nlohmann::json::array();
  for (const Caption& one : captions_) list.push_back({{"name", one.name}, {"text", one.text}});
  return list;
}

}  // namespace lanternhall::room
