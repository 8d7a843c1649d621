#pragma once

#include <functional>

#include "core/base/release.h"
#include "web/site.h"

namespace lanternhall::web {

// The installed page, and those of the last releases that this server has run.
//
// Visitors get the page of the release at which the servers were finalised. So while three servers
// are replaced one at a time, all give out the same page and have its files. The page before that
// one is kept too, for tabs that are still open and may load more of its files.
class Sites {
 public:
  // Where earlier pages are kept, since an upgrade replaces the installed one.
  struct Archive {
    std::filesystem::path folder;
    std::function<Release()> finalised;  // for any thread
  };
  using Tell = std::function<void(const std::string& words)>;

  // Throws std::runtime_error if the installed page cannot be read. Trouble with the archive is
  // only told.
  Sites(const std::filesystem::path& installed, std::optional<Archive> archive, const Tell& tell);

  // The one that answers a request for `target`.
  const Site& serving(std::string_view target) const;

 private:
  void load_earlier(const Archive& archive);

  std::function<Release()> finalised_ = this_release;
  std::map<Release, Site> sites_;
};

}  // namespace lanternhall::web
