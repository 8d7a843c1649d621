#pragma once

#include <filesystem>
#include <map>
#include <string>

namespace lanternhall::web {

// The page's files. They are read once, so an upgrade on disk never serves a mix of two releases.
class Site {
 public:
  struct File {
    std::string_view type;
    std::string tag;  // for ETag
    std::string plain;
    std::string gzipped;
  };

  // Throws std::runtime_error, naming the cause.
  explicit Site(const std::filesystem::path& folder);

  // `target` is that of an HTTP request.
  const File* find(std::string_view target) const;

 private:
  std::map<std::string, File, std::less<>> files_;
};

// Where the page is built or installed, beside this program.
std::filesystem::path default_page_folder();

}  // namespace lanternhall::web
