#include "runtime/state/store.h"

#include <deque>

namespace lanternhall {
namespace {

template <class Work>
std::string failure_of(Work work) {
  try {
    work();
    return {};
  } catch (const std::runtime_error& error) {
    return error.what();
  }
}

std::string failure_of(StateFolder& folder, std::span<const DiskWrite> writes) {
  return failure_of([&] { folder.apply(writes); });
}

}  // namespace

struct Store::Shared {
  EventLoop& loop;
  Done done;  // the loop's thread only; empty once the store is gone

  std::optional<StateFolder> folder;
  std::mutex folder_mutex;

  std::vector<DiskWrite> waiting;
  std::deque<std::pair<DiskRead, std::function<void(Records)>>> reads;
  bool draining = false;
  std::mutex waiting_mutex;

  std::vector<DiskWrite> take_waiting() {
    const std::lock_guard lock(waiting_mutex);
    draining = !waiting.empty();
    return std::exchange(waiting, {});
  }
};

Store::Store(EventLoop& loop, Workers& workers, StateFolder folder, Done done)
    : workers_(workers), shared_(new Shared{loop, std::move(done), std::move(folder)}) {}

Store::~Store() {
  shared_->done = nullptr;
  shared_->take_waiting();
  const std::lock_guard lock(shared_->folder_mutex);
  shared_->folder.reset();
}

void Store::write(DiskWrite write) {
  const std::lock_guard lock(shared_->waiting_mutex);
  shared_->waiting.push_back(std::move(write));
  if (!std::exchange(shared_->draining, true)) workers_.add([shared = shared_] { drain(shared); });
}

void Store::read(const DiskRead& read, std::function<void(Records)> done) {
  const std::lock_guard lock(shared_->waiting_mutex);
  shared_->reads.emplace_back(read, std::move(done));
  workers_.add([shared = shared_] { read_next(shared); });
}

void Store::read_next(const std::shared_ptr<Shared>& shared) {
  const std::lock_guard lock(shared->folder_mutex);
  if (!shared->folder) return;
  std::unique_lock waiting(shared->waiting_mutex);
  auto job = std::move(shared->reads.front());
  shared->reads.pop_front();
  waiting.unlock();
  Records records{job.first.after};
  failure_of([&] { records = shared->folder->read(job.first); });
  shared->loop.post([shared, done = std::move(job.second), records = std::move(records)]() mutable {
    if (shared->done) done(std::move(records));
  });
}

void Store::set_profile(Bytes profile, std::function<void(const std::string&)> done) {
  workers_.add([shared = shared_, profile = std::move(profile), done = std::move(done)] {
    const std::lock_guard lock(shared->folder_mutex);
    if (!shared->folder) return;
    const std::string failure = failure_of([&] { shared->folder->set_profile(profile); });
    shared->loop.post([shared, done, failure] {
      if (shared->done) done(failure);
    });
  });
}

void Store::drain(const std::shared_ptr<Shared>& shared) {
  const std::lock_guard lock(shared->folder_mutex);
  for (auto writes = shared->take_waiting(); !writes.empty(); writes = shared->take_waiting()) {
    const std::string shared_failure = failure_of(*shared->folder, writes);
    // One write must not fail for another's fault.
    const bool retry_alone = !shared_failure.empty() && writes.size() > 1;
    for (const DiskWrite& write : writes) {
      shared->loop.post(
          [shared, id = write.id,
           failure = retry_alone ? failure_of(*shared->folder, {&write, 1}) : shared_failure] {
            if (shared->done) shared->done(id, failure);
          });
    }
  }
}

}  // namespace lanternhall
