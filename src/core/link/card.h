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

enum class Crowd : uint8_t {
  kNone,
  kArriving,  // pages are joining by the dozen
  kQueueing,  // and some have been turned away
};

// Why a run is at the rendezvous, which tells the others there whether to call it.
struct Standing {
  enum Kind : uint8_t {
    kMember,    // it keeps the call findable, or has lost the others
    kNewcomer,  // it has never had a feed, and came without the log
    kUsher,     // it is there only to let others in
  };
  static constexpr Duration kTick = 250ms;
  static constexpr uint8_t kMostTicks = 63;

  Kind kind : 2 = kMember;
  uint8_t ticks : 6 = 0;  // for which a newcomer has waited

  Duration waited() const { return kTick * int{ticks}; }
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
