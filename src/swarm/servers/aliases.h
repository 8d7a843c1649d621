#pragma once

#include <absl/container/flat_hash_map.h>

#include <tuple>

#include "swarm/fleet/envelope.h"

namespace lanternhall::swarm {

// A server sees a loopback address in place of each public address of the link model, and tells
// members of those. This puts the model's back, so that members meet through the model's NATs.
class Aliases {
 public:
  static constexpr uint32_t kMost = 1U << 20;

  // They are the kMost addresses from `first`, all with its port.
  explicit Aliases(scenario::Endpoint first) : first_(first) {}

  // Of the envelope's sender. Nothing once all are taken.
  std::optional<Address> alias_of(const Envelope& request);
  // The first request that was given this alias, if any.
  const Envelope* find(const Address& alias) const;
  // A server's datagram, as it would be if the server were inside the model.
  Bytes translate(ByteView datagram) const;

 private:
  void translate(Address& address) const;

  scenario::Endpoint first_;
  absl::flat_hash_map<std::tuple<uint32_t, uint32_t, uint16_t>, uint32_t> numbers_;
  std::vector<Envelope> owners_;
};

}  // namespace lanternhall::swarm
