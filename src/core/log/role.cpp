#include "core/log/role.h"

#include "core/base/require.h"

namespace lanternhall::control {

void Role::become(State next) {
  const LogStore& store = replica_.store;
  LANTERNHALL_REQUIRE(!is_stopped() && next.index() != state_.index());
  LANTERNHALL_REQUIRE(!std::holds_alternative<Starting>(next));
  if (std::holds_alternative<Leading>(next)) {
    LANTERNHALL_REQUIRE(!is_starting() && store.voted_for() == replica_.id());
    LANTERNHALL_REQUIRE(store.term() > last_led_);
    last_led_ = store.term();
  }
  const bool steps_down = leader() != nullptr && std::holds_alternative<Following>(next);
  state_ = std::move(next);
  if (!leader()) replica_.host.end_hosting();
  if (steps_down) {
    // The wait leaves a rival, or a successor, time to win.
    replica_.leader.forget();
    replica_.leader.suspect_after(kPatience / 2);
  }
  check();
}

void Role::adopt_term(Term term) {
  if (term <= replica_.store.term()) return;
  if (leader()) step_down();
  replica_.raise_term(term);
}

void Role::step_down() {
  leader()->on_stepping_down();
  become(Role::Following{});
}

void Role::check() const {
  const LogStore& store = replica_.store;
  LANTERNHALL_REQUIRE(replica_.ledger().applied() <= replica_.commit());
  if (is_stopped()) return;
  LANTERNHALL_REQUIRE(replica_.commit() <= store.last() && store.end().term <= store.term());
  // A snapshot covers only applied entries, and the disk holds nothing that memory has not.
  LANTERNHALL_REQUIRE(store.base() <= replica_.ledger().applied() &&
                      store.durable() <= store.last());
  if (const Leader* leading = leader()) {
    LANTERNHALL_REQUIRE(leading->term() == store.term() && store.end().term == store.term());
  } else {
    LANTERNHALL_REQUIRE(!replica_.host.is_self());
  }
}

// A newcomer or a restarted peer passes through old rosters while it catches up, and must not show
// them.
bool Role::shows_roster() const {
  return replica_.attendance.is_current() ||
         (last_led_ != 0 && replica_.ledger().device(replica_.id()));
}

const Roster& Role::roster() const {
  static const Roster kNobodyYet;
  return shows_roster() ? replica_.ledger().roster() : kNobodyYet;
}

JoinStatus Role::join_status() const {
  if (const auto* stopped = std::get_if<Stopped>(&state_)) return stopped->status;
  return replica_.attendance.incarnation() != 0 ? JoinStatus::kMember : JoinStatus::kJoining;
}

}  // namespace lanternhall::control
