#include "session/profile_saver.h"

#include <algorithm>
#include <utility>

namespace lanternhall {
namespace {

constexpr Duration kRetryAfter = 500ms;
constexpr Duration kSwitchSyncedWithin = 1s;

}  // namespace

void ProfileSaver::set_profile(StoredProfile profile) {
  if (profile == profile_) return;
  profile_ = std::move(profile);
  save_profile();
}

void ProfileSaver::save_profile() {
  ++saves_begun_;
  platform_.save(ProfilePart::kWhole, profile_);
}

void ProfileSaver::set_switches(Switches switches) {
  if (std::exchange(profile_.switches, switches) != switches) save_switches();
}

void ProfileSaver::save_switches() {
  ++switches_under_way_;
  platform_.save(ProfilePart::kSwitches, profile_);
  save_profile();
}

void ProfileSaver::after_switches(Time now, Done done) {
  if (switches_under_way_ == 0) return done();
  if (awaiting_switches_.empty()) switches_overdue_ = now + kSwitchSyncedWithin;
  awaiting_switches_.push_back(std::move(done));
}

void ProfileSaver::on_saved(Time now, ProfilePart part, const std::string& failure) {
  note(now, part == ProfilePart::kWhole ? kProfile : kSwitches, failure);
  if (part == ProfilePart::kWhole) {
    ++saves_done_;
  } else if (--switches_under_way_ == 0) {
    answer_those_waiting();
  }
}

void ProfileSaver::on_timer(Time now) {
  if (switches_overdue_ <= now) {
    note(now, kSwitches, "the disk is slow, so a power cut could still undo your last switch");
    answer_those_waiting();
  }
  if (retry_at_ <= now) {
    retry_at_ = kNever;
    retry();
  }
}

void ProfileSaver::answer_those_waiting() {
  switches_overdue_ = kNever;
  for (const Done& done : std::exchange(awaiting_switches_, {})) done();
}

void ProfileSaver::note(Time now, Source source, const std::string& failure) {
  const bool known = std::ranges::count(last_failure_, failure) > 0;
  last_failure_[source] = failure;
  if (failure.empty()) return;
  ++failures_;
  if (!known) on_trouble_(failure);
  if (retry_at_ == kNever) retry_at_ = now + kRetryAfter;
}

void ProfileSaver::retry() {
  if (!last_failure_[kSwitches].empty() && switches_under_way_ == 0) {
    save_switches();
  } else if (!last_failure_[kProfile].empty()) {
    save_profile();
  }
}

void ProfileSaver::finish() {
  retry();
  save_profile();
  last_save_ = saves_begun_;
}

}  // namespace lanternhall
