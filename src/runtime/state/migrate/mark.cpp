#include "runtime/state/migrate/mark.h"

#include <fcntl.h>
#include <isa-l/crc.h>
#include <unistd.h>

#include <array>

#include "runtime/os/descriptor.h"

namespace lanternhall {

Bytes read_mark(const std::filesystem::path& file) {
  std::array<uint8_t, 64> image{};  // the mark as a blob, its checksum, and zeros
  const Descriptor opened(open(file.c_str(), O_RDONLY | O_CLOEXEC));
  if (pread(opened.get(), image.data(), image.size(), 0) < 0) return {};
  Reader in(image);
  const ByteView mark = in.blob();
  const bool whole =
      in.fixed<uint32_t>() == crc32_gzip_refl(0, mark.data(), mark.size()) && in.ok();
  return whole ? Bytes(mark.begin(), mark.end()) : Bytes{};
}

}  // namespace lanternhall
