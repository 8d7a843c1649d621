#pragma once

#include "core/base/codec.h"
#include "core/base/datagram.h"
#include "core/crypto/cipher_suite.h"
#include "core/link/transport.h"

namespace lanternhall::link {

// Identifies one run. These never change, and the member's key signs them.
struct Credentials {
  PublicKey key{};
  BootId boot{};
  PublicKey exchange{};
  Signature signature{};
};

// Where a run is and what it offers. A higher version replaces a lower.
struct Details {
  static constexpr size_t kMaxLocals = 3;

  uint32_t version = 0;
  uint64_t pass = 0;  // under the newest invite that it holds
  Profile profile;
  Address outside;  // as the world sees it
  std::array<Address, kMaxLocals> locals;
  Devices devices;  // its microphone and camera

  static void fields(auto& self, auto& codec) {
    codec.fixed(self.pass);
    codec(self.version, self.profile, self.outside, self.devices.microphone, self.devices.camera);
    for (auto& local : self.locals) codec(local);
    codec.extensions();
  }
};

// All that is needed to call a run.
struct Card {
  Credentials credentials;
  Details details;

  static void fields(auto& self, auto& codec) { codec(self.credentials, self.details); }
};

// The world sees them at one IPv4 address, or in one IPv6 subnet.
bool shares_address(const Details& a, const Details& b);

// The member has no NAT at that address. A member that has been seen only from its own network
// cannot know that of a public address.
bool is_open_at(const Details& details, const Address& address);

// Its link could not carry a feed or two for others beside its own traffic.
constexpr bool is_thin_relay(const Profile& profile) {
  constexpr uint32_t kLeastKbps = 2000;
  return profile.uplink_kbps < kLeastKbps ||
         (profile.downlink_kbps != 0 && profile.downlink_kbps < 2 * kLeastKbps);
}

// A smaller change of a rate waits for the next keepalive.
inline constexpr double kRateChangeWorthTelling = 1.25;

inline constexpr size_t kMaxCardBytes =
    sizeof(Credentials) + 39 + (1 + Details::kMaxLocals) * kMaxAddressBytes;

Credentials make_credentials(const CipherSuite& suite, const SigningKey& key, BootId boot,
                             const PublicKey& exchange);
bool is_genuine(const CipherSuite& suite, const Credentials& credentials);

}  // namespace lanternhall::link
