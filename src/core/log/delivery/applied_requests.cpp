#include "core/log/delivery/applied_requests.h"

namespace lanternhall::control {

AppliedRequests::AppliedRequests(ByteView stored) {
  for (Reader in(stored); in.ok() && in.remaining() > 0;) note(read_as<Effect>(in));
}

void AppliedRequests::note(const Effect& effect) {
  if (effects_.insert_or_assign(effect.token, effect).second) oldest_first_.push_back(effect.token);
  if (oldest_first_.size() <= kRequestsRemembered) return;
  effects_.erase(oldest_first_.front());
  oldest_first_.pop_front();
}

const AppliedRequests::Effect* AppliedRequests::find(RequestToken token) const {
  const auto found = effects_.find(token);
  return found == effects_.end() || found->second.is_of_this_run ? nullptr : &found->second;
}

Bytes AppliedRequests::encode() const {
  Bytes bytes(effects_.size() * sizeof(Effect));
  Writer out(bytes);
  for (const RequestToken token : oldest_first_) Encoder{out}(effects_.at(token));
  bytes.resize(out.size());
  return bytes;
}

}  // namespace lanternhall::control
