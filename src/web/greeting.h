#pragma once

#include <future>
#include <string>

#include "core/gateway/protocol.h"

namespace lanternhall::web {

// What a server tells each page that connects.
struct Greeting {
  // See gateway::Turn.
  struct Mapping {
    std::string inner;
    std::string outer;
  };

  uint16_t udp_port = 0;
  bool wants_token = false;
  bool wants_statistics = false;
  std::vector<std::string> servers;  // the keeper's three, or none
  std::vector<std::string> urls;     // where browsers find each, or a lone server if known
  size_t place = 0;                  // its own, in both
  std::string page_url;              // the one origin of the page, which any of them may serve
  std::vector<std::string> turn_urls;
  std::string turn_secret;
  std::shared_future<Mapping> turn_mapping;

  // Throws std::runtime_error, naming the option that is wrong.
  void check() const;
  // Begins to look the mapping up. Pages are greeted without it meanwhile.
  void locate_turn();
  // What `start` is told. Where it would not trust the page's address, this server's leads there.
  std::string url_for_links() const;
  // An encoded gateway::Welcome.
  Bytes welcome(const Address& page, Duration unix_time) const;
};

}  // namespace lanternhall::web
