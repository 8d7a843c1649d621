#pragma once

#include "core/tree/survey.h"

namespace lanternhall::tree {

// A kick waits a moment for its target's children to move, so that they notice nothing.
// The wait is bounded, so a target gains nothing by keeping them.
class Dismissal {
 public:
  Dismissal(Surroundings& around, const Survey& survey) : around_(around), survey_(survey) {}

  // For the host, each time that the kick is offered to the log.
  bool may_kick(MemberId target) {
    const Time now = around_.now();
    if (target != target_ || now - began_ > 2 * kLongestWait) {
      target_ = target;
      began_ = now;
    }
    if (!survey_.has_children(target) || now - began_ >= kLongestWait) return true;
    around_.send(target, Dismiss{kLongestWait});
    return false;
  }

  void on(MemberId from, const Dismiss& dismiss) {
    if (from != around_.log.host()) return;
    dismissed_until_ = around_.now() + dismiss.lasts;
    around_.run_soon();
  }
  // This peer is about to be kicked.
  bool dismissed() const { return around_.now() < dismissed_until_; }

 private:
  static constexpr Duration kLongestWait = kReportInterval;

  Surroundings& around_;
  const Survey& survey_;
  MemberId target_ = kNobody;
  Time began_ = kLongAgo;
  Time dismissed_until_ = kLongAgo;
};

}  // namespace lanternhall::tree
