#pragma once

#include <functional>

#include "browser/carrier/connection.h"
#include "core/link/turn_choice.h"

namespace lanternhall::browser {

// Each text is RTCConfiguration.iceServers as JSON.
struct IceServers {
  std::string stun;
  std::string with_turn;  // all of them; empty if the operator has none
  // The same with one TURN server each. Addresses with one host name are one server.
  std::vector<std::string> with_one_turn;
  std::vector<RelayMapping> relays;
};

// Times the TURN servers for a link::TurnChoice. A page cannot send to them itself, so for each it
// opens a connection that leads nowhere, and times the browser from the bare offer to the candidate
// that the server allocates.
class TurnProbes {
 public:
  TurnProbes(WebRtc& web_rtc, const IceServers& servers) : web_rtc_(web_rtc), servers_(servers) {}

  // As in TurnChoice.
  void prepare() { choice().prepare(); }
  void doubt() { choice().doubt(); }
  // For a connection that needs TURN: the best server, or all of them until one has answered.
  const std::string& best();

  // Until then it is worth waiting for the first answer.
  Time awaited_until() const { return choice_.best() ? kLongAgo : first_round_ends_; }

  // Of any connection.
  void on_offer(Time now, ConnectionId id, std::string_view sdp);
  void on_timer(Time now, const std::function<ConnectionId()>& next_id);
  Time deadline() const { return std::min(choice_.deadline(), round_ends_); }

 private:
  struct Probe {
    std::unique_ptr<Connection> connection;
    Time offered_at = kNever;
  };

  link::TurnChoice& choice();

  WebRtc& web_rtc_;
  const IceServers& servers_;
  link::TurnChoice choice_;
  size_t known_ = 0;           // servers
  std::vector<Probe> probes_;  // by server, while a round lasts
  Time round_ends_ = kNever;
  Time first_round_ends_ = kLongAgo;
};

}  // namespace lanternhall::browser
