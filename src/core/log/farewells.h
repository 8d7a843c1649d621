#pragma once

#include <map>

#include "core/log/leader.h"

namespace lanternhall::control {

// The leaves of members who could not wait to see them logged. Everyone keeps them, and whoever
// leads admits them, also where the run's join is committed only after it has gone. A closing tab
// may only be reloading, so its word is logged as a goodbye, which leaves it on the roster a while.
class Farewells {
 public:
  explicit Farewells(Replica& replica) : replica_(replica) {}

  // Tells everyone that this run ends now. If it is the last, its folder keeps that for the next.
  void say();
  void say_closing();
  void on_closing(const Seat& run) { keep(run, true); }
  void on_submit(const Contact& from, const Submit& submit);
  // It has left for good.
  bool has(MemberId member) const {
    const auto kept = kept_.find(member);
    return kept != kept_.end() && !kept->second.may_reload;
  }
  void poll(Leader* leader);

 private:
  struct Farewell {
    BootId boot{};
    Time heard_at;
    bool may_reload = false;
  };

  bool have_all_others_gone() const;
  void send_to_all(const auto& message);
  void keep(const Seat& run, bool may_reload);

  Replica& replica_;
  std::map<MemberId, Farewell> kept_;
};

}  // namespace lanternhall::control
