#include "room/quality/path_window.h"

namespace lanternhall::room {
namespace {

Traffic between(const CallPath::Way& before, const CallPath::Way& after) {
  if (after.arrived < before.arrived) return {};  // a new link
  const int64_t lost = after.lost - before.lost;
  return {after.arrived - before.arrived + lost, lost, std::min(before.queue_ms, after.queue_ms)};
}

}  // namespace

void PathWindow::add(const CallStats& stats) {
  std::map<std::string, CallPath> of_members;
  for (const std::string& name : stats.members) of_members.insert(totals_.extract(name));
  totals_ = std::move(of_members);

  if (changes_.size() == kReadings) changes_.pop_front();
  RecentPaths& change = changes_.emplace_back();
  for (const CallPath& path : stats.paths) {
    CallPath& before = totals_.try_emplace(path.name, path).first->second;
    change[path.name] = {.direct = path.direct,
                         .round_trip_ms = path.round_trip_ms,
                         .in = between(before.in, path.in),
                         .out = between(before.out, path.out)};
    before = path;
  }
}

RecentPaths PathWindow::recent() const {
  RecentPaths sums;
  for (const RecentPaths& change : changes_) {
    for (const auto& [name, path] : change) {
      RecentPath& sum = sums[name];
      sum.heard = &change == &changes_.back();
      sum.direct = path.direct;
      sum.round_trip_ms = path.round_trip_ms;
      sum.in += path.in;
      sum.out += path.out;
    }
  }
  return sums;
}

}  // namespace lanternhall::room
