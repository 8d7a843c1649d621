#include "runtime/keeper/machine_memory.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <linux/magic.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/vfs.h>

namespace lanternhall::keeper {

// systemd clears a service's shared memory when it stops, and gives it a folder under /run instead.
std::optional<Descriptor> open_in_memory(std::string_view name, size_t bytes) {
  const char* given = std::getenv("RUNTIME_DIRECTORY");
  const std::string path = fmt::format("{}/lanternhall-{}", given ? given : "/dev/shm", name);
  Descriptor file(open(path.c_str(), O_RDWR | O_CREAT | O_NOFOLLOW | O_CLOEXEC, 0600));
  struct stat status {};
  struct statfs system {};
  if (fstat(file.get(), &status) != 0 || status.st_uid != geteuid() ||
      fstatfs(file.get(), &system) != 0 || system.f_type != TMPFS_MAGIC ||
      posix_fallocate(file.get(), 0, static_cast<off_t>(bytes)) != 0)
    return std::nullopt;
  return file;
}

std::shared_ptr<HostWatch::Memory> map_host_notes(uint64_t name) {
  using Memory = HostWatch::Memory;
  static_assert(std::is_trivially_copyable_v<Memory>);
  const auto file = open_in_memory(fmt::format("hosts-{:016x}", name), sizeof(Memory));
  if (!file) return nullptr;
  void* mapped = mmap(nullptr, sizeof(Memory), PROT_READ | PROT_WRITE, MAP_SHARED, file->get(), 0);
  if (mapped == MAP_FAILED) return nullptr;
  return {static_cast<Memory*>(mapped), [](Memory* memory) { munmap(memory, sizeof(Memory)); }};
}

}  // namespace lanternhall::keeper
