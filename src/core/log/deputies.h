#pragma once

#include "core/log/replication.h"

namespace lanternhall::control {

// Busy chat at one copy for each member would take the leader's uplink from its media. So the
// leader then names deputies, which fetch entries from it, and has the other members fetch from
// those.
class Deputies {
 public:
  Deputies(Replica& replica, Replication& replication)
      : replica_(replica), replication_(replication) {}

  void on_chat(size_t bytes);
  void poll(Alarm& alarm);
  // How fast the log may grow, as it is spread now.
  double bytes_per_second() const { return fetched_rate_ > 0 ? fetched_rate_ : direct_rate(); }

 private:
  double own_bytes_per_second() const;
  double direct_rate() const;
  double load();
  bool may_fetch(const Progress& member) const;
  std::vector<const Contact*> choose() const;
  MemberId source_for(const Progress& member, const Contact& deputy,
                      std::span<const Contact* const> deputies) const;
  void review();

  Replica& replica_;
  Replication& replication_;
  double recent_cost_ = 0;  // bytes to each member, had the chat gone straight to it; fades
  Time faded_at_ = kLongAgo;
  double fetched_rate_ = 0;  // 0 while there are no deputies
  Time next_review_ = kLongAgo;
};

}  // namespace lanternhall::control
