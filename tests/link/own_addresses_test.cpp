#include "core/link/udp/own_addresses.h"

#include "core/gateway/protocol.h"
#include "link/mesh.h"

namespace lanternhall::link {
namespace {

class NoDriver final : public Driver {
  void send(const Address& /*to*/, ByteView /*datagram*/, Cargo /*cargo*/) override {}
  void write(DiskWrite /*write*/) override {}
  void deliver(MemberId /*speaker*/, const MediaPacket& /*packet*/) override {}
  void notify(const Event& /*event*/) override {}
};

constexpr Address v4(uint32_t a, uint32_t b, uint32_t c, uint32_t d, uint16_t port = 5000) {
  return Address::v4(a << 24 | b << 16 | c << 8 | d, port);
}
constexpr Address kServer = v4(45, 0, 0, 1, 7100);
constexpr Address kOutside = v4(44, 0, 0, 1);

Address page(uint8_t number) { return gateway::address_of_page(real_suite(), {number}); }

class Addresses : public testing::Test {
 protected:
  Details card() const {
    Details details;
    addresses.describe(details);
    return details;
  }

  NoDriver driver;
  Context context{{.suite = &real_suite()}, driver, Time{1h}, Random(1)};
  OwnAddresses addresses{context};
};

TEST_F(Addresses, APageTakesNoPartInPortHuntsAndSharesNoRegionOrHouse) {
  addresses.record({kServer, page(1)});
  EXPECT_EQ(card().outside, page(1));
  EXPECT_EQ(card().profile.nat, Nat::kCone);
  EXPECT_FALSE(addresses.record({v4(44, 0, 0, 2), kOutside, page(1)}));
  EXPECT_EQ(card().outside, page(1));
  EXPECT_FALSE(shares_address(card(), card()));

  OwnAddresses others{context};
  others.record({kServer, page(2)});
  Details other;
  others.describe(other);
  EXPECT_NE(other.profile.region, card().profile.region);
}

TEST_F(Addresses, WhatAPageSeesSaysNothingOfANat) {
  addresses.record({kServer, kOutside});
  addresses.record({page(1), v4(44, 0, 0, 1, 6000)});
  EXPECT_EQ(card().outside, kOutside);
  EXPECT_EQ(card().profile.nat, Nat::kUnknown);
}

}  // namespace
}  // namespace lanternhall::link
