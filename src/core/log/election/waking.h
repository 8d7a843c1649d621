#pragma once

#include <set>

#include "core/log/replica/replica.h"

namespace lanternhall::control {

// A host whose clock has leapt by as much as ends a meeting has either been away from that meeting,
// or has not: the leap was only its clock's, or the servers and all other members made it too. It
// does nothing as host until it knows which.
class Waking {
 public:
  enum class Finding : uint8_t { kNoneYet, kWentOn, kWasAway };

  explicit Waking(Replica& replica) : replica_(replica) {}

  // For any other member, which tells its host of the leap, and leaves it the time to find out.
  // The host answers once all whom it heard have leapt alike.
  void tell(Duration leap);
  bool awaits_host(Alarm& alarm);

  void ask(Duration leap);
  void on_members_leap(MemberId member, Duration leap);
  void cancel();
  bool is_asking() const { return own_.has_value(); }
  Finding poll(Alarm& alarm);

 private:
  struct Leap {
    Duration length{};
    Time at = kLongAgo;
  };

  bool is_shared_by_servers(Duration leap) const;
  bool is_shared_by_members() const { return has_company_ && awaited_.empty(); }
  Time end_of_wait(const Leap& leap) const;

  Replica& replica_;
  std::optional<Leap> own_;
  std::set<MemberId> awaited_;  // those whom a host heard until the leap, or another member's host
  bool has_company_ = false;
  Leap told_;
  Time tell_at_;
};

}  // namespace lanternhall::control
