#include "runtime/session/call_lookup.h"

#include <gtest/gtest.h>

#include <array>

#include "core/rendezvous/protocol.h"
#include "runtime/local_rendezvous.h"

namespace lanternhall {
namespace {

using Servers = std::vector<std::vector<Address>>;

Address address_of(const LocalRendezvous& server) { return parse_address(server.address()); }

Listing listing_at(const Servers& servers) {
  return look_up_call({}, {}, servers, parse_address("127.0.0.1:0"));
}

Listing listing_at(const LocalRendezvous& server) {
  return listing_at(Servers{{address_of(server)}});
}

TEST(CallLookup, AFullRendezvousDoesNotShowThatACallIsOver) {
  EXPECT_EQ(listing_at(LocalRendezvous(1)), Listing::kNobodyElse);
  EXPECT_EQ(listing_at(LocalRendezvous(0)), Listing::kNoAnswer);
}

TEST(CallLookup, NorDoesAnEmptyOneBesideOneThatIsSilent) {
  const LocalRendezvous empty;
  EventLoop loop;
  UdpBuffers buffers(loop);
  const UdpSocket silent(buffers, parse_address("127.0.0.1:0"), [](const Address&, ByteView) {});
  const Address one = address_of(empty);
  EXPECT_EQ(listing_at(Servers{{one}, {silent.address()}}), Listing::kNoAnswer);
  EXPECT_EQ(listing_at(Servers{{one, silent.address()}}), Listing::kNoAnswer);
  EXPECT_EQ(listing_at(Servers{{one}, {}}), Listing::kNoAnswer);
}

TEST(CallLookup, ANameNeedNotAnswerInBothFamilies) {
  const LocalRendezvous empty;
  const Address one = address_of(empty);
  EXPECT_EQ(listing_at(Servers{{one, Address{parse_address("[::1]:0").ip, one.port}}}),
            Listing::kNobodyElse);
}

TEST(CallLookup, ARendezvousThatHasJustRestartedIsGivenTimeToHearOfTheCall) {
  const Time began = boot_time();
  EXPECT_EQ(listing_at(LocalRendezvous()), Listing::kNobodyElse);
  EXPECT_GT(boot_time() - began, rendezvous::kQuickRefresh * 5 / 4);
}

// As one whose request was lost, and who is unlisted when the first look comes.
TEST(CallLookup, FindsOneWhoIsListedUnderAReplacedInviteOnlyAtTimes) {
  const LocalRendezvous server;
  const Servers servers{{address_of(server)}};
  const Address bound = parse_address("127.0.0.1:0");
  const Secret replaced{7};
  const std::jthread guest([&] {
    std::this_thread::sleep_for(6s);
    look_up_call({.invite = {.call = 1, .secret = replaced}}, Secret{1}, servers, bound);
  });
  EXPECT_EQ(look_up_call({.retired = {replaced}}, {}, servers, bound), Listing::kOthers);
}

}  // namespace
}  // namespace lanternhall
