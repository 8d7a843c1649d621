#pragma once

#include "core/base/random.h"
#include "core/keeper/client/client.h"
#include "core/keeper/wire/messages.h"

namespace lanternhall::keeper {

// What all parts of one client share. `now` is set once for each input.
struct ClientContext {
  ClientContext(ClientConfig given, Client::Listener& told)
      : config(std::move(given)), listener(told) {}

  Secret fresh_secret() { return suite.hash(config.entropy, encode(uint64_t{++draws})); }
  uint64_t fresh_number() { return Reader(fresh_secret()).fixed<uint64_t>(); }

  ClientConfig config;
  const CipherSuite& suite = *config.suite;
  Client::Listener& listener;
  Time now = kLongAgo;
  uint64_t draws = 0;
  Random random{fresh_number()};
  std::optional<Receipt> receipt = decode<Receipt>(config.receipt);
};

}  // namespace lanternhall::keeper
