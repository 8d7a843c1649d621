#pragma once

#include <list>
#include <map>

#include "core/base/codec.h"
#include "core/boundary/requests.h"

namespace lanternhall::control {

// Remembers which of this member's latest requests took effect, by their tokens, so that a later
// run can recognise a retry. The list can be rebuilt from the log, so it is stored only for the
// entries that a snapshot has replaced.
class AppliedRequests {
 public:
  struct Effect {
    RequestToken token = 0;
    uint64_t index = 0;  // of its event, if it has one
    bool is_of_this_run = false;

    static void fields(auto& self, auto& codec) {
      codec.fixed(self.token);
      codec(self.index);
    }
  };

  explicit AppliedRequests(ByteView stored);

  void note(const Effect& effect);
  // What an earlier run's request with this token did, if anything.
  const Effect* find(RequestToken token) const;
  Bytes encode() const;

 private:
  std::map<RequestToken, Effect> effects_;
  std::list<RequestToken> oldest_first_;
};

}  // namespace lanternhall::control
