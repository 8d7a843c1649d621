#include "core/log/unseen_limit.h"

#include <utility>

namespace lanternhall::control {

void UnseenLimit::follow(Replica& replica, bool was_foretold) {
  follow_mute(replica);
  follow_limit(replica, was_foretold);
}

void UnseenLimit::follow_mute(Replica& replica) {
  const Ledger& ledger = replica.ledger();
  const Device* own = ledger.present(replica.run());
  const Device* device = ledger.device(replica.id());
  const bool was_muted = std::exchange(is_muted_, device && device->member.muted);
  if (is_muted_ && !was_muted && own && own->incarnation == ledger.applied())
    replica.context.driver.notify(MicrophoneMuted{.by = "a moderator", .is_whole_mute = true});
}

void UnseenLimit::follow_limit(Replica& replica, bool was_foretold) {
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
  if (!replica.context.gate.is_in_audience() && !was_foretold)
    replica.context.driver.notify(*limit_);
  limit_.reset();
}

}  // namespace lanternhall::control
