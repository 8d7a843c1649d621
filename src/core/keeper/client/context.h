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
  uint32_t date() const { return static_cast<uint32_t>(listener.date() / 1s); }

  // A server is overloaded, or its link is full. All three have much the same load.
  bool servers_are_behind() const { return now < behind_until; }
  // Datagrams have been lost lately, and not for that reason. Only then do eager repeats help.
  bool has_poor_line() const { return now < lossy_until && !servers_are_behind(); }

  // The secrets that a server is told of, newest first.
  std::vector<Secret> secrets() const {
    std::vector<Secret> all{config.secret};
    all.insert(all.end(), config.earlier_secrets.rbegin(), config.earlier_secrets.rend());
    all.resize(std::min(all.size(), Credentials::kMostSecrets));
    return all;
  }

  uint8_t unattended_s = 0;  // see Client::set_unattended()
  ClientConfig config;
  const CipherSuite& suite = *config.suite;
  Client::Listener& listener;
  Time now = kLongAgo;
  Duration leisure{};  // see Connection::at_leisure()
  Time behind_until = kLongAgo;
  Time lossy_until = kLongAgo;
  uint64_t draws = 0;
  Random random{fresh_number()};
  std::optional<Receipt> receipt = decode<Receipt>(config.receipt);
};

}  // namespace lanternhall::keeper
