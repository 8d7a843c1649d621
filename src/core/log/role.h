#pragma once

#include <memory>
#include <variant>

#include "core/log/leader.h"

namespace lanternhall {

enum class JoinStatus : uint8_t { kJoining, kMember, kLeft, kKicked, kRefused };

namespace control {

// The part that this run plays in the log. Only become() changes it.
//
//   Starting -> Following <-> Leading, and from any of them to Stopped
class Role {
 public:
  // The peer has had no input yet.
  struct Starting {};
  // This also covers having no leader, and standing for election.
  struct Following {};
  struct Leading {
    std::unique_ptr<Leader> leader;
  };
  struct Stopped {
    JoinStatus status;
  };
  using State = std::variant<Starting, Following, Leading, Stopped>;

  explicit Role(Replica& replica) : replica_(replica) {}

  void become(State next);
  // Steps down if the term is later than this peer's.
  void adopt_term(Term term);
  void step_down();
  // Aborts unless the replica satisfies this role's invariants. They must hold between any two
  // inputs.
  void check() const;

  bool is_starting() const { return std::holds_alternative<Starting>(state_); }
  bool is_stopped() const { return std::holds_alternative<Stopped>(state_); }
  // Null unless it leads.
  Leader* leader() const {
    const auto* leading = std::get_if<Leading>(&state_);
    return leading ? leading->leader.get() : nullptr;
  }
  JoinStatus join_status() const;
  bool shows_roster() const;
  // Empty unless shows_roster().
  const Roster& roster() const;

 private:
  Replica& replica_;
  State state_;
  Term last_led_ = 0;
};

}  // namespace control
}  // namespace lanternhall
