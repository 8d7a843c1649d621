#pragma once

#include <map>

#include "core/log/leader.h"

namespace lanternhall::control {

// Remembers the leaves of members who could not wait until those were logged. Every member keeps
// them, and whoever leads puts them into the log, even if that run's join is committed only after
// it has gone. A tab that says that it is closing may only be reloading, so that is logged as a
// goodbye, which leaves the member on the roster for a short while.
class Farewells {
 public:
  explicit Farewells(Replica& replica) : replica_(replica) {}

  // Tells everyone that this run ends now. If it is the last, its folder keeps that for the next.
  void say();
  void say_closing();
  void on_closing(const RunId& run) { keep(run, true); }
  void on_submit(const Contact& from, const Submit& submit);
  // The member has left for good, and is not just reloading.
  bool has(MemberId member) const {
    const auto kept = kept_.find(member);
    return kept != kept_.end() && !kept->second.may_reload;
  }
  bool have_all_others_gone() const;
  void poll(Leader* leader);

 private:
  struct Farewell {
    BootId boot{};
    Time heard_at;
    bool may_reload = false;
  };

  void send_to_all(const auto& message);
  void keep(const RunId& run, bool may_reload);

  Replica& replica_;
  std::map<MemberId, Farewell> kept_;
};

}  // namespace lanternhall::control
