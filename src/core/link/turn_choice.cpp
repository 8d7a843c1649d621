#include "core/link/turn_choice.h"

#include <algorithm>
#include <utility>

namespace lanternhall::link {

void TurnChoice::set_servers(size_t count) {
  *this = {};
  servers_.resize(count);
}

void TurnChoice::prepare() {
  if (servers_.size() > 1 && round_ == 0) rounds_due_ = 2;
}

void TurnChoice::doubt() {
  if (servers_.size() > 1) rounds_due_ = std::max(rounds_due_, 1U);
}

bool TurnChoice::begins_round(Time now) {
  if (now < deadline()) return false;
  --rounds_due_;
  ++round_;
  next_round_ = now + kRoundLasts;
  return true;
}

void TurnChoice::on_answer(size_t server, Duration took) {
  Server& answering = servers_.at(server);
  if (std::exchange(answering.round, round_) == round_) return;
  answering.before = std::exchange(answering.latest, took);
}

std::optional<size_t> TurnChoice::best() const {
  const auto chosen = std::ranges::min_element(servers_, {}, [this](const Server& server) {
    return std::pair(round_ - server.round, std::min(server.latest, server.before));
  });
  if (chosen == servers_.end() || chosen->round == 0) return std::nullopt;
  return chosen - servers_.begin();
}

}  // namespace lanternhall::link
