#pragma once

#include <map>

#include "core/base/rate_limit.h"
#include "core/keeper/server/context.h"

namespace lanternhall::keeper {

// What the disk has room for, and what one address may ask of the server. Nothing is ever evicted:
// a limit only refuses what is new.
class Quotas {
 public:
  explicit Quotas(ServerContext& context) : context_(context) {}

  void set_short_of_room(bool is_short) { short_of_room_ = is_short; }

  Refusal take_new_call(const Address& source);
  // These are false if the request must wait.
  bool take_bytes(const Address& source, size_t bytes);
  bool take_handshake(const Address& source);
  bool take_read(const Address& source);
  bool has_room_for_chat(const Record& record) const;
  bool has_room(const Record& record, MemberId member) const;

 private:
  struct Ration {
    RateLimit calls;
    RateLimit bytes;
    RateLimit work;
  };

  Ration& ration_of(const Address& source);

  ServerContext& context_;
  bool short_of_room_ = false;
  std::map<uint32_t, Ration> rations_;  // by a hash, so that their number is bounded
};

}  // namespace lanternhall::keeper
