#include "web/site.h"

#define ZLIB_CONST
#include <fmt/format.h>
#include <zlib.h>

#include <fstream>

#include "core/crypto/cipher_suite.h"

namespace lanternhall::web {
namespace {

namespace fs = std::filesystem;

// Only these kinds are served, so a folder given by mistake shows no keys or databases.
const std::map<fs::path, std::string_view> kTypes{
    {".css", "text/css; charset=utf-8"},
    {".html", "text/html; charset=utf-8"},
    {".js", "text/javascript; charset=utf-8"},
    {".png", "image/png"},
    {".svg", "image/svg+xml"},
    {".txt", "text/plain; charset=utf-8"},
    {".wasm", "application/wasm"},
};

ByteView bytes_of(const std::string& text) {
  return {reinterpret_cast<const uint8_t*>(text.data()), text.size()};
}

std::string gzip(const std::string& plain) {
  constexpr int kWindowWithGzipHeader = MAX_WBITS + 16;
  z_stream stream{.next_in = bytes_of(plain).data(), .avail_in = static_cast<uInt>(plain.size())};
  LANTERNHALL_REQUIRE(deflateInit2(&stream, Z_DEFAULT_COMPRESSION, Z_DEFLATED,
                                   kWindowWithGzipHeader, MAX_MEM_LEVEL,
                                   Z_DEFAULT_STRATEGY) == Z_OK);
  std::string packed(deflateBound(&stream, plain.size()), '\0');
  stream.next_out = reinterpret_cast<Bytef*>(packed.data());
  stream.avail_out = packed.size();
  LANTERNHALL_REQUIRE(deflate(&stream, Z_FINISH) == Z_STREAM_END);
  packed.resize(stream.total_out);
  deflateEnd(&stream);
  return packed;
}

Site::File load(const fs::path& path, std::string_view type) {
  std::string plain(fs::file_size(path), '\0');
  if (!std::ifstream(path, std::ios::binary).read(plain.data(), std::ssize(plain)))
    throw std::runtime_error("cannot read " + path.string());
  // The tag is weak because it stands for both encodings.
  return {type, fmt::format("W/\"{:016x}\"", real_suite().short_hash({}, bytes_of(plain))), plain,
          gzip(plain)};
}

}  // namespace

Site::Site(const fs::path& folder) {
  if (!fs::is_regular_file(folder / "index.html")) {
    throw std::runtime_error(fmt::format(
        "there is no page in {}. `make serve` builds it, and --page-dir names another folder",
        folder.string()));
  }
  for (const fs::directory_entry& entry : fs::recursive_directory_iterator(folder)) {
    const auto type = kTypes.find(entry.path().extension());
    if (type == kTypes.end() || !entry.is_regular_file()) continue;
    files_.emplace("/" + entry.path().lexically_relative(folder).generic_string(),
                   load(entry.path(), type->second));
  }
}

const Site::File* Site::find(std::string_view target) const {
  // Mail and chat programs add queries to links.
  std::string path(target.substr(0, target.find('?')));
  if (path.ends_with('/')) path += "index.html";
  const auto found = files_.find(path);
  return found == files_.end() ? nullptr : &found->second;
}

fs::path default_page_folder() {
  const fs::path programs = fs::read_symlink("/proc/self/exe").parent_path();
  const fs::path installed = programs.parent_path() / "share/lanternhall/page";
  return fs::exists(installed) ? installed : programs / "page";
}

}  // namespace lanternhall::web
