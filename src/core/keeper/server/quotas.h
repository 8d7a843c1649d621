#pragma once

#include "core/keeper/server/context.h"

namespace lanternhall::keeper {

// What the disk has room for, and what one address may ask of the server. Nothing is ever evicted:
// a limit only refuses what is new.
class Quotas {
 public:
  explicit Quotas(ServerContext& context) : context_(context) {}

  void set_short_of_room(bool is_short) { short_of_room_ = is_short; }
  void set_tokens(std::vector<std::string> tokens) { tokens_ = std::move(tokens); }

  // Before each vote. A call needs a token until it has a log, and is counted once.
  Refusal take_new_call(const Address& source, const RecordId& record, uint64_t permit);
  // These return false if the request must wait.
  bool take_bytes(const Address& source, size_t bytes);
  bool take_handshake(const Address& source);
  bool take_read(const Address& source);
  bool has_room_for_chat(const Record& record) const;
  bool has_room(const Record& record, MemberId member) const;

 private:
  bool take(const Address& source, RateLimit Commons::Ration::*ration, Duration cost,
            Duration burst);

  ServerContext& context_;
  bool short_of_room_ = false;
  std::vector<std::string> tokens_ = context_.config.limits.tokens;
  Secret key_ = context_.suite.derive(context_.config.secret, "lanternhall 1 rations");
};

}  // namespace lanternhall::keeper
