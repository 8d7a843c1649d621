#pragma once

#include <map>

#include "core/base/address.h"
#include "core/base/wire.h"

namespace lanternhall::swarm {

// A server sees a real socket in place of each public address of the link model, and tells members
// of those sockets. This puts the model's addresses back, so members meet through the model's NATs.
class Aliases {
 public:
  void add(const Address& real, const Address& modelled) { modelled_[real] = modelled; }
  // A server's datagram, as it would be if the server were inside the model.
  Bytes translate(ByteView datagram) const;

 private:
  void translate(Address& address) const;

  std::map<Address, Address> modelled_;
};

}  // namespace lanternhall::swarm
