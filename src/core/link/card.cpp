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

void write(Writer& out, const Details& details) {
  out.varint(details.version);
  out.fixed(details.pass);
  out.fixed(details.profile.region);
  out.varint(details.profile.uplink_kbps);
  out.fixed(details.profile.max_children);
  out.fixed(details.profile.nat);
  write_address(out, details.outside);
  for (const Address& local : details.locals) write_address(out, local);
}

void write(Writer& out, const Card& card) {
  out.fixed(card.credentials);
  write(out, card.details);
}

Details read_details(Reader& in) {
  Details details;
  details.version = in.varint_up_to(UINT32_MAX);
  details.pass = in.fixed<uint64_t>();
  details.profile.region = in.fixed<uint32_t>();
  details.profile.uplink_kbps = in.varint_up_to(UINT32_MAX);
  details.profile.max_children = in.fixed<uint8_t>();
  details.profile.nat = static_cast<Nat>(in.varint_up_to(static_cast<uint8_t>(Nat::kSymmetric)));
  details.outside = read_address(in);
  for (Address& local : details.locals) local = read_address(in);
  return details;
}

Card read_card(Reader& in) { return {in.fixed<Credentials>(), read_details(in)}; }

}  // namespace lanternhall::link
