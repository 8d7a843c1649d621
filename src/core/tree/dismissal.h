#pragma once

#include <map>

#include "core/tree/survey.h"

namespace lanternhall::tree {

// Delays a kick for a moment, so that its target's children can move to other parents first and
// notice nothing. The delay is bounded, so a target gains nothing by keeping its children.
class Dismissal {
 public:
  Dismissal(Surroundings& around, const Survey& survey) : around_(around), survey_(survey) {}

  // The host calls this each time that the kick is offered to the log.
  bool may_kick(MemberId target) {
    const Time now = around_.now();
    std::erase_if(waits_, [&](const auto& each) { return !is_target(each.first); });
    Wait& wait = waits_.try_emplace(target, Wait{now, now}).first->second;
    wait.offered_at = now;
    around_.run_soon();
    if (!survey_.has_children(target) || now - wait.began >= kLongestWait) return true;
    around_.send(target, Dismiss{2 * kLongestWait});
    return false;
  }
  // For the host: a kick of the member is on its way into the log.
  bool is_target(MemberId member) const {
    const auto wait = waits_.find(member);
    return wait != waits_.end() && around_.now() - wait->second.offered_at < 2 * kLongestWait;
  }

  void on(MemberId from, const Dismiss& dismiss) {
    if (from == around_.call.host) around_.host_role.dismiss_for(dismiss.lasts);
  }

 private:
  static constexpr Duration kLongestWait = kReportInterval;

  struct Wait {
    Time began;
    Time offered_at;
  };

  Surroundings& around_;
  const Survey& survey_;
  std::map<MemberId, Wait> waits_;
};

}  // namespace lanternhall::tree
