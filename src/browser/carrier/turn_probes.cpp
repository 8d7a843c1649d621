#include "browser/carrier/turn_probes.h"

#include <algorithm>
#include <utility>

namespace lanternhall::browser {

// The list grows as the other rendezvous servers welcome the page.
link::TurnChoice& TurnProbes::choice() {
  if (known_ != servers_.with_one_turn.size()) {
    known_ = servers_.with_one_turn.size();
    choice_.set_servers(known_);
    probes_.clear();
  }
  return choice_;
}

const std::string& TurnProbes::best() {
  const std::optional<size_t> server = choice().best();
  return server ? servers_.with_one_turn[*server] : servers_.with_turn;
}

void TurnProbes::on_offer(Time now, ConnectionId id, std::string_view sdp) {
  const auto probe =
      std::ranges::find(probes_, id, [](const Probe& one) { return one.connection->id(); });
  if (probe == probes_.end()) return;
  probe->offered_at = std::min(probe->offered_at, now);
  const std::optional<Offer> offer = read_offer(sdp);
  if (offer &&
      std::ranges::count(offer->ticket.candidates, Candidate::Kind::kRelay, &Candidate::kind) > 0)
    choice_.on_answer(probe - probes_.begin(), now - probe->offered_at);
}

void TurnProbes::on_timer(Time now, const std::function<ConnectionId()>& next_id) {
  if (now >= round_ends_) {
    probes_.clear();
    round_ends_ = kNever;
  }
  if (!choice().begins_round(now)) return;
  round_ends_ = now + link::TurnChoice::kRoundLasts;
  if (first_round_ends_ == kLongAgo) first_round_ends_ = round_ends_;
  for (const std::string& server : servers_.with_one_turn)
    probes_.push_back({std::make_unique<Connection>(web_rtc_, next_id(), server)});
}

}  // namespace lanternhall::browser
