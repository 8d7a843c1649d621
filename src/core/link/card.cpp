#include "core/link/card.h"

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

}  // namespace

Credentials make_credentials(const CipherSuite& suite, const SigningKey& key, BootId boot,
                             const PublicKey& exchange) {
  return {key.key, boot, exchange, suite.sign(key, signed_part(boot, exchange))};
}

bool is_genuine(const CipherSuite& suite, const Credentials& credentials) {
  return suite.verify(credentials.key, signed_part(credentials.boot, credentials.exchange),
                      credentials.signature);
}

}  // namespace lanternhall::link
