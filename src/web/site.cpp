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

std::string read(const fs::path& path) {
  std::string text(fs::file_size(path), '\0');
  if (!std::ifstream(path, std::ios::binary).read(text.data(), std::ssize(text)))
    throw std::runtime_error("cannot read " + path.string());
  return text;
}

// A host that is serving the folder never shows half a file.
void write(const fs::path& path, const std::string& text) {
  const fs::path draft = path.string() + ".new";
  fs::create_directories(path.parent_path());
  if (!std::ofstream(draft, std::ios::binary).write(text.data(), std::ssize(text)).flush())
    throw std::runtime_error("cannot write " + path.string());
  fs::rename(draft, path);
}

std::string hash_of(const std::string& text) {
  return fmt::format("{:016x}", real_suite().short_hash({}, bytes_of(text)));
}

// The tag is weak because it stands for every encoding.
Site::File file_of(const std::string& plain, std::string_view type) {
  return {type, fmt::format("W/\"{}\"", hash_of(plain)), plain, gzip(plain)};
}

// Mail and chat programs add queries to links.
std::string path_in(std::string_view target) {
  std::string path(target.substr(0, target.find('?')));
  return path.ends_with('/') ? path + "index.html" : path;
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
    File file = file_of(read(entry.path()), type->second);
    if (const fs::path packed = entry.path().string() + ".br"; fs::is_regular_file(packed))
      file.brotli = read(packed);
    files_.emplace("/" + entry.path().lexically_relative(folder).generic_string(), std::move(file));
  }
  // A later release names this one's page in the same way when it serves it, so this must not
  // change.
  std::string contents;
  for (const auto& [path, file] : files_) contents += path + file.tag;
  base_ = fmt::format("/r/{}/", hash_of(contents));
  for (const auto& [path, file] : files_) {
    if (!path.ends_with(".html")) continue;
    constexpr std::string_view kHead = "<head>";
    std::string text = file.plain;
    if (const size_t head = text.find(kHead); head != std::string::npos) {
      const std::string base = base_ + path.substr(1, path.rfind('/'));
      text.insert(head + kHead.size(), fmt::format("\n  <base href=\"{}\">", base));
    }
    documents_.emplace(path, file_of(text, file.type));
  }
}

// No document is served under a release's name, since a link made from it would not last.
const Site::File* Site::find(std::string_view target) const {
  const bool names_release = is_immutable(target);
  if (names_release) target.remove_prefix(base_.size() - 1);
  const auto document = documents_.find(path_in(target));
  if (document == documents_.end()) return find_original(target);
  return names_release ? nullptr : &document->second;
}

const Site::File* Site::find_original(std::string_view target) const {
  const auto found = files_.find(path_in(target));
  return found == files_.end() ? nullptr : &found->second;
}

// The documents come last, so that none names a file that is not there yet.
void Site::write_to(const fs::path& folder) const {
  const auto write_each_form = [&](const std::string& path, const File& file) {
    write(folder / path, file.plain);
    write(folder / (path + ".gz"), file.gzipped);
    if (!file.brotli.empty()) write(folder / (path + ".br"), file.brotli);
  };
  for (const auto& [path, file] : files_) {
    if (!documents_.contains(path)) write_each_form(base_.substr(1) + path.substr(1), file);
  }
  for (const auto& [path, file] : documents_) write_each_form(path.substr(1), file);
}

void Site::copy_to(const fs::path& folder) const {
  std::map<fs::path, const std::string*> wanted;
  for (const auto& [path, file] : files_) {
    wanted[folder / path.substr(1)] = &file.plain;
    if (!file.brotli.empty()) wanted[folder / (path.substr(1) + ".br")] = &file.brotli;
  }
  fs::create_directories(folder);
  for (const fs::directory_entry& entry : fs::recursive_directory_iterator(folder)) {
    if (!entry.is_regular_file()) continue;
    const auto found = wanted.find(entry.path());
    const bool is_right = found != wanted.end() && read(entry.path()) == *found->second;
    is_right ? void(wanted.erase(found)) : void(fs::remove(entry.path()));
  }
  for (const auto& [path, text] : wanted) write(path, *text);
}

fs::path default_page_folder() {
  const fs::path programs = fs::read_symlink("/proc/self/exe").parent_path();
  const fs::path installed = programs.parent_path() / "share/lanternhall/page";
  return fs::exists(installed) ? installed : programs / "page";
}

}  // namespace lanternhall::web
