#pragma once

#include "runtime/state/store.h"
#include "sim/engine/model_disk.h"
#include "swarm/call/facilities.h"

namespace lanternhall::swarm {

// One member's real state folder, across its runs. Only workers touch the disk.
class MemberDisk {
 public:
  using Opened = std::function<void(const StoredState& stored)>;
  // `done` is as long after the asking, by the call's time, as the write really took.
  using Written = std::function<void(WriteId write, Time done)>;

  // Only a disk that `may_age` remembers its past, for a restart with an old one.
  MemberDisk(Facilities& facilities, const Time& now, std::filesystem::path folder, bool may_age,
             Written written);

  // Opens the folder ahead of a run.
  void prepare();
  // `opened` is called on the loop, at once if possible, unless close() comes first.
  void open(Opened opened);
  void write(DiskWrite write);
  void read(const DiskRead& read, std::function<void(Records)> done);
  // Reads and writes under way are never answered.
  void close(scenario::DiskFate fate);

 private:
  struct Loaded {
    StateFolder folder;
    StoredState stored;
  };

  struct Asked {
    Time at;
    Time really_at;
  };

  void proceed();
  void in_background(std::function<void()> work);
  void load();
  Duration note_wait(Time since);
  void on_written(WriteId write);

  Facilities& facilities_;
  const Time& now_;
  std::filesystem::path folder_;
  Written written_;
  std::optional<sim::ModelDisk> past_;
  Opened opened_;
  std::optional<StoredState> replacement_;
  Time asked_to_open_;
  std::vector<Asked> unanswered_;
  uint32_t runs_ended_ = 0;
  bool closing_ = false;
  bool busy_ = false;  // a worker has the next two
  std::unique_ptr<Loaded> loaded_;
  std::unique_ptr<Store> store_;
};

}  // namespace lanternhall::swarm
