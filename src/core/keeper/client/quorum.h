#pragma once

#include <list>

#include "core/keeper/client/connection.h"

namespace lanternhall::keeper {

// Holds a client's connections to all servers, and combines the reports of those that belong to the
// call's keeper into one View.
class Quorum {
 public:
  using Members = std::vector<Connection*>;

  explicit Quorum(ClientContext& context);

  void set_servers(const std::vector<Address>& addresses);
  // Ends the connections to any other keeper.
  void follow_keeper();
  std::list<Connection>& all() { return connections_; }
  // One connection for each server of the call's keeper that has been met.
  const Members& members() const { return members_; }
  size_t needed() const { return quorum_of(view_.servers); }
  const View& view() const { return view_; }
  bool in_touch() const;
  // Too many servers have left a request unanswered for long. A new client is neither silent nor in
  // touch.
  bool is_silent() const;
  Duration round_trip() const { return slowest(&Connection::round_trip); }
  Duration path_round_trip() const { return slowest(&Connection::path_round_trip); }
  // How long the meeting has been silent, if no server has heard it since that server's last
  // report.
  Duration longest_possible_silence() const;

  // The greatest value that a quorum has reached. A server counts only if `runs_of` gives its runs,
  // and two count together only if their runs agree.
  template <class T>
  T reached(T nothing, const auto& runs_of, const auto& value_of) const {
    T best = nothing;
    for (const Connection* a : members_) {
      for (const Connection* b : members_) {
        const Runs* of_a = runs_of(*a);
        const Runs* of_b = runs_of(*b);
        if (!of_a || !of_b || !(needed() == 1 || of_a->agree_with(*of_b))) continue;
        best = std::max(best, std::min<T>(value_of(*a), value_of(*b)));
      }
    }
    return best;
  }

  // Must be called after any input. With `settles`, it accepts whichever keeper answers, as a new
  // call does.
  void review(bool settles, Alarm& alarm);
  void forget();

 private:
  // Of the quickest quorum.
  Duration slowest(Duration (Connection::*time)() const) const;
  void choose_keeper(bool settles, Alarm& alarm);
  void add_unlisted_servers(Alarm& alarm);
  bool is_former(const Connection& connection) const;
  void drop_servers_that_moved();
  size_t count_servers() const;
  AccessStatus status() const;
  bool is_full() const;
  std::optional<LastHost> last_host() const;
  std::optional<Time> epoch() const;
  void review_log();
  bool awaits_a_server() const;

  ClientContext& context_;
  std::list<Connection> connections_;
  std::vector<Address> former_;  // addresses that still answered when they stopped being listed
  Members members_;
  View view_;
  Time first_denial_ = kNever;
};

}  // namespace lanternhall::keeper
