#include "session/groups.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <cctype>
#include <charconv>

#include "core/gateway/protocol.h"
#include "session/text.h"

namespace lanternhall {
namespace {

constexpr uint32_t kHeaviest = 1'000'000;
constexpr size_t kMostGroups = 256;

std::string in_small_letters(std::string_view text) {
  std::string small(text);
  for (char& letter : small) letter = static_cast<char>(std::tolower(static_cast<uint8_t>(letter)));
  return small;
}

std::vector<std::string_view> words_in(std::string_view text, std::string_view separators) {
  std::vector<std::string_view> words;
  while (!text.empty()) {
    const std::string_view word = text.substr(0, text.find_first_of(separators));
    if (!word.empty()) words.push_back(word);
    text.remove_prefix(std::min(word.size() + 1, text.size()));
  }
  return words;
}

Result<Group> read_group(std::string_view line) {
  const std::vector<std::string_view> words = words_in(line, " \t,");
  if (words.size() != 3 && words.size() != 1 + 2 * gateway::kMostServers)
    return Failure{"it needs a weight, then one server or three, and then the URL of each"};
  Group group;
  const char* const last = words[0].data() + words[0].size();
  const auto [end, error] = std::from_chars(words[0].data(), last, group.weight);
  if (error != std::errc{} || end != last || group.weight > kHeaviest)
    return Failure{fmt::format("its weight must be a whole number from 0 to {}", kHeaviest)};
  const size_t count = words.size() / 2;
  for (size_t place = 1; place <= count; ++place) {
    const Result<HostPort> server = read_host_port(in_small_letters(words[place]));
    if (!server) return Failure{server.why()};
    if (server->port == 0) return Failure{"a server needs its real port, not 0"};
    const std::string url = as_origin(words[count + place]);
    if (!site_of(url)) {
      return Failure{fmt::format("'{}' is no URL such as https://a.example, with no path",
                                 printable(words[count + place]))};
    }
    if (std::ranges::count(group.servers, *server) + std::ranges::count(group.urls, url) > 0)
      return Failure{"it has a server or a URL twice"};
    group.servers.push_back(*server);
    group.urls.push_back(url);
  }
  return group;
}

uint64_t weight_of(std::span<const Group> groups) {
  uint64_t total = 0;
  for (const Group& group : groups) total += group.weight;
  return total;
}

}  // namespace

bool have_one_in_common(std::span<const HostPort> some, std::span<const HostPort> others) {
  const auto are_alike = [](const HostPort& a, const HostPort& b) {
    return a.port == b.port && in_small_letters(a.host) == in_small_letters(b.host);
  };
  return std::ranges::find_first_of(some, others, are_alike) != some.end();
}

std::string Group::names() const {
  std::vector<std::string> each(servers.size());
  std::ranges::transform(servers, each.begin(), [](const HostPort& one) { return to_string(one); });
  return fmt::format("{}", fmt::join(each, ","));
}

Result<std::vector<Group>> read_groups(std::string_view text) {
  if (text.size() > kMostBytesOfGroups) return Failure{"it is too long"};
  std::vector<Group> groups;
  for (size_t number = 1; !text.empty(); ++number) {
    const std::string_view whole = text.substr(0, text.find('\n'));
    text.remove_prefix(std::min(whole.size() + 1, text.size()));
    const std::string_view line = trimmed(whole.substr(0, whole.find('#')));
    if (line.empty()) continue;
    const auto bad = [number](std::string_view why) {
      return Failure{fmt::format("line {} is wrong: {}", number, why)};
    };
    Result<Group> group = read_group(line);
    if (!group) return bad(group.why());
    const auto overlaps = [&](const Group& earlier) {
      return earlier.has_any_of(group->servers) ||
             std::ranges::find_first_of(earlier.urls, group->urls) != earlier.urls.end();
    };
    if (std::ranges::any_of(groups, overlaps))
      return bad("an earlier group has one of its servers or URLs");
    // A page that had yet to hear of it would take its links for old ones of the first group.
    if (!groups.empty() && group->servers.size() == 1)
      return bad("only the first group can be a lone server");
    if (groups.size() == kMostGroups)
      return bad(fmt::format("there can be only {} groups", kMostGroups));
    groups.push_back(std::move(*group));
  }
  if (!groups.empty() && weight_of(groups) == 0)
    return Failure{"every weight is 0, so no group would take a new call"};
  return groups;
}

std::string to_string(std::span<const Group> groups) {
  std::string text;
  for (const Group& group : groups)
    text += fmt::format("{} {} {}\n", group.weight, group.names(), fmt::join(group.urls, ","));
  return text;
}

const Group& draw_group(std::span<const Group> groups, uint64_t random) {
  const uint64_t total = weight_of(groups);
  LANTERNHALL_REQUIRE(total > 0);
  uint64_t left = random % total;
  for (; left >= groups.front().weight; groups = groups.subspan(1)) left -= groups.front().weight;
  return groups.front();
}

bool pass_over(std::span<Group> groups, uint64_t random) {
  Group& drawn = groups[&draw_group(groups, random) - groups.data()];
  if (drawn.weight == weight_of(groups)) return false;
  drawn.weight = 0;
  return true;
}

const Group& group_with(std::span<const Group> groups, std::span<const HostPort> servers) {
  const auto named =
      std::ranges::find_if(groups, [&](const Group& group) { return group.has_any_of(servers); });
  return named != groups.end() ? *named : groups.front();
}

bool is_url(std::string_view text) {
  const std::string small = in_small_letters(trimmed(text));
  return small.starts_with("http://") || small.starts_with("https://");
}

std::string as_origin(std::string_view url) {
  std::string origin = in_small_letters(url);
  if (origin.ends_with('/')) origin.pop_back();
  if (origin.ends_with(origin.starts_with("https") ? ":443" : ":80"))
    origin.resize(origin.rfind(':'));
  return origin;
}

Result<HostPort> site_of(const std::string& origin) {
  if (!gateway::host_in(origin))
    return Failure{"it is no URL such as https://meet.example, with no path"};
  const std::string authority = origin.substr(origin.find('/') + 2);
  const bool has_port = !authority.ends_with(']') && authority.find(':') != std::string::npos;
  return read_host_port(authority + (has_port ? "" : origin.starts_with("https") ? ":443" : ":80"));
}

}  // namespace lanternhall
