#pragma once

#include <span>

#include "session/host_port.h"

// One page name can serve many groups of servers. Groups share nothing, and a call stays in the
// one that its invite names.
namespace lanternhall {

// Where the page's server lists them. The answer is empty if it has no groups.
inline constexpr std::string_view kGroupsPath = "/groups";
inline constexpr size_t kMostBytesOfGroups = 256 * 1024;

// Whatever their capitals.
bool have_one_in_common(std::span<const HostPort> some, std::span<const HostPort> others);

struct Group {
  uint32_t weight = 0;            // its share of new calls
  std::vector<HostPort> servers;  // as in --servers. Only the first group may have just one
  std::vector<std::string> urls;  // where browsers find each

  bool has_any_of(std::span<const HostPort> names) const {
    return have_one_in_common(servers, names);
  }
  // With commas between.
  std::string names() const;
  friend bool operator==(const Group&, const Group&) = default;
};

// Each line has a weight, the servers and their URLs, or is empty. A # begins a comment. If there
// are any groups, one of them takes new calls.
Result<std::vector<Group>> read_groups(std::string_view text);
std::string to_string(std::span<const Group> groups);

// These need a list from read_groups() that is not empty.
const Group& draw_group(std::span<const Group> groups, uint64_t random);
// The same draw then gives another. False, and nothing changes, if no other takes new calls.
bool pass_over(std::span<Group> groups, uint64_t random);
// A call from before there were groups may know the first one's servers by other names.
const Group& group_with(std::span<const Group> groups, std::span<const HostPort> servers);

// It begins with http:// or https://.
bool is_url(std::string_view text);
// As a browser writes it.
std::string as_origin(std::string_view url);
// The host and TCP port of such an origin.
Result<HostPort> site_of(const std::string& origin);

}  // namespace lanternhall
