#pragma once

#include <map>

#include "core/base/rate_limit.h"
#include "core/keeper/server/connections.h"

namespace lanternhall::keeper {

// What the disk has room for. Nothing is ever evicted: a limit only refuses what is new.
class Quotas {
 public:
  explicit Quotas(ServerContext& context) : context_(context) {}

  void set_short_of_room(bool is_short) { short_of_room_ = is_short; }

  Refusal take_new_call(const Visitor& visitor);
  // False if the write must wait.
  bool take_bytes(const Visitor& visitor, size_t bytes);
  bool has_room_for_chat(const Record& record) const;
  bool has_room(const Record& record, const Visitor& visitor) const;

 private:
  struct Ration {
    RateLimit calls;
    RateLimit bytes;
  };

  Ration& ration_of(const Visitor& visitor);

  ServerContext& context_;
  bool short_of_room_ = false;
  std::map<uint32_t, Ration> rations_;  // by a hash, so that their number is bounded
};

}  // namespace lanternhall::keeper
