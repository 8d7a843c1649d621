#include "runtime/keeper/commit_mark.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <linux/magic.h>
#include <sys/stat.h>
#include <sys/vfs.h>

#include "core/crypto/cipher_suite.h"
#include "core/keeper/wire/encoding.h"
#include "runtime/os/files.h"

namespace lanternhall::keeper {
namespace {

namespace fs = std::filesystem;

constexpr size_t kMarkBytes = 32;  // within one sector, so a power cut does not tear it

Bytes with_checksum(const CommitMark::Note& note) {
  Bytes bytes = encode(note);
  const uint64_t checksum = real_suite().short_hash({}, bytes);
  bytes.resize(kMarkBytes);
  Writer(std::span(bytes).last(sizeof checksum)).fixed(checksum);
  return bytes;
}

}  // namespace

fs::path CommitMark::path_beside(const fs::path& store) { return store.native() + "-mark"; }

CommitMark CommitMark::beside(const fs::path& store) {
  const fs::path path = path_beside(store);
  if (!fs::exists(path))
    write_private_file(path, std::string(kMarkBytes, '\0'), IfPresent::kKeep, Lasting::kYes);
  return CommitMark(Descriptor(checked(open(path.c_str(), O_RDWR | O_CLOEXEC), path.native())));
}

// systemd clears a service's shared memory when it stops, and gives it a folder under /run instead.
std::optional<CommitMark> CommitMark::in_memory(uint64_t name) {
  const char* given = std::getenv("RUNTIME_DIRECTORY");
  const std::string path =
      fmt::format("{}/lanternhall-keeper-{:016x}", given ? given : "/dev/shm", name);
  Descriptor file(open(path.c_str(), O_RDWR | O_CREAT | O_NOFOLLOW | O_CLOEXEC, 0600));
  struct stat status {};
  struct statfs system {};
  if (fstat(file.get(), &status) != 0 || status.st_uid != geteuid() ||
      fstatfs(file.get(), &system) != 0 || system.f_type != TMPFS_MAGIC ||
      posix_fallocate(file.get(), 0, kMarkBytes) != 0)
    return std::nullopt;
  return CommitMark(std::move(file));
}

std::optional<CommitMark::Note> CommitMark::read() const {
  Bytes bytes(kMarkBytes);
  if (pread(file_.get(), bytes.data(), bytes.size(), 0) <= 0) return std::nullopt;
  Reader in(bytes);
  const auto note = read_as<Note>(in);
  return with_checksum(note) == bytes ? std::optional(note) : std::nullopt;
}

void CommitMark::write(const Note& note) const {
  constexpr std::string_view kFailure = "cannot mark the commit";
  const Bytes bytes = with_checksum(note);
  checked(pwrite(file_.get(), bytes.data(), bytes.size(), 0), kFailure);
  checked(fdatasync(file_.get()), kFailure);
}

}  // namespace lanternhall::keeper
