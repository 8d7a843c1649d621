#pragma once

#include <map>
#include <string_view>

#include "core/boundary/context.h"
#include "core/link/card.h"

namespace lanternhall::discovery {

// Works out what stands between this peer and the members whom the rendezvous shows it. Each answer
// is in words for a user.
class Obstacles {
 public:
  static constexpr Duration kFindingHoldsFor = 10s;

  Obstacles(const Context& context, const link::Details& ours) : context_(context), ours_(ours) {}

  // `address` is where the rendezvous leads to that member.
  void on_listed(MemberId member, const link::Details& theirs, const Address& address);

  // Why no server answers.
  Reason to_rendezvous() const;
  // Why no member can be reached. `had_company` says that this peer has reached members from its
  // present address, so that no NAT is to blame.
  Reason to_members(bool had_company, const Reason& carriers_trouble) const;

 private:
  struct Listed {
    Time at;
    link::Details details;
    Address address;
  };

  size_t count_listed(const auto& matches) const;
  bool all_listed(const auto& matches) const;
  // False if the machine's addresses are not known.
  bool lacks_addresses_of(bool ipv4) const;
  bool has_only(bool ipv4) const;
  // The server is inside a private network, so it cannot see the public address of this peer or of
  // those whom it lists.
  bool is_server_inside() const;

  const Context& context_;
  const link::Details& ours_;
  std::map<MemberId, Listed> listed_;
};

}  // namespace lanternhall::discovery
