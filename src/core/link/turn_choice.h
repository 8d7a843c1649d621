#pragma once

#include <optional>
#include <vector>

#include "core/base/time.h"

namespace lanternhall::link {

// Chooses which of the operator's TURN servers a page uses. In a round, the page asks all of them
// for an allocation at once, and it uses the quickest of those that answered the newest round. It
// holds two rounds at first, so that one lost packet cannot send it to a distant server. It holds
// another whenever a connection through TURN falls silent, so a server that has died drops out. A
// page that has only one server, or never needs TURN, asks none.
class TurnChoice {
 public:
  // The carrier waits so long for a round's answers.
  static constexpr Duration kRoundLasts = 1500ms;

  // Forgets all measurements, since the servers are known by their place in the list.
  void set_servers(size_t count);

  // The page may soon need TURN.
  void prepare();
  // A connection through TURN has fallen silent, or has failed to come up.
  void doubt();

  // If true, the carrier is to ask every server now.
  bool begins_round(Time now);
  Time deadline() const { return rounds_due_ > 0 ? next_round_ : kNever; }
  // The server has made an allocation in the present round, `took` after it was asked.
  void on_answer(size_t server, Duration took);

  // Nothing until a server has answered.
  std::optional<size_t> best() const;

 private:
  struct Server {
    uint32_t round = 0;  // the newest that it has answered
    Duration latest = Duration::max();
    Duration before = Duration::max();
  };

  std::vector<Server> servers_;
  uint32_t round_ = 0;
  uint32_t rounds_due_ = 0;
  Time next_round_ = kLongAgo;
};

}  // namespace lanternhall::link
