#include "support/leave_watch.h"

#include <gtest/gtest.h>

namespace lanternhall::story {
namespace {

constexpr Duration kPromptLeave = 3s;
constexpr Duration kLongestLeave = 21s;
constexpr Duration kStepCountsFor = 2500ms;

}  // namespace

void LeaveWatch::on_told(Time now, MemberId member) {
  leaves_.try_emplace(member, Leave{now, seated_.contains(member)});
}

void LeaveWatch::on_trace(Time now, const Trace& step) {
  const bool commits = step.kind == TraceKind::kVotersChanged;
  if (!commits && step.kind != TraceKind::kVotersProposed && step.kind != TraceKind::kStood) return;
  seats_moved_at_ = now;
  if (commits) seated_.clear();
  seated_.insert(step.voters.begin(), step.voters.end());
  for (auto& [member, leave] : leaves_) leave.seated |= seated_.contains(member);
}

void LeaveWatch::on_ended(Time now, MemberId member) {
  const auto found = leaves_.extract(member);
  if (!found) return;
  const auto [told, seated] = found.mapped();
  const bool moved = seated && seats_moved_at_ > told - kStepCountsFor;
  if (now - told <= (moved ? kLongestLeave : kPromptLeave)) return;
  ADD_FAILURE() << "a leave took " << to_seconds(now - told) << " s"
                << (moved ? "" : ", though no seat of the leaver was being handed on");
}

void LeaveWatch::finish(Time now) {
  while (!leaves_.empty()) on_ended(now, leaves_.begin()->first);
}

}  // namespace lanternhall::story
