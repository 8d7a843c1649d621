#pragma once

#include <string>

#include "core/gateway/protocol.h"

namespace lanternhall::web {

// What a server tells each page that connects.
struct Greeting {
  // A page that stays is greeted again long before its password for TURN runs out.
  static constexpr Duration kTurnPasswordLasts = 1h;
  static constexpr Duration kRepeatEvery = 20min;

  uint16_t udp_port = 0;
  bool has_keeper = false;
  std::vector<std::string> servers;  // the keeper's three, or none
  std::vector<std::string> urls;     // of those servers' pages, or of a lone server's if known
  size_t place = 0;                  // its own, in both
  std::vector<std::string> turn_urls;
  std::string turn_secret;

  // Throws std::runtime_error, naming the option that is wrong.
  void check() const;
  // An encoded gateway::Welcome.
  Bytes welcome(const Address& page, Duration unix_time) const;
};

}  // namespace lanternhall::web
