#include "core/discovery/obstacles.h"

#include "core/link/address_scope.h"

namespace lanternhall::discovery {
namespace {

// A private address shows nothing, since it may be that of a bridge for containers.
bool shows_family(const link::Details& details, bool ipv4) {
  const auto fits = [ipv4](const Address& one) { return is_known(one) && is_ipv4(one) == ipv4; };
  return fits(details.outside) || std::ranges::any_of(details.locals, [&](const Address& local) {
           return fits(local) && link::is_public(local);
         });
}

}  // namespace

void Obstacles::on_listed(MemberId member, const link::Details& theirs, const Address& address) {
  std::erase_if(listed_,
                [&](const auto& one) { return context_.now - one.second.at > kFindingHoldsFor; });
  if (listed_.size() < kMaxMembers) listed_[member] = {context_.now, theirs, address};
}

size_t Obstacles::count_listed(const auto& matches) const {
  return std::ranges::count_if(listed_, [&](const auto& one) {
    return context_.now - one.second.at <= kFindingHoldsFor && matches(one.second);
  });
}

bool Obstacles::all_listed(const auto& matches) const {
  const size_t count = count_listed(matches);
  return count > 0 && count == count_listed([](const Listed&) { return true; });
}

// An address with no default route, as a bridge for containers has, leads nowhere.
bool Obstacles::lacks_addresses_of(bool ipv4) const {
  const auto has_only_others = [ipv4](std::span<const Address> own) {
    return std::ranges::any_of(own, is_known) &&
           std::ranges::none_of(
               own, [ipv4](const Address& one) { return is_known(one) && is_ipv4(one) == ipv4; });
  };
  const PeerConfig& config = context_.config;
  return has_only_others(config.local_addresses) ||
         (has_only_others(config.default_sources) &&
          std::ranges::any_of(config.rendezvous, link::is_public));
}

// The card's outside address may be from a network that this peer has left.
bool Obstacles::has_only(bool ipv4) const {
  return !gateway::is_page(ours_.outside) && shows_family(ours_, ipv4) &&
         !lacks_addresses_of(ipv4) && (!shows_family(ours_, !ipv4) || lacks_addresses_of(!ipv4));
}

bool Obstacles::is_server_inside() const {
  if (link::is_private_v4(ours_.outside)) {
    return std::ranges::any_of(context_.config.rendezvous, link::is_public) ||
           count_listed([](const Listed& one) { return link::is_public(one.address); }) > 0;
  }
  return all_listed([](const Listed& one) { return link::is_private_v4(one.details.outside); });
}

Reason Obstacles::to_rendezvous() const {
  const auto all_servers_have_only = [&](bool ipv4) {
    const std::vector<Address>& servers = context_.config.rendezvous;
    return std::ranges::any_of(servers, is_known) &&
           std::ranges::all_of(servers, [&](const Address& server) {
             return !is_known(server) ||
                    (is_ipv4(server) == ipv4 && !link::is_own_machines(server));
           });
  };
  if (all_servers_have_only(true) && lacks_addresses_of(true)) {
    return {Cause::kOffline,
            "neither a member nor the rendezvous answers: this peer has only IPv6, and the "
            "rendezvous has only IPv4. Use another network, or a rendezvous that has both"};
  }
  if (all_servers_have_only(false) && lacks_addresses_of(false)) {
    return {Cause::kOffline,
            "neither a member nor the rendezvous answers: this peer has only IPv4, and the "
            "rendezvous has only IPv6. Use another network, or a rendezvous that has both"};
  }
  return {Cause::kOffline,
          "neither a member nor the rendezvous answers: the network is down or blocks UDP, or "
          "the rendezvous is not running"};
}

Reason Obstacles::to_members(bool had_company, const Reason& carriers_trouble) const {
  const bool in_page = gateway::is_page(ours_.outside);
  if (in_page && !had_company && !carriers_trouble.empty()) return carriers_trouble;
  const auto all_have_only = [&](bool ipv4) {
    return all_listed([ipv4](const Listed& one) {
      return !gateway::is_page(one.address) && is_ipv4(one.address) == ipv4 &&
             !shows_family(one.details, !ipv4);
    });
  };
  if (has_only(false) && all_have_only(true)) {
    return "no path to any member: this peer has only IPv6, and they have only IPv4. Use another "
           "network, or bring in a member who has both";
  }
  if (has_only(true) && all_have_only(false)) {
    return "no path to any member: this peer has only IPv4, and they have only IPv6. Use another "
           "network, or bring in a member who has both";
  }
  if (had_company) {
    return plainly(
        "nobody else answers, so their programs or networks have probably stopped: stay, and "
        "the call goes on when they come back");
  }
  if (is_server_inside()) {
    return "no path to any member: the rendezvous sees private addresses, since it runs in a "
           "member's own network or behind a proxy. Run it on a machine with a public address";
  }
  const Nat nat = ours_.profile.nat;
  if (nat != Nat::kOpen &&
      all_listed([&](const Listed& one) { return one.address.ip == ours_.outside.ip; })) {
    return "no path to a member with the same public address: it has just gone, or the NAT that "
           "the two share does not hairpin, and the call needs a member on another network";
  }
  if (!carriers_trouble.empty()) return carriers_trouble;
  if (nat == Nat::kSymmetric) {
    return "no path to any member: this peer is behind a symmetric NAT, so the call needs a "
           "member who is not, such as one on a home network";
  }
  if (count_listed([](const Listed& one) { return one.details.profile.nat == Nat::kSymmetric; }) >
      0) {
    return "no path to a member behind a symmetric NAT: its ports could not be found, and this "
           "peer keeps trying";
  }
  return "no path to any member: they have gone, the invite was just replaced, or a firewall or "
         "symmetric NAT is in the way";
}

}  // namespace lanternhall::discovery
