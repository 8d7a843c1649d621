#pragma once

#include <filesystem>
#include <optional>

#include "core/base/ids.h"
#include "runtime/os/descriptor.h"

namespace lanternhall::keeper {

// Names one commit of a store. A store that is put back uses its numbers again, but never a tag.
struct Commit {
  uint64_t number = 0;
  uint64_t tag = 0;

  friend bool operator==(const Commit&, const Commit&) = default;
  static void fields(auto& self, auto& codec) { codec.fixed(self.number, self.tag); }
};

// A small file that names a store's last commit, and so shows from outside whether the store still
// has it. It is written before anything of that commit is confirmed.
class CommitMark {
 public:
  struct Note {
    Commit commit;
    uint64_t custody = 0;  // see ServerConfig

    static void fields(auto& self, auto& codec) {
      codec(self.commit);
      codec.fixed(self.custody);
    }
  };

  static std::filesystem::path path_beside(const std::filesystem::path& store);
  // It outlasts a power cut, but is rolled back with its disk. Throws std::system_error.
  static CommitMark beside(const std::filesystem::path& store);
  // It outlasts the process and a rollback of the disk, but no reboot. Nothing if the machine has
  // no such place.
  static std::optional<CommitMark> in_memory(uint64_t name);

  // Nothing if it is new or damaged.
  std::optional<Note> read() const;
  // Throws std::system_error.
  void write(const Note& note) const;

 private:
  explicit CommitMark(Descriptor file) : file_(std::move(file)) {}

  Descriptor file_;
};

}  // namespace lanternhall::keeper
