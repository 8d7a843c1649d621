#include "web/sites.h"

#include <set>

namespace lanternhall::web {

namespace fs = std::filesystem;

Sites::Sites(const fs::path& installed, std::optional<Archive> archive, const Tell& tell) {
  const Site& own = sites_.emplace(this_release(), installed).first->second;
  if (!archive) return;
  finalised_ = archive->finalised;
  try {
    own.copy_to(archive->folder / to_string(this_release()));
  } catch (const std::runtime_error& error) {
    tell(std::string("the page cannot be kept for the next upgrade: ") + error.what());
  }
  try {
    load_earlier(*archive);
  } catch (const std::runtime_error& error) {
    tell(std::string("an earlier release's page cannot be served: ") + error.what());
  }
}

// Pages that nobody can be given any more are deleted.
void Sites::load_earlier(const Archive& archive) {
  std::set<Release, std::greater<>> kept;
  std::error_code missing;
  for (const fs::directory_entry& entry : fs::directory_iterator(archive.folder, missing)) {
    if (const auto release = Release::parse(entry.path().filename().native()))
      kept.insert(*release);
  }
  int wanted = 2;
  for (const Release release : kept) {
    const fs::path folder = archive.folder / to_string(release);
    if (release <= archive.finalised() && wanted-- > 0) {
      sites_.try_emplace(release, folder);
    } else if (release != this_release()) {
      fs::remove_all(folder);
    }
  }
}

const Site& Sites::serving(std::string_view target) const {
  for (const auto& [release, site] : sites_) {
    if (site.is_immutable(target)) return site;
  }
  // A server that was installed afresh has only its own.
  return sites_.lower_bound(finalised_())->second;
}

}  // namespace lanternhall::web
