#include "core/log/replica/unmute_times.h"

namespace lanternhall::control {

UnmuteTimes::Unmute UnmuteTimes::last_unmute(MemberId member) const {
  const auto found = last_.find(member);
  return found != last_.end() ? found->second : Unmute{};
}

Time UnmuteTimes::own() const {
  const Unmute seen = last_unmute(replica_.id());
  return seen.position == told_.position ? std::min(seen.at, told_.at) : seen.at;
}

void UnmuteTimes::tell(MemberId member) {
  const Unmute last = last_unmute(member);
  if (last.position == 0) return;
  if (replica_.ledger().may_read(member))
    replica_.post.send_urgently(member, Unmuted{last.position, replica_.now() - last.at});
}

void UnmuteTimes::on_unmuted(const Unmuted& unmuted) {
  const Time at = replica_.now() - unmuted.age;
  if (unmuted.position > told_.position || (unmuted.position == told_.position && at < told_.at))
    told_ = {unmuted.position, at};
}

void UnmuteTimes::on_applied(std::span<const MemberId> were_silenced, bool was_held) {
  const Ledger& ledger = replica_.ledger();
  std::erase_if(last_, [&](const auto& each) { return !ledger.device(each.first); });
  for (const MemberId member : were_silenced) {
    if (ledger.roster().silenced(member) || (was_held && member == replica_.id())) continue;
    last_[member] = {ledger.applied(), was_held ? replica_.started : replica_.now()};
  }
}

}  // namespace lanternhall::control
