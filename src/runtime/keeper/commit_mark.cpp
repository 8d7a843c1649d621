#include "runtime/keeper/commit_mark.h"

#include <fcntl.h>
#include <fmt/format.h>

#include "core/crypto/cipher_suite.h"
#include "core/keeper/wire/encoding.h"
#include "runtime/keeper/machine_memory.h"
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

std::optional<CommitMark> CommitMark::in_memory(uint64_t name) {
  std::optional<Descriptor> file = open_in_memory(fmt::format("keeper-{:016x}", name), kMarkBytes);
  return file ? std::optional(CommitMark(std::move(*file))) : std::nullopt;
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
