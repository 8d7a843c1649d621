#include "runtime/session/group_choice.h"

#include <fmt/format.h>

#include "core/base/wire.h"
#include "core/gateway/protocol.h"
#include "runtime/net/http_client.h"
#include "runtime/os/entropy.h"
#include "runtime/os/or_throw.h"
#include "session/groups.h"
#include "session/text.h"

namespace lanternhall {
namespace {

// For each of the name's addresses, since one of three servers may be down.
constexpr Duration kAnswersWithin = 3s;

// Empty if the site has no such page.
std::string fetch(const std::string& origin, std::string_view path) {
  constexpr unsigned kOk = 200;
  constexpr unsigned kNotFound = 404;
  const Url url{.is_secure = origin.starts_with("https"),
                .authority = origin.substr(origin.find('/') + 2),
                .site = or_throw(site_of(origin)),
                .target = std::string(path)};
  const HttpAnswer answer =
      ask_site({.url = url, .patience = kAnswersWithin, .most_body_bytes = kMostBytesOfGroups});
  if (answer.status == kNotFound) return {};
  if (answer.status == kOk) return answer.body;
  throw std::runtime_error(fmt::format("its answer is {}", answer.status));
}

// A call can begin only where a quorum of the servers can store it.
bool can_store(const Group& group) {
  size_t needed = group.urls.size() / 2 + 1;
  for (const std::string& url : group.urls) {
    try {
      fetch(url, "/healthz");
      if (--needed == 0) return true;
    } catch (const std::runtime_error&) {
      continue;
    }
  }
  return false;
}

}  // namespace

std::string draw_servers_of(std::string_view page_url) {
  const std::string url = as_origin(trimmed(page_url));
  try {
    std::vector<Group> groups = or_throw(read_groups(fetch(url, kGroupsPath)));
    if (groups.empty()) throw std::runtime_error("it lists none, so name its servers as ADDR:PORT");
    const auto draw = Reader(random_secret()).fixed<uint64_t>();
    while (!can_store(draw_group(groups, draw)) && pass_over(groups, draw)) continue;
    return draw_group(groups, draw).names();
  } catch (const std::runtime_error& error) {
    throw std::runtime_error(
        printable(fmt::format("cannot get the groups of {}: {}", url, error.what())));
  }
}

}  // namespace lanternhall
