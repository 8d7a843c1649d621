#pragma once

#include <filesystem>
#include <map>
#include <string>

namespace lanternhall::web {

// The page's files. They are read once, so an upgrade on disk never serves a mix of two releases.
//
// A release is named by a hash of all its files, and they are served under /r/NAME/. What is under
// that name never changes, so browsers and any host in between may keep it for good. Only the HTML
// documents have names that last from one release to the next. Each is given a <base> element that
// leads to its own release's files.
class Site {
 public:
  struct File {
    std::string_view type;
    std::string tag;  // for ETag
    std::string plain;
    std::string gzipped;
    std::string brotli;  // empty unless the build made one, which takes seconds for a module
  };

  // Throws std::runtime_error, naming the cause.
  explicit Site(const std::filesystem::path& folder);

  // `target` is that of an HTTP request. A file's own name works without the release's too.
  const File* find(std::string_view target) const;
  bool is_immutable(std::string_view target) const { return target.starts_with(base_); }
  // As it is in the folder, for a server that has the page under a path of its own.
  const File* find_original(std::string_view target) const;
  // For a static host. Files of other releases that are already there stay, for open pages.
  void write_to(const std::filesystem::path& folder) const;
  // Makes the folder one from which the same Site can be read.
  void copy_to(const std::filesystem::path& folder) const;

 private:
  using Files = std::map<std::string, File, std::less<>>;

  Files files_;
  Files documents_;  // with their <base>
  std::string base_;
};

// Where the page is built or installed, beside this program.
std::filesystem::path default_page_folder();

}  // namespace lanternhall::web
