#include "core/link/card.h"

#include "core/link/address_scope.h"

namespace lanternhall::link {
namespace {

// The label keeps this signature from standing for anything else that the member's key signs.
struct SignedPart {
  std::array<char, 24> label{"lanternhall 1 run"};
  BootId boot{};
  PublicKey exchange{};
};

auto signed_part(BootId boot, const PublicKey& exchange) {
  return std::bit_cast<std::array<uint8_t, sizeof(SignedPart)>>(
      SignedPart{.boot = boot, .exchange = exchange});
}

// A page goes by a made-up address, and has no use for local addresses. So its first local address
// holds where STUN has seen it instead.
const Address& seen_at(const Details& details) {
  return details.profile.page && is_public(details.locals[0]) ? details.locals[0] : details.outside;
}

}  // namespace

bool shares_address(const Details& a, const Details& b) {
  constexpr size_t kV6SubnetBytes = 8;
  const Address& one = seen_at(a);
  const Address& other = seen_at(b);
  if (!is_known(one) || !is_known(other)) return false;
  if (is_ipv4(one)) return one.ip == other.ip && !is_own_machines(one);
  return is_public(one) &&
         std::equal(one.ip.begin(), one.ip.begin() + kV6SubnetBytes, other.ip.begin());
}

bool is_open_at(const Details& details, const Address& address) {
  const bool is_untried = is_private_v4(details.outside) && is_public(address) &&
                          std::ranges::count(details.locals, address) == 0;
  return details.profile.nat == Nat::kOpen && !is_untried;
}

Credentials make_credentials(const CipherSuite& suite, const SigningKey& key, BootId boot,
                             const PublicKey& exchange) {
  return {key.key, boot, exchange, suite.sign(key, signed_part(boot, exchange))};
}

bool is_genuine(const CipherSuite& suite, const Credentials& credentials) {
  return suite.verify(credentials.key, signed_part(credentials.boot, credentials.exchange),
                      credentials.signature);
}

}  // namespace lanternhall::link
