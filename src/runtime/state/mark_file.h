#pragma once

#include <filesystem>

#include "core/base/wire.h"
#include "runtime/os/descriptor.h"

namespace lanternhall {

// Holds a member's mark (see DiskWrite::mark) outside its state folder. All throw
// std::system_error, naming the file and the cause.
class MarkFile {
 public:
  // Creates what is missing. The file has all its room from then on, so a disk that fills later
  // refuses no mark.
  explicit MarkFile(const std::filesystem::path& file);

  // Empty if there is none that can be read. It needs no right to write, and does not throw.
  static Bytes read(const std::filesystem::path& file);
  // On disk when it returns, unless the file has gone and cannot be made again. Then it gives the
  // cause, and the next write tries again.
  [[nodiscard]] std::string write(ByteView mark);

 private:
  void put(ByteView mark);

  std::filesystem::path path_;
  Descriptor file_;
};

}  // namespace lanternhall
