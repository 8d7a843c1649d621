#include "runtime/state/mark_file.h"

#include <fcntl.h>
#include <isa-l/crc.h>
#include <sys/stat.h>

#include "runtime/os/files.h"

namespace lanternhall {
namespace {

// The mark as a blob, its checksum, and zeros. It lies within one sector, so it changes whole.
using Image = std::array<uint8_t, 64>;

uint32_t checksum(ByteView mark) { return crc32_gzip_refl(0, mark.data(), mark.size()); }

}  // namespace

MarkFile::MarkFile(const std::filesystem::path& file) : path_(std::filesystem::absolute(file)) {
  make_private_folder(path_.parent_path());
  file_ = Descriptor(checked(open(path_.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, S_IRUSR | S_IWUSR),
                             path_.native()));
  if (std::filesystem::file_size(path_) >= sizeof(Image)) return;
  put({});
  sync_to_disk(path_.parent_path());
}

Bytes MarkFile::read(const std::filesystem::path& file) {
  Image image{};
  const Descriptor opened(open(file.c_str(), O_RDONLY | O_CLOEXEC));
  if (pread(opened.get(), image.data(), image.size(), 0) < 0) return {};
  Reader in(image);
  const ByteView mark = in.blob();
  const bool whole = in.fixed<uint32_t>() == checksum(mark) && in.ok();
  return whole ? Bytes(mark.begin(), mark.end()) : Bytes{};
}

void MarkFile::put(ByteView mark) {
  Image image{};
  Writer out(image);
  out.blob(mark);
  out.fixed(checksum(mark));
  checked(pwrite(file_.get(), image.data(), image.size(), 0), path_.native());
}

std::string MarkFile::write(ByteView mark) {
  try {
    // The next run would not find a mark that went to a deleted or replaced file.
    if (!is_named(file_, path_)) *this = MarkFile(path_);
  } catch (const std::system_error& error) {
    return error.what();
  }
  put(mark);
  checked(fdatasync(file_.get()), path_.native());
  return {};
}

}  // namespace lanternhall
