#pragma once

#include <functional>

#include "session/platform.h"

namespace lanternhall {

// Keeps a change to the profile or the switches pending until it is stored, and tells of trouble
// with storage once for each spell of it.
class ProfileSaver {
 public:
  using Done = std::function<void()>;
  using OnTrouble = std::function<void(std::string_view failure)>;

  ProfileSaver(Platform& platform, StoredProfile profile, OnTrouble on_trouble)
      : platform_(platform), profile_(std::move(profile)), on_trouble_(std::move(on_trouble)) {}

  const StoredProfile& profile() const { return profile_; }
  void set_profile(StoredProfile profile);
  void set_switches(Switches switches);
  // Calls `done` once they would outlast a power cut, or trouble has been reported.
  void after_switches(Time now, Done done);
  // Tries once more to store what is pending, after every write so far.
  void finish();
  // The profile is on disk as it stands.
  bool is_stored() const { return saves_done_ == saves_begun_ && last_failure_[kProfile].empty(); }
  bool has_finished() const { return saves_done_ >= last_save_; }

  void on_saved(Time now, ProfilePart part, const std::string& failure);
  // The log's own writes and reads are repeated by the core.
  void on_log_written(Time now, const std::string& failure) { note(now, kLog, failure); }
  void on_log_unreadable(Time now, const std::string& failure) { note(now, kReads, failure); }
  void on_timer(Time now);
  Time deadline() const { return std::min(switches_overdue_, retry_at_); }
  uint64_t failures() const { return failures_; }

 private:
  enum Source : uint8_t { kLog, kProfile, kSwitches, kReads, kSources };

  void save_profile();
  void save_switches();
  void answer_those_waiting();
  void retry();
  void note(Time now, Source source, const std::string& failure);

  Platform& platform_;
  StoredProfile profile_;
  OnTrouble on_trouble_;
  uint64_t saves_begun_ = 0;  // these three count those of the whole profile
  uint64_t saves_done_ = 0;
  uint64_t last_save_ = UINT64_MAX;
  size_t switches_under_way_ = 0;
  std::vector<Done> awaiting_switches_;
  Time switches_overdue_ = kNever;
  Time retry_at_ = kNever;
  std::array<std::string, kSources> last_failure_;
  uint64_t failures_ = 0;
};

}  // namespace lanternhall
