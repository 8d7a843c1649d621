#include "web/groups_file.h"

#include <fmt/format.h>

#include <fstream>
#include <utility>

#include "runtime/net/addresses.h"
#include "session/text.h"

namespace lanternhall::web {
namespace {

std::runtime_error unusable(const std::filesystem::path& file, std::string_view why) {
  return std::runtime_error(
      printable(fmt::format("the groups file {} cannot be used: {}", file.string(), why)));
}

}  // namespace

std::vector<Group> load_groups(const std::filesystem::path& file) {
  std::string text(kMostBytesOfGroups + 1, '\0');
  text.resize(std::ifstream(file).read(text.data(), std::ssize(text)).gcount());
  Result<std::vector<Group>> groups = read_groups(text);
  if (!groups) throw unusable(file, groups.why());
  if (groups->empty()) throw unusable(file, "it cannot be read, or lists no group");
  return std::move(*groups);
}

GroupsFile::GroupsFile(std::filesystem::path file, Greeting own, Tell tell)
    : file_(std::move(file)), own_(std::move(own)), tell_(std::move(tell)) {
  text_ = load();  // NOLINT(cppcoreguidelines-prefer-member-initializer): it reads text_
}

std::string GroupsFile::load() const {
  std::error_code unknown;
  if (file_.empty() || (text().empty() && !std::filesystem::exists(file_, unknown) && !unknown))
    return {};
  const std::vector<Group> groups = load_groups(file_);
  const auto is_https = [](const std::string& url) { return url.starts_with("https"); };
  std::vector<HostPort> own_servers;
  own_servers.reserve(own_.servers.size());
  for (const std::string& name : own_.servers) own_servers.push_back(parse_host_port(name));
  for (const Group& group : groups) {
    if (is_https(own_.page_url) && !std::ranges::all_of(group.urls, is_https))
      throw unusable(file_, "the page has HTTPS, so browsers can use no server that lacks it");
    if (group.has_any_of(own_servers) && group.urls != own_.urls)
      throw unusable(file_, "this server's group needs the same lists as --servers and --urls");
  }
  // Old links would otherwise lead to a group that has never had their calls.
  if (!own_servers.empty() && !group_with(groups, own_servers).has_any_of(own_servers))
    throw unusable(file_, "it lacks this server's group");
  return to_string(groups);
}

void GroupsFile::refresh() {
  try {
    const std::string loaded = load();
    fault_.clear();
    std::unique_lock lock(mutex_);
    if (std::exchange(text_, loaded) == loaded) return;
    lock.unlock();
    tell_("pages now get the new list of groups in " + file_.string());
  } catch (const std::runtime_error& error) {
    if (std::exchange(fault_, error.what()) != error.what())
      tell_(fault_ + ". Pages still get the last good list");
  }
}

std::string GroupsFile::text() const {
  const std::lock_guard lock(mutex_);
  return text_;
}

}  // namespace lanternhall::web
