#pragma once

#include <nlohmann/json.hpp>

#include "core/base/time.h"
#include "lanternhall/call.h"

namespace lanternhall::room {

// The live captions of typists and bots. Each is a message whose body is {"caption":"text"}, and
// replaces its author's last. An empty one takes that away.
class Captions {
 public:
  // Both say whether shown() has changed.
  bool take(Time now, const CallEvent& message);
  bool tick(Time now);
  nlohmann::json shown() const;

 private:
  struct Caption {
    std::string name;
    std::string text;
    Time until;
  };

  std::vector<Caption> captions_;
};

}  // namespace lanternhall::room
