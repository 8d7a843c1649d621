#include "swarm/call/member_disk.h"

namespace lanternhall::swarm {

MemberDisk::MemberDisk(Facilities& facilities, const Time& now, std::filesystem::path folder,
                       bool may_age, Written written)
    : facilities_(facilities), now_(now), folder_(std::move(folder)), written_(std::move(written)) {
  if (may_age) past_.emplace(scenario::Range{}, Random(0));
}

void MemberDisk::prepare() {
  in_background([this] { load(); });
}

void MemberDisk::load() {
  StateFolder folder(folder_);
  StoredState stored = folder.load();
  loaded_ = std::make_unique<Loaded>(Loaded{std::move(folder), std::move(stored)});
}

void MemberDisk::open(Opened opened) {
  opened_ = std::move(opened);
  asked_to_open_ = boot_time();
  proceed();
}

void MemberDisk::write(DiskWrite write) {
  if (past_) past_->finish_next(past_->begin(write, now_));
  unanswered_.push_back({now_, boot_time()});
  store_->write(std::move(write));
}

void MemberDisk::read(const DiskRead& read, std::function<void(Records)> done) {
  store_->read(
      read, [this, run = runs_ended_, done = std::move(done)](Records records, const std::string&) {
        if (run == runs_ended_) done(std::move(records));
      });
}

Duration MemberDisk::note_wait(Time since) {
  const Duration wait = boot_time() - since;
  facilities_.longest_disk_wait = std::max(facilities_.longest_disk_wait, wait);
  return wait;
}

void MemberDisk::on_written(WriteId write) {
  const Time done = unanswered_.front().at + note_wait(unanswered_.front().really_at);
  unanswered_.erase(unanswered_.begin());
  if (closing_) return proceed();
  written_(write, done);
}

void MemberDisk::close(scenario::DiskFate fate) {
  if (past_) past_->lose_power(fate, now_);
  if (fate == scenario::DiskFate::kEmpty) replacement_.emplace();
  if (fate == scenario::DiskFate::kOld && past_) replacement_ = past_->stored();
  opened_ = nullptr;
  closing_ = true;
  ++runs_ended_;
  proceed();
}

void MemberDisk::proceed() {
  if (busy_ || (closing_ && !unanswered_.empty())) return;
  if (std::exchange(closing_, false)) {
    in_background([this, replacement = std::exchange(replacement_, std::nullopt)] {
      store_.reset();
      loaded_.reset();
      if (!replacement) return;
      std::filesystem::remove_all(folder_);
      if (replacement->header.empty() && replacement->records.empty()) return;
      const auto first =
          replacement->records.begin() + static_cast<ptrdiff_t>(replacement->missing);
      const DiskWrite all{.header = replacement->header,
                          .snapshot = replacement->snapshot,
                          .skip = replacement->missing,
                          .append = {first, replacement->records.end()}};
      StateFolder(folder_).apply({&all, 1});
    });
  } else if (opened_ && !loaded_) {
    prepare();
  } else if (opened_) {
    const std::unique_ptr<Loaded> loaded = std::move(loaded_);
    store_ = std::make_unique<Store>(
        facilities_.loop, *facilities_.machine.disk_workers, std::move(loaded->folder),
        [this](WriteId write, const std::string& failure) {
          if (!failure.empty()) {
            throw std::runtime_error(
                "a write to the disk of --state-dir failed, so there is no result: " + failure);
          }
          on_written(write);
        });
    note_wait(asked_to_open_);
    std::exchange(opened_, nullptr)(loaded->stored);
  }
}

void MemberDisk::in_background(std::function<void()> work) {
  busy_ = true;
  facilities_.machine.disk_workers->add([this, work = std::move(work)] {
    std::exception_ptr failure;
    try {
      work();
    } catch (const std::runtime_error&) {
      failure = std::current_exception();
    }
    facilities_.loop.post([this, failure] {
      if (failure) std::rethrow_exception(failure);
      busy_ = false;
      proceed();
    });
  });
}

}  // namespace lanternhall::swarm
