#pragma once

#include <filesystem>
#include <map>

#include "runtime/os/descriptor.h"
#include "runtime/os/workers.h"
#include "swarm/notes/note.h"

namespace lanternhall::swarm {

// What one thread must still know of its calls after its machine has lost power. It is a file in
// the state folder, to which each run of the machine appends the violations that its checkers find,
// and the notes of the calls that no other machine follows. A power cut loses at most what was
// added since the last sync, just as it loses the notes that were on their way to a neighbour.
class Notebook {
 public:
  struct Finding {
    check::Violation kind{};
    check::Example example;
  };
  struct Chapter {
    std::vector<Note> notes;
    std::vector<Finding> findings;
  };

  // Keeps what the file holds, up to any record that a power cut has torn. This and sync() throw
  // std::system_error if the disk fails.
  explicit Notebook(std::filesystem::path file);

  // What earlier runs wrote of that call. It is handed over only once.
  Chapter take_earlier(uint64_t call);

  void add(uint64_t call, const Note& note);
  void add(const Finding& finding);
  // Begins to put all that was added on disk, unless the last sync is still under way. The peers
  // share that disk, so it waits until there is a finding or something of a log to save.
  void sync();

 private:
  size_t read_records(ByteView bytes);
  void add_record(ByteView body);

  std::filesystem::path path_;
  Descriptor file_;
  std::map<uint64_t, Chapter> earlier_;
  Bytes unwritten_;
  bool must_sync_ = false;
  std::atomic<bool> is_syncing_ = false;
  std::atomic<int> failure_ = 0;
  Workers writer_{1};
};

// Checks the log and the generations across all the runs that wrote these notes, which no checker
// that ran with them could do. Timings are left to those checkers.
check::Results audit(const check::CallTruth& truth, std::span<const Note> notes, Time end);

}  // namespace lanternhall::swarm
