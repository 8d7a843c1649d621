#pragma once

#include <filesystem>
#include <functional>
#include <mutex>

#include "session/groups.h"
#include "web/greeting.h"

namespace lanternhall::web {

// Throws std::runtime_error, naming the file and the cause. The list is never empty.
std::vector<Group> load_groups(const std::filesystem::path& file);

// The operator's list of groups, which may change while the server runs.
class GroupsFile {
 public:
  using Tell = std::function<void(const std::string& words)>;

  // The list is empty until the file exists. Throws like load_groups().
  GroupsFile(std::filesystem::path file, Greeting own, Tell tell);

  // Reads the file again. If it is wrong, the last good list stays.
  void refresh();
  // For pages. From any thread.
  std::string text() const;

 private:
  std::string load() const;

  std::filesystem::path file_;
  Greeting own_;
  Tell tell_;
  std::string fault_;  // that the operator has been told of
  mutable std::mutex mutex_;
  std::string text_;
};

}  // namespace lanternhall::web
