#include "core/log/unseen_limit.h"

namespace lanternhall::control {

void UnseenLimit::follow(Replica& replica) {
  const Ledger& ledger = replica.ledger();
  const bool is_limited = !ledger.may_speak(replica.id()) && ledger.roster().find(replica.id());
  if (is_limited == limit_.has_value()) return;
  if (is_limited) {
    const Device* chair = ledger.device(ledger.speech_limited_by());
    limit_ = {.index = ledger.last_index(),
              .by = chair ? chair->member.name : "a moderator",
              .is_whole_mute = true};
    return;
  }
  if (!replica.context.gate.is_in_audience()) replica.context.driver.notify(*limit_);
  limit_.reset();
}

}  // namespace lanternhall::control
