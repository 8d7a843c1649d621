#include <gtest/gtest-spi.h>

#include "link/mesh.h"

namespace lanternhall::mesh {
namespace {

TEST(KnownIssue, ARestartStaysWithinTheBudgetOfPortHunts) {
  Mesh mesh(1, cheap_suite());
  Node& home = mesh.add({.nat = NatKind::kCone});
  size_t tries = 0;
  mesh.tap = [&](const Packet& packet) {
    const bool is_try = DatagramKind{packet.bytes[0]} == DatagramKind::kPortTry;
    tries += is_try && packet.from.ip == home.address().ip;
    return !is_try;
  };
  for (int phone = 0; phone < 4; ++phone) mesh.add({.nat = NatKind::kSymmetric});
  mesh.run_for(10s);
  home.start();
  mesh.run_for(20s);
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(tries, link::PortHunt::kMostMappings), "tries");
}

TEST(KnownIssue, ACapturedCardSendsAForgedAddressNoMoreThanItCost) {
  Mesh mesh;
  for (int member = 0; member < 3; ++member) mesh.join();
  const Address elsewhere = Address::v4(99, 99);
  Node& newcomer = mesh.add();
  std::optional<Packet> captured;
  size_t reflected_bytes = 0;
  mesh.tap = [&](const Packet& packet) {
    if (packet.to == elsewhere) reflected_bytes += packet.bytes.size();
    if (packet.from != newcomer.address()) return true;
    if (!captured) captured = packet;
    return false;
  };
  mesh.run_for(100ms);
  newcomer.kill();
  ASSERT_TRUE(captured);
  captured->from = elsewhere;
  mesh.inject(*captured);
  mesh.run_for(30s);
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(reflected_bytes, captured->bytes.size()), "reflected_bytes");
}

}  // namespace
}  // namespace lanternhall::mesh
