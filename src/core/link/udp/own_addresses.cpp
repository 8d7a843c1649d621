#include "core/link/udp/own_addresses.h"

namespace lanternhall::link {
namespace {

// After longer, a NAT may have dropped the mapping, and two sightings cannot be compared.
constexpr Duration kComparableFor = 25s;
// Addresses that share this much are likely to share a provider, and its outages.
constexpr size_t kV4RegionBytes = kV4PrefixBytes + 2;
constexpr size_t kV6RegionBytes = 4;

}  // namespace

bool OwnAddresses::is_local(const Address& address) const {
  return std::ranges::count(context_.config.local_addresses, address) > 0;
}

bool OwnAddresses::record(const Sighting& sighting) {
  const Address& seen = sighting.seen_at;
  const Address& before = sighting.seen_before;
  // A page's address is made up, so it shows no NAT and no move. Nor can a page see another's.
  if (gateway::is_page(seen) && !is_known(outside_)) {
    outside_ = seen;
    nat_ = Nat::kCone;
  }
  if (gateway::is_page(outside_) || gateway::is_page(seen) || gateway::is_page(sighting.witness))
    return false;
  const bool changed =
      is_known(before) && before != seen && (before == outside_ || !is_local(before));
  // IPv4 is where the NATs are, and IPv6 addresses are on the card anyway.
  // A witness on this machine, or in its home, knows less than one further out.
  const bool first = !is_known(outside_) || (is_ipv4(seen) && !is_ipv4(outside_)) ||
                     (is_own_machines(outside_) && !is_own_machines(seen)) ||
                     (is_private_v4(outside_) && is_ipv4(seen) && is_public(seen));
  const bool same_ip = seen.ip == outside_.ip;
  if (!first && !same_ip && (!changed || is_ipv4(seen) != is_ipv4(outside_))) return false;

  const bool new_port = seen != outside_ && nat_ != Nat::kSymmetric;
  const bool moved = !first && changed && (!same_ip || new_port);
  const bool comparable = !first && !moved && sighting.witness != last_.witness &&
                          context_.now - last_at_ < kComparableFor;
  if (moved) {
    nat_ = Nat::kUnknown;
    differed_at_ = kLongAgo;
  }
  if (is_local(seen)) {
    nat_ = has_outsiders_ && is_private_v4(seen) ? Nat::kUnknown : Nat::kOpen;
  } else if (comparable) {
    // Two of a symmetric NAT's ports may be the same by chance.
    if (seen != last_.seen_at) differed_at_ = context_.now;
    nat_ = context_.now - differed_at_ < kComparableFor ? Nat::kSymmetric : Nat::kCone;
  } else if (nat_ == Nat::kOpen) {
    nat_ = Nat::kUnknown;
  }
  if (first || moved || nat_ != Nat::kSymmetric) outside_ = seen;
  last_ = sighting;
  last_at_ = context_.now;
  return moved;
}

void OwnAddresses::on_outsider() {
  has_outsiders_ = true;
  nat_ = Nat::kUnknown;
}

uint32_t OwnAddresses::region() const {
  const PeerConfig& config = context_.config;
  size_t prefix = is_ipv4(outside_) ? kV4RegionBytes : kV6RegionBytes;
  if (gateway::is_page(outside_)) prefix = outside_.ip.size();
  return static_cast<uint32_t>(config.suite->short_hash({}, ByteView(outside_.ip).first(prefix)));
}

void OwnAddresses::describe(Details& details) const {
  details.profile.region = region();
  details.profile.nat = nat_;
  details.outside = outside_;
  // A card has room for its partners or for its last address.
  const size_t most_locals = Details::kMaxLocals - (details.profile.partners.empty() ? 0 : 1);
  // One address of each family comes first, so that many of one cannot crowd out the other.
  size_t count = 0;
  const auto offer = [&](const Address& address) {
    if (count < most_locals && address != outside_ &&
        std::ranges::count(details.locals, address) == 0) {
      details.locals[count++] = address;
    }
  };
  std::vector<Address> locals = context_.config.local_addresses;
  // A private IPv6 address is of use only where the public one is too.
  std::stable_partition(locals.begin(), locals.end(), [](const Address& address) {
    return is_ipv4(address) || is_public(address);
  });
  if (const auto v4 = std::ranges::find_if(locals, is_ipv4); v4 != locals.end()) offer(*v4);
  if (const auto v6 = std::ranges::find_if_not(locals, is_ipv4); v6 != locals.end()) offer(*v6);
  std::ranges::for_each(locals, offer);
}

}  // namespace lanternhall::link
